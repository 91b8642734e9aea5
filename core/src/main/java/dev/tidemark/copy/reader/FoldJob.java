package dev.tidemark.copy.reader;

import dev.tidemark.copy.staging.RunStore;
import dev.tidemark.copy.task.Work;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.RunAddress;
import dev.tidemark.model.mark.ScanLayout;
import dev.tidemark.model.row.PairedCount;
import dev.tidemark.model.row.RowMultiset;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Sums one stretch of the hash axis over all of a scan's runs, and offers it. It reads no table.
 */
final class FoldJob implements Job {
  private final JobContext context;
  private final Work.Fold work;
  private final RowMultiset multiset;
  private int runsRead;
  private @Nullable ChunkStager chunkStager;

  FoldJob(JobContext context, Work.Fold work) {
    this.context = context;
    this.work = work;
    multiset = context.chunkLimits().newTally(context.capture());
  }

  @Override
  public TaskRunner.Step step(long nowMillis) {
    Mark.Scanned scan = work.scan();
    if (runsRead < scan.runs().size()) {
      // If a run is gone, closing the window makes the planner scan again for what is left.
      // A repair's last runs are of the earlier output.
      int sourceRuns = scan.runs().size() - ScanLayout.outputPieces(scan.stretches());
      boolean paired = scan.byKey() && scan.repair() && runsRead < sourceRuns;
      return add(scan.runs().get(runsRead++), paired)
          ? TaskRunner.Step.BUSY
          : context.finish(new Mark.GiveUp(context.placement(), scan.read()));
    }
    if (chunkStager == null) {
      long read = context.openWindow(id -> new Mark.Fold(context.placement(), id, scan.read()));
      ChunkStager.Terms terms = new ChunkStager.Terms(read, scan.token(), scan.repair());
      chunkStager = new ChunkStager(context, terms, multiset, work.chunks());
      return TaskRunner.Step.BUSY;
    }
    return chunkStager.step(nowMillis);
  }

  @Override
  public void close() {
    multiset.close();
  }

  private boolean add(RunAddress run, boolean paired) {
    RunStore runs = context.ports().runs();
    Optional<byte[]> index = runs.getIndex(run);
    if (index.isEmpty()) {
      return false;
    }
    for (RunAddress address : RunFormat.blocksOf(index.get(), work.stretch())) {
      Optional<byte[]> block = runs.get(address);
      if (block.isEmpty()) {
        return false;
      }
      RunFormat.readRows(
          block.get(),
          (image, count) -> multiset.add(image, paired ? PairedCount.ofRead(count) : count));
    }
    return true;
  }
}
