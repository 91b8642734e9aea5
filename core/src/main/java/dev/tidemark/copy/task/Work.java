package dev.tidemark.copy.task;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.tidemark.model.chunk.Chunk;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.ScanLayout;
import dev.tidemark.model.mark.StoredScan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a task does. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "work")
public sealed interface Work {
  /** Cuts the table into about this many regions. */
  record Survey(int parts) implements Work {}

  /**
   * Reads a range under one snapshot.
   *
   * @param chunks the range's uncovered stretches of the hash axis, in order
   * @param whole whether to read all of the range, or only its first chunk's worth
   * @param rowBytes the expected size of a row
   */
  record Read(List<Chunk> chunks, boolean whole, long rowBytes, @Nullable Repair repair)
      implements Work {}

  /**
   * Opens a scan, or takes part in reading the whole table under a shared snapshot. It is amended
   * as the scan goes.
   *
   * @param opened null for the task that is to open the scan
   * @param shared ids by which to join the snapshot
   * @param done the pieces that the planner knows to be staged
   * @param anchor whether this task must keep the snapshot open, read whatever the caps say, and
   *     announce the result
   * @param repair null unless this task is to open the scan of a repair
   */
  record Scan(
      ScanLayout layout,
      ScanState.@Nullable Opened opened,
      List<String> shared,
      List<Integer> todo,
      List<StoredScan.Piece> done,
      boolean anchor,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Repair repair)
      implements Work {
    public Scan(
        ScanLayout layout,
        ScanState.@Nullable Opened opened,
        List<String> shared,
        List<Integer> todo,
        List<StoredScan.Piece> done,
        boolean anchor) {
      this(layout, opened, shared, todo, done, anchor, null);
    }
  }

  /**
   * Adds a piece to a stored scan.
   *
   * @param scan without its pieces
   */
  record Piece(StoredScan scan, int number, @Nullable Repair repair) implements Work {}

  /** Writes the mark that ends the stored scan of this window. */
  record Announce(long read, Mark mark) implements Work {}

  /** Sums one stretch of a finished scan's runs, and offers these chunks of it. */
  record Fold(Mark.Scanned scan, int stretch, List<Chunk> chunks) implements Work {}

  /** Closes a window that no read will finish. */
  record GiveUp(long read) implements Work {
    /** Closes no window, so its mark only shows where the source's log ends. */
    public static final GiveUp PROBE = new GiveUp(0);

    /** How long a mark is awaited before a probe checks that no failover has undone it. */
    public static final long PROBE_MILLIS = 5_000;
  }
}
