package dev.tidemark.copy.reader;

import dev.tidemark.bytes.LargeRowLock;
import dev.tidemark.bytes.Slice;
import dev.tidemark.copy.task.TaskStatus;
import dev.tidemark.copy.task.Work;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Staged;
import dev.tidemark.model.mark.Token;
import dev.tidemark.source.RowSink;
import dev.tidemark.source.Snapshot;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads many small tables, of any shards, for the round trips of one: all low marks are one commit,
 * the rows one query and one write to staging, and all high marks another commit. Each table keeps
 * its own window, token and task, so mergers and planners see ordinary reads.
 *
 * <p>A table that is larger than was thought, or that is in any trouble, is left to a read of its
 * own, so it cannot hold up the rest.
 */
final class BatchJob implements Job {
  static final int MAX_TABLES = 128;

  /** Reading a topic back is a dozen round trips, and little else. */
  private static final int SUBTRACTIONS_AT_ONCE = 8;

  private enum Stage {
    OPEN_WINDOWS,
    READ,
    SUBTRACT,
    STAGE,
    OFFER
  }

  private static final class TooLargeException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final JobContext context;
  private final List<LocalTask> all;

  /** The first is the reader's own task. This job must end the others, or give them back. */
  private final List<SmallRead> tables = new ArrayList<>();

  private final Deque<SmallRead> unread = new ArrayDeque<>();
  private final Set<SmallRead> misfits = ConcurrentHashMap.newKeySet();
  private final AtomicLong heldBytes = new AtomicLong();
  private final List<Mark> lastMarks = new ArrayList<>();
  private Stage stage = Stage.OPEN_WINDOWS;
  private @Nullable CompletableFuture<Void> subtracting;
  private @Nullable ReadJob alone;

  BatchJob(JobContext context, List<LocalTask> others) {
    this.context = context;
    all = Stream.concat(Stream.of(context.localTask()), others.stream()).toList();
    for (LocalTask task : all) {
      tables.add(new SmallRead(context.forTask(task)));
    }
    unread.addAll(tables);
  }

  @Override
  public TaskRunner.Step step(long nowMillis) {
    if (alone != null) {
      return alone.step(nowMillis);
    }
    return switch (stage) {
      case OPEN_WINDOWS -> {
        mark(unread.stream().map(SmallRead::open).toList());
        yield next(Stage.READ);
      }
      case READ -> unread.isEmpty() ? next(Stage.SUBTRACT) : read();
      case SUBTRACT -> subtract();
      case STAGE -> context.pace().isPaid() ? stage() : awaitPace();
      case OFFER -> offer();
    };
  }

  @Override
  public @Nullable Snapshot snapshot() {
    return alone == null ? null : alone.snapshot();
  }

  @Override
  public void close() {
    if (alone != null) {
      alone.close();
    }
    unread.forEach(SmallRead::dropRows);
    // Ends the subtractions too, as they watch for this.
    tables.stream().skip(1).forEach(table -> table.context.localTask().cancel());
    context
        .taskQueue()
        .end(tables.stream().skip(1).map(BatchJob::task).toList(), TaskStatus.Phase.FAILED);
  }

  private TaskRunner.Step subtract() {
    if (subtracting == null) {
      Queue<SmallRead> repairs = new ConcurrentLinkedQueue<>(tables);
      repairs.removeIf(table -> !table.owesSubtraction());
      subtracting =
          CompletableFuture.allOf(
              Stream.generate(
                      () -> CompletableFuture.runAsync(() -> subtract(repairs), context.aside()))
                  .limit(Math.min(SUBTRACTIONS_AT_ONCE, repairs.size()))
                  .toArray(CompletableFuture<?>[]::new));
    }
    if (!subtracting.isDone()) {
      return TaskRunner.Step.WAITING;
    }
    subtracting.join();
    return next(Stage.STAGE);
  }

