package dev.tidemark.copy.planner;

import dev.tidemark.copy.task.Repair;
import dev.tidemark.copy.task.Task.Urgency;
import dev.tidemark.copy.task.TaskStatus;
import dev.tidemark.copy.task.TaskStatus.Kind;
import dev.tidemark.copy.task.Work;
import dev.tidemark.merge.merger.CopyView;
import dev.tidemark.model.chunk.Chunk;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.chunk.ValueAxis;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Plans a copy range by range. Each task reads the first chunk's worth of a free range, and hands
 * the rest back as soon as it knows its bound, so even one long region keeps many readers busy.
 */
final class RangePlan {
  private static final int SURVEY_FROM_CHUNKS = 4;
  private static final long DEFAULT_ROW_BYTES = 256;
  private static final long HUGE_ROW_BYTES = 2 << 20;

  private final IssuedTasks issuedTasks;
  private final long chunkBytes;
  private int issued;
  private @Nullable IssuedTask latest;
  private double seenRows;
  private double seenBytes;

  /** The bytes that had been copied once half of the regions were done; negative until then. */
  private long halfwayBytes = -1;

  RangePlan(IssuedTasks issuedTasks, long chunkBytes) {
    this.issuedTasks = issuedTasks;
    this.chunkBytes = chunkBytes;
  }

  /** Recent reads count most, because rows may differ from one end of a table to the other. */
  void learn(TaskStatus finished) {
    seenRows = seenRows / 2 + finished.rows();
    seenBytes = seenBytes / 2 + finished.bytes();
  }

  /** Returns how many tasks were issued, at most {@code room}. */
  int issue(
      CopyView table, List<Chunk> uncovered, @Nullable Repair repair, Urgency urgency, int room) {
    boolean ordered = repair == null && table.capture().hasRanges();
    long chunks = table.estimatedBytes() / chunkBytes;
    if (ordered && table.regions().isEmpty() && Math.max(chunks, issued) >= SURVEY_FROM_CHUNKS) {
      if (issuedTasks.standing(Kind.SURVEY).findAny().isPresent()) {
        return 0;
      }
      issuedTasks.issue(table, Urgency.CHORE, new Work.Survey(Math.clamp(chunks / 8, 16, 256)));
      return 1;
    }
    long rowBytes = rowBytes(table);
    long allowed = hasHugeRows(table) ? 1 - issuedTasks.inFlight(Long.MAX_VALUE) : room;
    List<List<String>> bounds = table.regions().orElse(List.of());
    boolean whole = !ordered || outgrown(table, uncovered, bounds);
    Collection<List<Chunk>> ranges = free(table, uncovered, allowed);
    if (latest != null
        && latest.is(TaskStatus.Phase.QUEUED)
        && issuedTasks.all().findAny().isEmpty()) {
      // The last task never ran, as it was taken back from a busy node. It says nothing about the
      // table, so it does not count as issued.
      issued--;
      latest = null;
    }
    for (List<Chunk> free : ranges) {
      // Rows above the highest sampled value were added after the sample. Reading them chunk by
      // chunk would never end on a table that grows fast, so that range is read whole.
      boolean top = !bounds.isEmpty() && free.getFirst().range().to().isEmpty();
      Work work = new Work.Read(free, whole || top, rowBytes, repair);
      latest = issuedTasks.issue(table, top ? Urgency.CHORE : urgency, work);
    }
    issued += ranges.size();
    return ranges.size();
  }

  /** How many reads have been issued. */
  int issued() {
    return issued;
  }

  /**
   * Such rows can exceed a reader's share of memory, so they must be read by one reader at a time.
   */
  boolean hasHugeRows(CopyView table) {
    return rowBytes(table) > HUGE_ROW_BYTES;
  }

  private long rowBytes(CopyView table) {
    if (seenRows >= 1) {
      return (long) (seenBytes / seenRows);
    }
    return table.estimatedRows() > 0
        ? table.estimatedBytes() / table.estimatedRows()
        : DEFAULT_ROW_BYTES;
  }

  /**
   * Regions were of about one size when they were cut. If the last half of them yields several
   * times what the first did, they grow as fast as they are read, and only reading them whole will
   * end it.
   */
  private boolean outgrown(CopyView table, List<Chunk> uncovered, List<List<String>> bounds) {
    if (halfwayBytes < 0 && table.regions().isPresent()) {
      Set<List<String>> unfinished = new HashSet<>(bounds);
      unfinished.retainAll(
          new HashSet<>(uncovered.stream().map(chunk -> chunk.range().to()).toList()));
      halfwayBytes = 2 * unfinished.size() <= bounds.size() ? table.copiedBytes() : -1;
    }
    return halfwayBytes >= 0 && table.copiedBytes() > 4 * halfwayBytes + 16 * chunkBytes;
  }

  /** Some free ranges, each with its uncovered hashes. One that is open above comes first. */
  private Collection<List<Chunk>> free(CopyView table, List<Chunk> uncovered, long most) {
    RangeSet taken = new RangeSet(new ValueAxis(table.capture()));
    issuedTasks.standing(Kind.READ).forEach(issued -> taken.add(issued.status().chunk().range()));
    List<Chunk> ordered = new ArrayList<>(uncovered);
    ordered.sort(Comparator.comparing(chunk -> !chunk.range().to().isEmpty()));
    Map<Range, List<Chunk>> free = new LinkedHashMap<>();
    for (int index = 0; index < ordered.size(); index++) {
      Chunk chunk = ordered.get(index);
      if (free.size() >= most
          && (index == 0 || !chunk.range().equals(ordered.get(index - 1).range()))) {
        break;
      }
      for (Range range : taken.gapsIn(chunk.range())) {
        if (free.size() < most || free.containsKey(range)) {
          free.computeIfAbsent(range, _ -> new ArrayList<>())
              .add(new Chunk(range, chunk.fromHash(), chunk.toHash()));
        }
      }
    }
    return free.values();
  }
}
