package dev.tidemark.copy.planner;

import static java.util.Objects.requireNonNull;

import dev.tidemark.copy.task.Message;
import dev.tidemark.copy.task.Repair;
import dev.tidemark.copy.task.ScanState;
import dev.tidemark.copy.task.ScanState.Opened;
import dev.tidemark.copy.task.Task.Urgency;
import dev.tidemark.copy.task.TaskStatus;
import dev.tidemark.copy.task.TaskStatus.Kind;
import dev.tidemark.copy.task.TaskStatus.Phase;
import dev.tidemark.copy.task.Work;
import dev.tidemark.merge.merger.CopyView;
import dev.tidemark.model.chunk.Chunk;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.ScanLayout;
import dev.tidemark.model.mark.StoredScan;
import dev.tidemark.model.mark.StoredScan.Piece;
import dev.tidemark.source.Snapshot;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Plans a copy by one scan: hands its pieces to tasks that share a snapshot, or to a {@link
 * PiecePlan} if they need none, and, once the scan has been announced in the log, its stretches to
 * folds.
 */
final class ScanPlan {
  private static final long RESEND_MILLIS = 1_000;

  /** How long the first scan holds its snapshot for a merger that has yet to reach it. */
  private static final long LAG_MILLIS = 30_000;

  private record Sent(Work.Scan work, long millis) {}

  private final IssuedTasks issuedTasks;
  private final TaskDispatcher dispatcher;
  private final RunSweeper sweeper;
  private final UndoneMarks undone;
  private final long chunkBytes;
  private final Map<Integer, Piece> done = new TreeMap<>();
  private final Map<Long, Sent> sent = new HashMap<>();

  /** The ids of snapshots that a task has tried to join, and found closed. */
  private final Set<String> closed = new HashSet<>();

  private @Nullable ScanState scan;

  /** Since when the merger has been past the scan's low mark without having its window. */
  private OptionalLong closedMillis = OptionalLong.empty();

  private long learnedMillis;

  /** Whether a repair's table has turned out not to match its digest. */
  private boolean differs;

  /** Doubles each time that it runs out, so that a scan begins however long the lag stays. */
  private long patienceMillis = LAG_MILLIS;

  /** The low mark of a scan that was ended for the lag, until the merger is there; or zero. */
  private long awaitedPos;

  ScanPlan(
      IssuedTasks issuedTasks,
      TaskDispatcher dispatcher,
      RunSweeper sweeper,
      UndoneMarks undone,
      long chunkBytes) {
    this.undone = undone;
    this.sweeper = sweeper;
    this.issuedTasks = issuedTasks;
    this.dispatcher = dispatcher;
    this.chunkBytes = chunkBytes;
  }

  /**
   * Returns false if the task belongs to another scan, whose pieces must not be mixed with these.
   */
  boolean learn(ScanState state) {
    if (scan == null) {
      scan = state;
      learnedMillis = dispatcher.nowMillis();
    }
    if (!scan.opened().equals(state.opened())) {
      return false;
    }
    state.news().forEach(piece -> done.putIfAbsent(piece.number(), piece));
    return true;
  }

  /** Notes the snapshots that a task could not join. */
  void hear(TaskStatus status) {
    Sent order = sent.get(status.id());
    if (order != null && status.phase() == Phase.FINISHED && status.scan() == null) {
      closed.addAll(order.work().shared());
    }
  }

  /**
   * Starts the scan over if the merger, which is at {@code pos}, has lost its window. That is given
   * up when the readers fall silent, and they may be heard again, as after an outage of Kafka. It
   * also ends a scan that the merger is far behind, as its snapshot holds back the source's vacuum.
   */
  void review(long pos, Set<Long> windows) {
    long now = dispatcher.nowMillis();
    awaitedPos = pos < awaitedPos && !undone.includes(awaitedPos, learnedMillis) ? awaitedPos : 0;
    if (scan == null || windows.contains(scan.opened().read())) {
      closedMillis = OptionalLong.empty();
    } else if (pos < scan.opened().lowPos()) {
      if (now - learnedMillis > patienceMillis) {
        awaitedPos = scan.opened().lowPos();
        patienceMillis *= 2;
        reset();
      }
    } else if (closedMillis.isEmpty()) {
      closedMillis = OptionalLong.of(now);
    } else if (now - closedMillis.getAsLong() > IssuedTask.SETTLE_MILLIS) {
      reset();
    }
  }