  private void subtract(Queue<SmallRead> repairs) {
    for (SmallRead table; heldBytes.get() < mostBytes() && (table = repairs.poll()) != null; ) {
      try {
        long before = table.bytes();
        if (!LargeRowLock.step(table::subtract)) {
          misfits.add(table);
        }
        heldBytes.addAndGet(table.bytes() - before);
        beat();
      } catch (CancellationException e) {
        misfits.add(table);
      }
    }
  }

  /** One query. If it stops at a table, the next step goes on after that one. */
  private TaskRunner.Step read() {
    try {
      context
          .session()
          .readWhole(
              unread.stream().map(table -> table.context.capture().shape()).toList(),
              new Rows(),
              this::finish);
    } catch (TooLargeException | CancellationException e) {
      // The table that was being read is the first unread one. The others are still wanted.
    }
    SmallRead stopped = unread.poll();
    if (stopped != null) {
      stopped.dropRows();
      misfits.add(stopped);
    }
    if (isFull()) {
      unread.clear();
    }
    return TaskRunner.Step.BUSY;
  }

  /** Those of the first unread table. */
  private final class Rows implements RowSink {
    @Override
    public void accept(Slice image) {
      unread.getFirst().accept(image);
      requireRoom();
    }

    @Override
    public void readAhead(int bytes) {
      unread.getFirst().readAhead(bytes);
      requireRoom();
    }

    @Override
    public void stored(int bytes) {
      beat();
    }

    private void requireRoom() {
      long readBytes = unread.getFirst().readBytes();
      if (readBytes > context.limits().chunkBytes() || heldBytes.get() + readBytes > mostBytes()) {
        throw new TooLargeException();
      }
    }
  }

  private void finish(Token token) {
    SmallRead table = unread.getFirst();
    long before = table.bytes();
    table.finish(token);
    unread.removeFirst();
    heldBytes.addAndGet(table.bytes() - before);
    beat();
  }

  private TaskRunner.Step stage() {
    List<SmallRead> read = tables.stream().filter(SmallRead::isRead).toList();
    List<List<Staged>> staged =
        context.ports().staging().stage(read.stream().map(SmallRead::rows).toList());
    for (int index = 0; index < read.size(); index++) {
      lastMarks.add(read.get(index).offer(staged.get(index)));
    }
    tables.stream()
        .filter(table -> !table.isRead())
        .flatMap(SmallRead::giveUp)
        .forEach(lastMarks::add);
    tables.forEach(SmallRead::dropRows);
    return next(Stage.OFFER);
  }

  private TaskRunner.Step offer() {
    long pos = mark(lastMarks);
    SmallRead own = tables.removeFirst();
    for (SmallRead table : tables) {
      if (table.isRead()) {
        task(table).marked(pos);
      } else {
        context.taskQueue().giveBack(task(table), misfits.contains(table));
      }
    }
    context
        .taskQueue()
        .end(
            tables.stream().filter(SmallRead::isRead).map(BatchJob::task).toList(),
            TaskStatus.Phase.FINISHED);
    tables.clear();
    if (own.isRead()) {
      context.localTask().marked(pos);
      return TaskRunner.Step.IDLE;
    }
    alone = new ReadJob(context, (Work.Read) context.localTask().task().work());
    return TaskRunner.Step.BUSY;
  }

  private void beat() {
    all.forEach(LocalTask::beat);
  }

  private long mostBytes() {
    return 3 * context.limits().chunkBytes();
  }

  private boolean isFull() {
    return heldBytes.get() >= 2 * context.limits().chunkBytes();
  }

  private long mark(List<Mark> marks) {
    return marks.isEmpty() ? 0 : context.session().mark(marks.stream().map(Mark::encode).toList());
  }

  /** All the tables wait for the rate cap together, and none may be raced for that. */
  private TaskRunner.Step awaitPace() {
    beat();
    return TaskRunner.Step.WAITING;
  }

  private TaskRunner.Step next(Stage following) {
    stage = following;
    beat();
    return TaskRunner.Step.BUSY;
  }

  private static LocalTask task(SmallRead table) {
    return table.context.localTask();
  }
}
