package dev.tidemark.store;

import static dev.tidemark.store.EmbeddedStore.same;

import dev.tidemark.bytes.Slice;
import dev.tidemark.store.client.CommitPipeline;
import dev.tidemark.store.client.LogHandler;
import dev.tidemark.store.client.LogReader;
import dev.tidemark.store.client.StoreClient;
import dev.tidemark.store.client.StoreSnapshot;
import dev.tidemark.store.protocol.Condition;
import dev.tidemark.store.protocol.Edit;
import dev.tidemark.store.protocol.GeneratedRows;
import dev.tidemark.store.protocol.GeneratedRows.Access;
import dev.tidemark.store.protocol.Request;
import dev.tidemark.store.protocol.RowGenerator;
import dev.tidemark.store.protocol.TableDefinition;
import dev.tidemark.store.protocol.TableSpec;
import dev.tidemark.store.protocol.Transaction;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/** Measures an empty store whose URL is the first argument. docs/store.md has the command. */
public final class StoreBenchmark {
  private static final int TABLES = 4_000;
  private static final int ROWS_PER_TABLE = 1_000;
  private static final int CONNECTIONS = 8;
  private static final int WRITE_SECONDS = 15;

  private final String url;
  private final StoreClient client;
  private final List<Long> tables;

  private interface Work {
    /** Returns how many rows or changes it handled. */
    long run(StoreClient client, int connection);
  }

  private StoreBenchmark(String url) {
    this.url = url;
    client = StoreClient.connect(url, "benchmark");
    List<TableSpec> specs = IntStream.range(0, TABLES).mapToObj(StoreBenchmark::spec).toList();
    tables = client.create(specs).stream().map(TableDefinition::relation).toList();
  }

  public static void main(String[] arguments) {
    new StoreBenchmark(arguments[0]).run();
  }

  private void run() {
    measure("bulk insert", CONNECTIONS, this::fill);
    long start = client.status().logEnd();
    measure("mixed writes", CONNECTIONS, this::write);
    measure("log backlog, cold", 1, (reader, _) -> readLog(reader, start));
    measure("log backlog", 1, (reader, _) -> readLog(reader, start));
    measure("stored reads", CONNECTIONS, this::readStored);
    TableSpec spec = new GeneratedRows(1, 1L << 37).table("public", "generated", Access.KEYED);
    long generated = client.create(List.of(spec)).getFirst().relation();
    for (int connections : List.of(1, CONNECTIONS)) {
      measure("generated reads", connections, (each, part) -> readGenerated(each, generated, part));
    }
    Slice twin = new RowGenerator(2).row(0);
    client.commit(new Transaction().insert(tables.getFirst(), twin, 200_000));
    Transaction delete = new Transaction().delete(tables.getFirst(), same(0, 0), 1);
    measure(
        "one of 200,000 identical rows deleted, in turn",
        1,
        (each, _) -> IntStream.range(0, 2_000).mapToLong(_ -> each.commit(delete).rows()).sum());
  }

  /** Seven in forty are keyless, as Tidewater's are. */
  private static TableSpec spec(int number) {
    boolean keyed = number % 40 >= 7;
    return TableSpec.of(
        "public",
        "table_" + number,
        GeneratedRows.COLUMNS,
        keyed ? List.of(0) : List.of(),
        keyed ? List.of() : List.of(List.of(0)));
  }

  private long fill(StoreClient writer, int connection) {
    try (CommitPipeline pipeline = writer.pipeline(4)) {
      for (int table = connection; table < TABLES; table += CONNECTIONS) {
        Transaction transaction = new Transaction();
        RowGenerator generator = new RowGenerator(table);
        for (int id = 1; id <= ROWS_PER_TABLE; id++) {
          transaction.insert(tables.get(table), generator.row(id));
        }
        pipeline.submit(transaction).thenRun(() -> {}).exceptionally(StoreBenchmark::exit);
      }
    }
    return (long) TABLES / CONNECTIONS * ROWS_PER_TABLE;
  }

  /** Four writes to a transaction: 45% inserts, 45% updates and 10% deletes. */
  private long write(StoreClient writer, int connection) {
    LongAdder rows = new LongAdder();
    SplittableRandom random = new SplittableRandom(connection);
    RowGenerator generator = new RowGenerator(1);
    long nextId = (connection + 1L) << 32;
    long endNanos = System.nanoTime() + WRITE_SECONDS * 1_000_000_000L;
    try (CommitPipeline pipeline = writer.pipeline(128)) {
      while (System.nanoTime() < endNanos) {
        Transaction transaction = new Transaction();
        for (int step = 0; step < 4; step++) {
          long table = tables.get(random.nextInt(TABLES));
          List<Condition> where = same(0, 1 + random.nextInt(ROWS_PER_TABLE));
          int kind = random.nextInt(100);
          if (kind < 45) {
            transaction.insert(table, generator.row(nextId++));
          } else if (kind < 90) {
            transaction.update(table, where, List.of(Edit.add(1, 1)), 1);
          } else {
            transaction.delete(table, where, 1);
          }
        }
        pipeline
            .submit(transaction)
            .thenAccept(commit -> rows.add(commit.rows()))
            .exceptionally(StoreBenchmark::exit);
      }
    }
    return rows.sum();
  }

  private static long readLog(StoreClient reader, long start) {
    LongAdder changes = new LongAdder();
    LogHandler counter =
        new LogHandler() {
          @Override
          public void begin(long pos, long txid, long commitMicros) {}

          @Override
          public void change(TableDefinition table, Slice before, Slice after) {
            changes.increment();
          }

          @Override
          public void defined(TableDefinition table, TableDefinition.Cause cause) {}

          @Override
          public void message(String channel, Slice content) {}

          @Override
          public void commit() {}
        };
    long end = reader.status().logEnd();
    for (LogReader log = reader.log(start); log.pos() < end; ) {
      log.poll(counter, 0);
    }
    return changes.sum();
  }

  private long readStored(StoreClient reader, int connection) {
    long[] rows = {0};
    for (int table = connection; table < TABLES; table += CONNECTIONS) {
      long relation = tables.get(table);
      try (StoreSnapshot snapshot = reader.snapshot(relation, null)) {
        snapshot.read(
            new Request.Read(relation, List.of(0), List.of("1"), List.of()), _ -> rows[0]++);
      }
    }
    return rows[0];
  }

  private static long readGenerated(StoreClient reader, long relation, int part) {
    long[] rows = {0};
    long from = (part + 1L) << 32;
    List<String> to = List.of(Long.toString(from + 15_000_000));
    try (StoreSnapshot snapshot = reader.snapshot(relation, null)) {
      snapshot.read(new Request.Read(relation, List.of(0), List.of("" + from), to), _ -> rows[0]++);
    }
    return rows[0];
  }

  private void measure(String name, int connections, Work work) {
    LongAdder rows = new LongAdder();
    long startNanos = System.nanoTime();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (int connection = 0; connection < connections; connection++) {
        int number = connection;
        threads.execute(() -> {
          try (StoreClient own = StoreClient.connect(url, "benchmark")) {
            rows.add(work.run(own, number));
          }
        });
      }
    }
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    System.out.printf(
        "%,12.0f rows/s  %s, %d connections%n", rows.sum() / seconds, name, connections);
  }

  @SuppressWarnings("SystemExitOutsideMain")
  private static Void exit(Throwable failure) {
    System.err.println(failure);
    System.exit(1);
    return null;
  }
}