  /** A repair that may match is first only compared, which stores no rows. */
  void scan(CopyView table, @Nullable Repair frozen, int readers) {
    Optional<StoredScan> stored = table.storedScan();
    differs |=
        stored
            .filter(one -> !one.compares() || (frozen != null && one.contradicts(frozen.digest())))
            .isPresent();
    Repair repair = frozen != null && differs ? frozen.differing() : frozen;
    long read = stored.map(StoredScan::read).orElse(0L);
    issuedTasks.dropIf(issued -> issued.is(Kind.PIECE) && issued.status().read() != read);
    if (stored.isEmpty()) {
      share(table, repair, readers);
      return;
    }
    reset();
    table.showScan(100 * stored.get().pieces().size() / stored.get().pieceCount());
    if (sweeper.spares(read)) {
      // Some wait in the nodes' queues, which hides the round trip.
      new PiecePlan(issuedTasks).issue(table, stored.get(), repair, readers + readers / 2);
    }
  }

  /** Opens a scan, and directs its tasks for as long as they share a snapshot. */
  private void share(CopyView table, @Nullable Repair repair, int readers) {
    if (issuedTasks.standing(Kind.SCAN).anyMatch(issued -> issued.status().pos() > 0)) {
      return;
    }
    // A reader that has stalled may never use its snapshot again, and so never find it gone.
    tasks().stream()
        .filter(issued -> issued.raced() && isClosed(issued))
        .forEach(issuedTasks::drop);
    List<IssuedTask> holders =
        new ArrayList<>(tasks().stream().filter(issued -> issued.status().scan() != null).toList());
    if (scan != null && holders.isEmpty()) {
      // A shared snapshot lasts only while a reader holds it, and none is left. Pieces read under
      // another snapshot would not fit the stored ones, so the scan starts over.
      reset();
    }
    table.showScan(scan == null ? 0 : 100 * done.size() / scan.layout().pieces());
    if (scan != null) {
      if (sweeper.spares(scan.opened().read())) {
        direct(table, scan.layout(), scan.opened(), holders, readers);
      }
    } else if (awaitedPos == 0
        && tasks().stream().allMatch(IssuedTask::raced)
        && !issuedTasks.backingOff()) {
      long chunks = table.estimatedBytes() / chunkBytes;
      ScanLayout layout = ScanLayout.of(chunks, readers, repair != null);
      if (!table.capture().shape().key().isEmpty()
          || (repair != null && (repair.mayMatch() || table.capture().byPage()))) {
        layout = layout.toResume(chunks, readers);
      }
      issue(table, new Work.Scan(layout, null, List.of(), List.of(), List.of(), true, repair));
    }
  }

  void reset() {
    issuedTasks.dropIf(issued -> issued.is(Kind.SCAN));
    scan = null;
    closedMillis = OptionalLong.empty();
    done.clear();
    closed.clear();
    sent.clear();
  }

  /** Ends all tasks. What a stored scan has stays with its window. */
  void stop() {
    reset();
    issuedTasks.dropIf(IssuedTask::scans);
  }

  /** Returns how many tasks were issued, at most {@code room}. */
  int fold(CopyView table, Mark.Scanned scanned, List<Chunk> uncovered, int room) {
    differs = true;
    int stretches = scanned.stretches();
    Set<Chunk> taken = new HashSet<>();
    issuedTasks.standing(Kind.FOLD).forEach(issued -> taken.add(issued.status().chunk()));
    Map<Integer, List<Chunk>> free = new TreeMap<>();
    for (Chunk chunk : uncovered) {
      int last = ScanLayout.stretchOf(chunk.toHash() - 1, stretches);
      for (int at = ScanLayout.stretchOf(chunk.fromHash(), stretches); at <= last; at++) {
        Chunk stretch = ScanLayout.stretch(at, stretches);
        if (!taken.contains(stretch) && (free.size() < room || free.containsKey(at))) {
          long fromHash = Math.max(chunk.fromHash(), stretch.fromHash());
          long toHash = Math.min(chunk.toHash(), stretch.toHash());
          free.computeIfAbsent(at, _ -> new ArrayList<>())
              .add(new Chunk(Range.ALL, fromHash, toHash));
        }
      }
    }
    free.forEach(
        (at, chunks) -> issuedTasks.issue(table, Urgency.BULK, new Work.Fold(scanned, at, chunks)));
    return free.size();
  }

  List<IssuedTask> tasks() {
    return issuedTasks
        .all()
        .filter(issued -> issued.is(Kind.SCAN) && !issued.status().phase().ended())
        .toList();
  }

