package dev.tidemark.load;

import dev.tidemark.bytes.Slice;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Gatherers;

/** A set of tables in a database: fills them, and writes to them. One traffic runs at a time. */
public final class Load {
  /** A rate that stands for "as fast as the source goes". */
  public static final double UNLIMITED = Double.POSITIVE_INFINITY;

  private static final int FILL_ROWS = 50_000;
  private static final int TABLES_PER_STEP = 25;

  /** Ids that a run may use up for each second that it lasts. */
  private static final long IDS_PER_SECOND = 100_000_000;

  private final Database database;
  private final List<Table> tables;
  private final long seed;
  private final LongAdder filledRows = new LongAdder();
  private final LongAdder filledBytes = new LongAdder();
  private List<Script> scripts = List.of();
  private long firstFreshId;

  public Load(Database database, List<Table> tables, long seed) {
    this.database = database;
    this.tables = List.copyOf(tables);
    this.seed = seed;
  }

  public List<Table> tables() {
    return tables;
  }

  /** How far {@link #fill} has come. May be called from any thread. */
  public long filledRows() {
    return filledRows.sum();
  }

  /** The size of those rows as text, with a byte for each value. */
  public long filledBytes() {
    return filledBytes.sum();
  }

  /** Creates and fills the tables that the database lacks, and leaves the others as they are. */
  public void fill() {
    Set<String> present;
    try (Client client = database.connect()) {
      client.requireOwn(tables);
      present = client.tables();
    }
    List<Table> missing =
        tables.stream()
            .filter(table -> !present.contains(table.name()))
            .sorted(Comparator.comparingLong(Table::filledRows).reversed())
            .toList();
    if (missing.size() < tables.size()) {
      // An earlier run has used ids that this one cannot know, but none that lie this far up.
      firstFreshId = System.currentTimeMillis() * (IDS_PER_SECOND / 1000);
    }
    List<Consumer<Client>> creations = new ArrayList<>();
    missing.stream()
        .gather(Gatherers.windowFixed(TABLES_PER_STEP))
        .forEach(group -> creations.add(client -> client.create(group)));
    inParallel(creations);
    List<Consumer<Client>> fillings = new ArrayList<>();
    List<Consumer<Client>> finishes = new ArrayList<>();
    for (Table table : missing) {
      for (long first = 0; first < table.filledRows(); first += FILL_ROWS) {
        long from = first;
        fillings.add(
            client -> fill(client, table, from, Math.min(from + FILL_ROWS, table.filledRows())));
      }
      finishes.add(client -> client.finish(table));
    }
    inParallel(fillings);
    inParallel(finishes);
  }

  /**
   * Adds rows to a table that has only its first ones. PostgreSQL takes them in one transaction.
   */
  public void add(Table table, long rows) {
    try (Client client = database.connect()) {
      fill(client, table, table.filledRows(), table.filledRows() + rows);
    }
  }

  public Traffic start(double writesPerSecond) {
    return start(writesPerSecond, Listener.NONE);
  }

  /**
   * Starts writing. The first rate given sets the number of writers; a later traffic carries on
   * where the last one stopped.
   */
  public Traffic start(double writesPerSecond, Listener listener) {
    if (!(writesPerSecond > 0)) {
      throw new IllegalArgumentException("the rate must be above zero");
    }
    if (scripts.isEmpty()) {
      scripts = Script.deal(tables, database.writersFor(writesPerSecond), seed, firstFreshId);
    }
    return new Traffic(database, scripts, writesPerSecond, listener);
  }

  private void fill(Client client, Table table, long from, long to) {
    Rows rows = new Rows(seed);
    client.fill(
        table,
        from,
        to,
        number -> {
          Slice image = rows.initial(table, number);
          filledBytes.add(image.length());
          return image;
        });
    filledRows.add(to - from);
  }

  private void inParallel(List<Consumer<Client>> steps) {
    Queue<Consumer<Client>> queue = new ConcurrentLinkedQueue<>(steps);
    Callable<Boolean> worker =
        () -> {
          try (Client client = database.connect()) {
            for (Consumer<Client> step = queue.poll(); step != null; step = queue.poll()) {
              step.accept(client);
            }
            return true;
          } finally {
            queue.clear();
          }
        };
    int workers =
        Math.min(steps.size(), Math.clamp(Runtime.getRuntime().availableProcessors(), 4, 16));
    try (ExecutorService pool = Executors.newCachedThreadPool()) {
      for (Future<Boolean> done : pool.invokeAll(Collections.nCopies(workers, worker))) {
        done.get();
      }
    } catch (ExecutionException failure) {
      throw failure.getCause() instanceof RuntimeException cause
          ? cause
          : new IllegalStateException(failure);
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new LoadException("filling was interrupted", interrupted);
    }
  }
}
