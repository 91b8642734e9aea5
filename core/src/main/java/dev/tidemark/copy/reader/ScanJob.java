package dev.tidemark.copy.reader;

import static java.util.Objects.requireNonNull;

import dev.tidemark.copy.task.Repair;
import dev.tidemark.copy.task.ScanState;
import dev.tidemark.copy.task.ScanState.Opened;
import dev.tidemark.copy.task.Work;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.RunAddress;
import dev.tidemark.model.mark.ScanLayout;
import dev.tidemark.model.mark.StoredScan;
import dev.tidemark.model.mark.StoredScan.Piece;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.row.Digest;
import dev.tidemark.model.row.RowMultiset;
import dev.tidemark.source.Snapshot;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Opens a scan. That is all if its pieces need no common snapshot: the table has a key, or its
 * changes come with their pages, or it is only to be compared.
 *
 * <p>Counts of keyless rows are right only if all pieces see the same commits. So for any other
 * table this is one reader's part in a shared snapshot. It stays from piece to piece, so the scan
 * survives as long as any of its tasks does, and a single task can finish it alone.
 *
 * <p>Waiting would keep that snapshot open for longer. So the anchor reads at full speed, and the
 * others help only as far as the caps on reading have room.
 */
final class ScanJob implements Job {
  private static final int NONE = -1;

  private final JobContext context;
  private final HeldSnapshot snapshot = new HeldSnapshot();
  private final Map<Integer, Piece> done = new TreeMap<>();
  private long read;
  private long lowPos;
  private @Nullable ExpiryProbe probe;
  private boolean cannotCompare;
  private @Nullable Opened opened;
  private Work.@Nullable Scan answered;
  private int reading = NONE;
  private boolean capped;

  ScanJob(JobContext context) {
    this.context = context;
  }

  @Override
  public TaskRunner.Step step(long nowMillis) {
    Work.Scan work = (Work.Scan) context.localTask().task().work();
    if (opened == null) {
      return begin(work, nowMillis);
    }
    if (work.opened() != null && !opened.equals(work.opened())) {
      // A task that ran twice has opened two scans, and the planner has chosen the other. Their
      // pieces come from different snapshots and must never be mixed, so this one stops.
      return TaskRunner.Step.IDLE;
    }
    if (reading != NONE) {
      return readPiece(work, opened);
    }
    work.done().forEach(piece -> done.putIfAbsent(piece.number(), piece));
    int pieces = work.layout().sourcePieces();
    if (work.anchor() && done.size() == pieces) {
      return announce(work, opened);
    }
    if (!work.anchor()
        && (context.retiring().getAsBoolean() || context.taskQueue().hasUrgentWork())) {
      return TaskRunner.Step.IDLE;
    }
    boolean wasCapped = capped;
    capped = !work.anchor() && !context.pace().affords(context.leftBytes() / pieces);
    List<Integer> todo = capped ? List.of() : work.todo();
    reading = todo.stream().filter(piece -> !done.containsKey(piece)).findFirst().orElse(NONE);
    if (reading != NONE || capped != wasCapped || !work.equals(answered)) {
      publish(work);
    }
    return reading == NONE ? TaskRunner.Step.WAITING : TaskRunner.Step.BUSY;
  }

  @Override
  public @Nullable Snapshot snapshot() {
    return snapshot.orNull();
  }

  @Override
  public void close() {
    Optional.ofNullable(probe).ifPresent(ExpiryProbe::close);
    snapshot.close();
  }

  private TaskRunner.Step begin(Work.Scan work, long nowMillis) {
    Opened toJoin = work.opened();
    if (toJoin != null) {
      return join(work, toJoin);
    }
    Repair repair = work.repair();
    boolean compares = repair != null && repair.mayMatch() && !cannotCompare;
    if (repair != null && !compares) {
      probe = probe == null ? new ExpiryProbe(context, repair) : probe;
      TaskRunner.Step step = probe.step(nowMillis);
      if (step != TaskRunner.Step.IDLE) {
        return step;
      }
      if (!probe.foundAll()) {
        return context.finish(new Mark.OutputLost(context.placement(), context.generation()));
      }
    }
    if (read == 0) {
      read = context.newRead();
      lowPos =
          context.mark(new Mark.Low(context.placement(), context.generation(), read, Range.ALL));
      return TaskRunner.Step.BUSY;
    }
    return open(work, compares);
  }

  private TaskRunner.Step open(Work.Scan work, boolean compares) {
    boolean byPage = !compares && work.layout().repair() && context.capture().byPage();
    boolean keyed = !context.capture().shape().key().isEmpty();
    // Every later snapshot sees what the primary shows now. A standby's token may be ahead of it.
    Token first = keyed || byPage || compares ? context.session().token() : null;
    Snapshot open = snapshot.take(context);
    long extent = open.extent();
    long file = first == null ? 0 : open.file();
    if (compares && file == 0) {
      cannotCompare = true;
      snapshot.close();
      return TaskRunner.Step.BUSY;
    }
    if (first == null || file == 0) {
      return share(work, new Opened(read, lowPos, open.token(), extent));
    }
    Token extentToken = byPage ? open.token() : null;
    snapshot.close();
    StoredScan scan =
        new StoredScan(read, first, extent, file, work.layout(), List.of(), compares, extentToken);
    return context.finish(new Mark.Stored(context.placement(), scan));
  }

  /** A task that finishes without a scan tells the planner that those snapshots are gone. */
  private TaskRunner.Step join(Work.Scan work, Opened scan) {
    Optional<Snapshot> joined =
        work.shared().stream()
            .flatMap(id -> context.session().join(context.capture().shape(), id).stream())
            .limit(1)
            .findFirst()
            .map(snapshot::hold);
    // A source that has restarted may use the same id for another snapshot.
    return joined.filter(open -> open.token().equals(scan.token())).isPresent()
        ? share(work, scan)
        : TaskRunner.Step.IDLE;
  }

  private TaskRunner.Step share(Work.Scan work, Opened scan) {
    opened = scan;
    publish(work);
    context.report();
    return TaskRunner.Step.BUSY;
  }

  private TaskRunner.Step readPiece(Work.Scan work, Opened scan) {
    ScanLayout layout = work.layout();
    try (RowMultiset rows = context.limits().newTally(context.capture())) {
      try (RowCollector rowCollector = new RowCollector(context, rows)) {
        snapshot.get().readPiece(scan.extent(), reading, layout.sourcePieces(), rowCollector);
      }
      RunAddress run =
          new RunWriter(context, reading, snapshot.get()).write(rows.sorted(), layout.stretches());
      done.put(reading, new Piece(reading, run, Digest.EMPTY));
    }
    reading = NONE;
    return share(work, scan);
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
                snapshot.get().share(),
                reading,
                capped,
                List.copyOf(news.values())));
  }

  /** A repair has yet to read its earlier output, which needs no snapshot. */
  private TaskRunner.Step announce(Work.Scan work, Opened scan) {
    close();
    List<Piece> pieces = List.copyOf(done.values());
    StoredScan stored =
        new StoredScan(scan.read(), scan.token(), scan.extent(), 0, work.layout(), pieces);
    return context.finish(
        work.layout().repair()
            ? new Mark.Stored(context.placement(), stored)
            : stored.finished(context.placement(), context.generation()));
  }
}
