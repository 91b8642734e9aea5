package dev.tidemark.model.row;

import dev.tidemark.bytes.Slice;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * A multiset of rows with signed counts, of any size, held within a memory budget.
 *
 * <p>Rows are appended to an {@link Arena}. When it is full, it is sorted and equal rows are
 * summed. If that frees half of it, adding goes on; if not, it is written out as a {@link Run}.
 * What {@link #sorted} gives does not depend on the budget or on the order of adding.
 *
 * <p>The budget may be passed by two of the largest row. Trouble with the disk throws {@link
 * UncheckedIOException}, a passing failure after which the multiset can only be closed. For one
 * thread.
 */
public final class RowMultiset implements AutoCloseable {
  /** Bounds the files that are open, and the time that one merge takes. */
  private static final int MAX_RUNS_PER_MERGE = 128;

  private static final long MAX_BUDGET_BYTES = 1L << 30;

  private final RowHasher hasher;
  private final long budgetBytes;
  private final Path spillDirectory;

  /** Oldest first, so also roughly largest first. */
  private final List<Run> runs = new ArrayList<>();

  private Arena arena = new Arena();

  public RowMultiset(RowHasher hasher, long budgetBytes, Path spillDirectory) {
    this.hasher = hasher;
    this.budgetBytes = Math.min(budgetBytes, MAX_BUDGET_BYTES);
    this.spillDirectory = spillDirectory;
  }

  /** Copies the image. */
  public void add(Slice image, long count) {
    add(hasher.hash(image), image, count);
  }

  /** For a caller that already has the image's hash. */
  public void add(long hash, Slice image, long count) {
    arena.add(hash, image, count);
    if (arena.bytes() > budgetBytes) {
      makeRoom();
    }
  }

  /** May be called again, also after more adding. Adding or closing ends earlier cursors. */
  public RowCursor sorted() {
    if (runs.isEmpty()) {
      return arena.sorted();
    }
    if (arena.bytes() > 0) {
      spill();
    }
    while (mergeable() < runs.size()) {
      mergeNewest(Math.min(mergeable(), runs.size() - mergeable() + 1));
    }
    return merged(runs);
  }

  /** In no certain order, and equal rows may come apart. For one that has not spilled. */
  public RowCursor unsorted() {
    if (spilled()) {
      throw new IllegalStateException("spilled rows can only be read in order");
    }
    return arena.unsorted();
  }

  /** The heap that the rows take now. */
  public long memoryBytes() {
    return arena.bytes();
  }

  public boolean spilled() {
    return !runs.isEmpty();
  }

  @Override
  public void close() {
    clear();
  }

  public void clear() {
    arena = new Arena();
    runs.forEach(Run::close);
    runs.clear();
  }

  private void makeRoom() {
    if (arena.sort() <= budgetBytes / 2) {
      arena = arena.compacted();
    } else {
      spill();
    }
  }

  private void spill() {
    runs.add(Run.write(arena.sorted(), 0, spillDirectory));
    arena = new Arena();
    // Merging only runs of one level rewrites each row a logarithmic number of times.
    for (int count = mergeable(); count < runs.size(); count = mergeable()) {
      if (runs.get(runs.size() - count - 1).level() > runs.getLast().level()) {
        return;
      }
      mergeNewest(count);
    }
  }

  /** How many of the newest runs can be read at once within the budget; two even if they cannot. */
  private int mergeable() {
    int count = 0;
    long bytes = 0;
    for (Run run : runs.reversed()) {
      bytes += run.largestBlockBytes();
      if (count == MAX_RUNS_PER_MERGE || (count >= 2 && bytes > budgetBytes)) {
        break;
      }
      count++;
    }
    return count;
  }

  private void mergeNewest(int count) {
    List<Run> inputs = runs.subList(runs.size() - count, runs.size());
    int level = inputs.stream().mapToInt(Run::level).max().orElseThrow() + 1;
    Run output = Run.write(merged(inputs), level, spillDirectory);
    inputs.forEach(Run::close);
    inputs.clear();
    // Levels must not rise toward the newest run, or the rule in spill would skip older runs.
    int place = runs.size();
    while (place > 0 && runs.get(place - 1).level() < level) {
      place--;
    }
    runs.add(place, output);
  }

  private static RowCursor merged(List<Run> inputs) {
    return new MergedCursor(inputs.stream().map(Run::cursor).toList());
  }
}
