package dev.tidemark.copy.reader;

import static java.util.Objects.requireNonNull;

import dev.tidemark.copy.task.Repair;
import dev.tidemark.copy.task.ScanState;
import dev.tidemark.copy.task.ScanState.Opened;
import dev.tidemark.copy.task.ScanState.Piece;
import dev.tidemark.copy.task.Work;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.RunAddress;
import dev.tidemark.model.row.Digest;
import dev.tidemark.model.row.RowMultiset;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One reader's part in a scan. It stays from piece to piece, with the snapshot if that is shared,
 * so the scan survives as long as any of its tasks does, and a single task can finish it alone.
 */
final class ScanJob implements Job {
  private static final int NONE = -1;

  private final JobContext context;
  private final ScanSource source;
  private final Map<Integer, Piece> done = new TreeMap<>();
  private long read;
  private long lowPos;
  private @Nullable Opened opened;

  private Work.@Nullable Scan answered;
  private int reading = NONE;
  private RowMultiset multiset;
  private @Nullable OutputSubtractor subtractor;

  ScanJob(JobContext context) {
    this.context = context;
    source = new ScanSource(context);
    multiset = context.limits().newTally(context.capture());
  }

  @Override
  public TaskRunner.Step step(long nowMillis) {
    Work.Scan work = (Work.Scan) context.localTask().task().work();
    if (opened == null) {
      return begin(work);
    }
    if (work.opened() != null && !opened.equals(work.opened())) {
      // A task that ran twice has opened two scans, and the planner has chosen the other. Their
      // pieces come from different snapshots and must never be mixed, so this one stops.
      return TaskRunner.Step.IDLE;
    }
    if (reading != NONE) {
      return readPiece(work, nowMillis);
    }
    work.done().forEach(piece -> done.putIfAbsent(piece.number(), piece));
    if (work.anchor() && done.size() == work.layout().pieces()) {
      return announce(work);
    }
    if (!work.anchor()
        && (context.retiring().getAsBoolean() || context.taskQueue().hasUrgentWork())) {
      return TaskRunner.Step.IDLE;
    }
    reading =
        work.todo().stream().filter(piece -> !done.containsKey(piece)).findFirst().orElse(NONE);
    if (reading != NONE || !work.equals(answered)) {
      publish(work);
    }
    return reading == NONE ? TaskRunner.Step.WAITING : TaskRunner.Step.BUSY;
  }

  @Override
  public void close() {
    multiset.close();
    source.close();
  }

  private TaskRunner.Step begin(Work.Scan work) {
    Opened toJoin = work.opened();
    if (toJoin != null) {
      if (!source.join(toJoin, work.shared())) {
        // A task that finishes without a scan tells the planner that those snapshots are gone.
        return TaskRunner.Step.IDLE;
      }
      opened = toJoin;
    } else if (read == 0) {
      read = context.newRead();
      lowPos =
          context.mark(new Mark.Low(context.placement(), context.generation(), read, Range.ALL));
      return TaskRunner.Step.BUSY;
    } else {
      opened = source.open(read, lowPos, work.repair() != null);
    }

    publish(work);
    context.report();
    return TaskRunner.Step.BUSY;
  }

  private TaskRunner.Step readPiece(Work.Scan work, long nowMillis) {
    int parts = work.layout().sourcePieces();
    Digest emitted = Digest.EMPTY;
    if (reading < parts) {
      try (RowCollector rowCollector = new RowCollector(context, multiset)) {
        source.read(requireNonNull(opened), reading, parts, rowCollector);
      }
    } else {
      if (subtractor == null) {
        subtractor =
            new OutputSubtractor(
                context,
                multiset,
                share(requireNonNull(work.repair()).lanes(), reading - parts, parts),
                false,
                null);
      }
      TaskRunner.Step step = subtractor.step(nowMillis);
      if (step != TaskRunner.Step.IDLE) {
        return step;
      }
      emitted = subtractor.digest();
      subtractor = null;
    }
    RunAddress run =
        new RunWriter(context, reading).write(multiset.sorted(), work.layout().stretches());
    done.put(reading, new Piece(reading, run, emitted));
    multiset.close();
    multiset = context.limits().newTally(context.capture());
    reading = NONE;
    publish(work);
    context.report();
    return TaskRunner.Step.BUSY;
  }

  /** A compacted lane cannot be cut up, as a key's row is known only from all its records. */
  private List<Repair.Records> share(List<Repair.Records> lanes, int part, int parts) {
    return context.capture().isCompacted()
        ? lanes.stream().filter(lane -> lane.lane() % parts == part).toList()
        : lanes.stream().map(lane -> lane.part(part, parts)).toList();
  }

  private void publish(Work.Scan work) {
    Map<Integer, Piece> news = new TreeMap<>(done);
    work.done().forEach(piece -> news.remove(piece.number()));
    answered = work;
    context
        .localTask()
        .scanning(
            new ScanState(
                work.layout(),
                requireNonNull(opened),
                source.share(),
                reading,
                List.copyOf(news.values())));
  }

  private TaskRunner.Step announce(Work.Scan work) {
    close();
    Repair repair = work.repair();
    if (repair != null && !addsUpTo(repair.digest())) {
      return context.finish(new Mark.OutputLost(context.placement(), context.generation()));
    }
    Opened scan = requireNonNull(opened);
    return context.finish(
        new Mark.Scanned(
            context.placement(),
            context.generation(),
            scan.read(),
            scan.token(),
            work.layout().stretches(),
            done.values().stream().map(Piece::run).toList(),
            repair != null,
            scan.byKey()));
  }

  private boolean addsUpTo(Digest expected) {
    Digest sum = Digest.EMPTY;
    for (Piece piece : done.values()) {
      if (piece.emitted() == null) {
        return false;
      }
      sum = sum.plus(piece.emitted());
    }
    return expected.hasSumOf(sum);
  }
}
