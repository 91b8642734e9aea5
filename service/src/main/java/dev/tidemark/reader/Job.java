package dev.tidemark.reader;

import dev.tidemark.mark.Mark;
import dev.tidemark.source.Snapshot;
import dev.tidemark.task.Work;
import java.util.List;

/** A task under way. */
interface Job extends AutoCloseable {
  /** Returns {@code IDLE} once the task is done. */
  Slot.Step step(long nowMillis);

  @Override
  default void close() {}

  static Job of(Bench bench) {
    return switch (bench.duty().task().work()) {
      case Work.Read read -> new ReadJob(bench, read);
      case Work.Scan _ -> new ScanJob(bench);
      case Work.Fold fold -> new FoldJob(bench, fold);
      case Work.Survey(int parts) -> _ -> survey(bench, parts);
      case Work.GiveUp(long read) -> _ -> bench.finish(new Mark.GiveUp(bench.placement(), read));
    };
  }

  /**
   * A sample loses a bound for each part that lies inside a tie. Where ties hold a quarter of the
   * table, the index cannot spread the work, and no regions at all tell the planner to scan.
   */
  private static Slot.Step survey(Bench bench, int parts) {
    List<List<String>> bounds;
    try (Snapshot snapshot = bench.session().snapshot(bench.capture().shape())) {
      bounds = snapshot.sample(bench.capture().chunkColumns(), parts);
    }
    boolean tied = 4 * bounds.size() < 3 * parts;
    return bench.finish(
        new Mark.Regions(bench.placement(), bench.generation(), tied ? List.of() : bounds));
  }
}
