package dev.tidemark.copy.reader;

import static java.util.Objects.requireNonNull;

import dev.tidemark.copy.task.Repair;
import dev.tidemark.copy.task.Work;
import dev.tidemark.model.mark.ScanLayout;
import dev.tidemark.model.row.RowMultiset;
import java.util.List;

/** Adds a part of the earlier output to a repair's scan. It holds no snapshot. */
final class OutputPieceJob implements Job {

  private final JobContext context;
  private final Work.Piece work;
  private final RowMultiset multiset;
  private final OutputSubtractor subtractor;

  OutputPieceJob(JobContext context, Work.Piece work) {
    this.context = context;
    this.work = work;
    multiset = context.limits().newTally(context.capture());
    ScanLayout layout = work.scan().layout();
    List<Repair.Records> records =
        share(
            requireNonNull(work.repair()).lanes(),
            work.number() - layout.sourcePieces(),
            ScanLayout.outputPieces(layout.stretches()));
    subtractor = new OutputSubtractor(context, multiset, records, false, null);
    subtractor.keepSessionAlive();
  }

  @Override
  public TaskRunner.Step step(long nowMillis) {
    TaskRunner.Step step = subtractor.step(nowMillis);
    return step == TaskRunner.Step.IDLE
        ? context.finish(work, multiset, subtractor.digest(), List.of())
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
        : Repair.Records.part(lanes, part, parts);
  }
}
