package dev.tidemark.merge.window;

import dev.tidemark.bytes.Slice;
import dev.tidemark.bytes.SpillFile;
import dev.tidemark.model.row.RowHasher;
import dev.tidemark.model.row.RowMultiset;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps one shard's windows within its memory budget, by spilling the largest. */
public final class SpillManager {
  /** Files are left behind at this size, so that trimmed windows give their room back. */
  private static final long FILE_BYTES = 256L << 20;

  private static final int PARKED_IN_MEMORY_BYTES = 4 << 10;

  private long budgetBytes;
  private final Path directory;
  private final Set<WindowBuffer> backlogs = new LinkedHashSet<>();
  private long heldBytes;
  private long spilledBytes;
  private @Nullable SharedSpill file;
  private @Nullable SpillFile parking;

  public SpillManager(long budgetBytes, Path directory) {
    this.directory = directory;
    setBudget(budgetBytes);
  }

  /** Half of the budget holds windows, and half folds one. */
  public void setBudget(long bytes) {
    budgetBytes = bytes / 2;
    spillExcess();
  }

  public Path directory() {
    return directory;
  }

  public RowMultiset newTally(RowHasher hasher) {
    return new RowMultiset(hasher, budgetBytes, directory);
  }

  /** Keeps a copy of the image, to be taken once. */
  public Supplier<@Nullable Slice> park(@Nullable Slice image) {
    if (image == null || image.length() <= PARKED_IN_MEMORY_BYTES) {
      Slice copy = image == null ? null : Slice.of(image.toArray());
      return () -> copy;
    }
    if (parking == null) {
      parking = new SpillFile(directory);
    }
    SpillFile target = parking;
    long offset = target.size();
    target.append(image);
    return () -> target.blocksFrom(offset).next();
  }

  /** Once no parked image is needed any more. */
  public void clearParking() {
    if (parking != null) {
      parking.close();
      parking = null;
    }
  }

  public long spilledBytes() {
    return spilledBytes;
  }

  void opened(WindowBuffer backlog) {
    backlogs.add(backlog);
  }

  void closed(WindowBuffer backlog) {
    backlogs.remove(backlog);
    if (backlogs.isEmpty()) {
      leaveFile();
    }
  }

  void resized(long deltaBytes) {
    heldBytes += deltaBytes;
    if (deltaBytes > 0) {
      spillExcess();
    }
  }

  private void spillExcess() {
    while (heldBytes > budgetBytes) {
      spill(Collections.max(backlogs, Comparator.comparingLong(WindowBuffer::heldBytes)));
    }
  }

  void spill(WindowBuffer backlog) {
    if (file == null) {
      file = newFile();
    }
    long before = file.size();
    backlog.spill(file);
    spilledBytes += file.size() - before;
    if (file.size() >= FILE_BYTES) {
      leaveFile();
    }
  }

  SharedSpill newFile() {
    return new SharedSpill(directory);
  }

  private void leaveFile() {
    if (file != null) {
      file.release();
      file = null;
    }
  }
}
