package dev.tidemark.copy.reader;

import static java.util.Objects.requireNonNull;

import dev.tidemark.copy.task.Repair;
import dev.tidemark.copy.task.Work;
import dev.tidemark.model.row.RowMultiset;
import java.util.List;

/** Adds a part of the earlier output to a repair's scan. It holds no snapshot. */
final class OutputPieceJob implements Job {
  private static final int BEATS_PER_KEEP_ALIVE = 8;

  private final JobContext context;
  private final Work.Piece work;
  private final RowMultiset multiset;
  private final OutputSubtractor subtractor;
  private long beats;

  OutputPieceJob(JobContext context, Work.Piece work) {
    this.context = context;
    this.work = work;
    multiset = context.limits().newTally(context.capture());
    int parts = work.scan().layout().sourcePieces();
    List<Repair.Records> records =
        share(requireNonNull(work.repair()).lanes(), work.number() - parts, parts);
    subtractor = new OutputSubtractor(context, multiset, records, false, null);
    subtractor.onBeat(() -> {
      if (++beats % BEATS_PER_KEEP_ALIVE == 0) {
        context.keepAlive(null);
      }
    });
  }

  @Override
  public TaskRunner.Step step(long nowMillis) {
    TaskRunner.Step step = subtractor.step(nowMillis);
    return step == TaskRunner.Step.IDLE
        ? context.finish(work, multiset, subtractor.digest())
        : step;
  }

  @Override
  public void close() {
    multiset.close();
  }

  /** A compacted lane cannot be cut up, as a key's row is known only from all its records. */
  private List<Repair.Records> share(List<Repair.Records> lanes, int part, int parts) {
    return context.capture().isCompacted()
        ? lanes.stream().filter(lane -> lane.lane() % parts == part).toList()
        : lanes.stream().map(lane -> lane.part(part, parts)).toList();
  }
}
