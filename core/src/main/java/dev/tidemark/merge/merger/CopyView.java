package dev.tidemark.merge.merger;

import dev.tidemark.copy.task.Repair;
import dev.tidemark.model.chunk.Chunk;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.StoredScan;
import dev.tidemark.model.table.Capture;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What a planner may know about a table that is being copied or repaired. */
public interface CopyView {
  Capture capture();

  /** The lane whose view this is. */
  default int lane() {
    return 0;
  }

  long generation();

  /** The history of the source in which the generation is a position. */
  int epoch();

  /** Whether reads would count: the barrier has been passed and the table is not paused. */
  boolean readable();

  /** Whether a read must subtract the rows emitted before this generation. */
  boolean repair();

  /** Whether the output is being emptied, so a read must take the source table as empty. */
  boolean retracting();

  long estimatedBytes();

  long estimatedRows();

  /** The rows, and the bytes of their images, that this generation's chunks have held so far. */
  long copiedRows();

  long copiedBytes();

  /** Empty until a regions mark has arrived. */
  Optional<List<List<String>>> regions();

  /** The chunks that are left, in order, cut at the regions' bounds. */
  List<Chunk> uncovered();

  /** Present if a retraction is of the keys that the topic still shows, holes or not. */
  default Optional<Repair.Abandoned> abandoned() {
    return Optional.empty();
  }

  /** The open windows: each read's id, and its range. */
  Map<Long, Range> windows();

  /** Tells operators how much of the scan under way has been read. It decides nothing. */
  default void showScan(int percent) {}

  /** The finished scans whose windows are open, oldest first. */
  List<Mark.Scanned> scans();

  /** The oldest unfinished scan that has been stored, and whose window is open. */
  Optional<StoredScan> storedScan();
}