  private void direct(
      CopyView table, ScanLayout layout, Opened opened, List<IssuedTask> holders, int readers) {
    // The sort is stable, so the anchor stays the same until it stalls or dies.
    holders.sort(Comparator.comparing(IssuedTask::raced).thenComparing(issued -> !anchors(issued)));
    List<String> shared =
        holders.stream()
            .filter(issued -> !isClosed(issued))
            .limit(3)
            .map(issued -> requireNonNull(issued.status().scan()).shared())
            .toList();
    boolean joinable = !shared.contains(Snapshot.UNSHARED);
    // A reader that has stalled normally gets no more pieces. But if no other reader can join its
    // snapshot, it has to read all the rest itself.
    Predicate<IssuedTask> relieved = holder -> joinable && holder.raced();
    Predicate<IssuedTask> capped =
        holder ->
            requireNonNull(holder.status().scan()).capped() && !holder.equals(holders.getFirst());
    Map<IssuedTask, List<Integer>> todo = new LinkedHashMap<>();
    TreeSet<Integer> free =
        new TreeSet<>(IntStream.range(0, layout.sourcePieces()).boxed().toList());
    free.removeAll(done.keySet());
    for (IssuedTask holder : holders) {
      List<Integer> pieces = new ArrayList<>(capped.test(holder) ? List.of() : promised(holder));
      pieces.removeIf(piece -> relieved.test(holder) ? !free.contains(piece) : !free.remove(piece));
      todo.put(holder, pieces);
    }
    List<IssuedTask> joining =
        tasks().stream().filter(issued -> issued.status().scan() == null).toList();
    long working = holders.stream().filter(issued -> !issued.raced()).count();
    // A second piece hides the round trip, but near the end it would leave other readers idle.
    for (int depth = 1; depth <= 2; depth++) {
      for (Map.Entry<IssuedTask, List<Integer>> entry : todo.entrySet()) {
        int kept = depth == 1 ? 0 : readers;
        // No other reader may be free to join, so those that have stalled go on until one has.
        boolean rests = relieved.test(entry.getKey()) && (working > 0 || depth > 1);
        if (!rests
            && !capped.test(entry.getKey())
            && entry.getValue().size() < depth
            && free.size() > kept) {
          entry.getValue().add(free.removeFirst());
        }
      }
    }
    List<Piece> staged = List.copyOf(done.values());
    for (int index = 0; index < holders.size(); index++) {
      IssuedTask holder = holders.get(index);
      List<Integer> pieces = requireNonNull(todo.get(holder));
      // Two stay to the end, so that the snapshot outlives one of them.
      boolean savesUp = capped.test(holder) && !holder.raced() && !free.isEmpty();
      if (pieces.isEmpty() && !savesUp && (index >= 2 || (index == 1 && holder.raced()))) {
        issuedTasks.drop(holder);
      } else {
        amend(holder, new Work.Scan(layout, opened, List.of(), pieces, staged, index == 0));
      }
    }
    long room = joinable && !shared.isEmpty() ? readers - holders.size() : 0;
    long wanted = Math.min(room, Math.max(free.size(), 1 - working));
    for (long count = joining.size(); count < wanted && !issuedTasks.backingOff(); count++) {
      issue(table, new Work.Scan(layout, opened, shared, List.of(), List.of(), false));
    }
    if (wanted <= 0) {
      joining.stream().filter(issued -> issued.is(Phase.QUEUED)).forEach(issuedTasks::drop);
    }
    sent.keySet().retainAll(tasks().stream().map(IssuedTask::id).toList());
  }

  private boolean isClosed(IssuedTask issued) {
    ScanState state = issued.status().scan();
    return state != null && closed.contains(state.shared());
  }

  private boolean anchors(IssuedTask issued) {
    Sent last = sent.get(issued.id());
    return last != null && last.work().anchor();
  }

  /** An adopted task shows only the piece that it has in hand. */
  private List<Integer> promised(IssuedTask holder) {
    Sent last = sent.get(holder.id());
    return last != null
        ? last.work().todo()
        : List.of(requireNonNull(holder.status().scan()).reading());
  }

  private void issue(CopyView table, Work.Scan work) {
    sent.put(
        issuedTasks.issue(table, Urgency.BULK, work).id(), new Sent(work, dispatcher.nowMillis()));
  }

  private void amend(IssuedTask holder, Work.Scan work) {
    Sent last = sent.get(holder.id());
    boolean due =
        last == null
            || !last.work().todo().equals(work.todo())
            || last.work().anchor() != work.anchor()
            || (work.anchor() && last.work().done().size() != work.done().size())
            || dispatcher.nowMillis() - last.millis() > RESEND_MILLIS;
    if (due) {
      dispatcher.send(holder.node, new Message.Amend(holder.id(), work));
      sent.put(holder.id(), new Sent(work, dispatcher.nowMillis()));
    }
  }
}
