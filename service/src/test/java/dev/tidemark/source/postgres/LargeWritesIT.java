package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidemark.KnownIssue;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.table.Shape;
import dev.tidemark.source.Description;
import dev.tidemark.source.LogListener;
import dev.tidemark.source.LogRecorder;
import dev.tidemark.source.RowSink;
import dev.tidemark.source.Snapshot;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.testing.PostgresServer;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Writes that are too much for PostgreSQL's decoding, or for an image. */
class LargeWritesIT {
  private static final String UNSENDABLE =
      "INSERT INTO t VALUES (convert_from('\\xfefe', 'EUC_JP'))";

  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();

  private static final Duration PROMISED_LAG = Duration.ofSeconds(5);

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);

  @Test
  void theSenderGetsMemoryForManySavepointsUnlessAnAdministratorHasChosen() {
    database.execute("CREATE TABLE t (note text)");
    database.capture("t");
    String insert = "INSERT INTO t SELECT repeat('x', 1000) FROM generate_series(1, 80000)";
    String spilled = "spill_txns > 0 FROM pg_stat_replication_slots";
    database.execute(insert);
    database.events();
    database.await("total_bytes > 80000000 FROM pg_stat_replication_slots");
    assertThat(database.query("SELECT " + spilled)).isEqualTo("f");

    database.execute("ALTER DATABASE " + database.name + " SET logical_decoding_work_mem = '8MB'");
    database.disconnect();
    database.events();

    database.await(spilled);
  }

  @Test
  void aRowOfAnySizeIsAnEvent() {
    database.execute("CREATE TABLE t (document bytea)");
    database.capture("t");

    database.execute("INSERT INTO t VALUES (repeat('x', 17000000)::bytea)");

    assertThat(database.events().getFirst()).isInstanceOf(LogRecorder.Changed.class);
  }

  @Test
  void aReadTellsOfTheBytesThatBecomeBlobs() {
    database.execute("CREATE TABLE t AS SELECT repeat('x', 34000000) AS note");
    Shape shape = database.capture("t");
    long[] bytes = {0, 0};
    try (Snapshot snapshot = database.session().snapshot(shape)) {
      snapshot.read(
          List.of(),
          Range.ALL,
          new RowSink() {
            @Override
            public void accept(Slice image) {}

            @Override
            public void readAhead(int more) {
              bytes[0] += more;
            }

            @Override
            public void stored(int more) {
              bytes[1] += more;
            }
          });
    }

    assertThat(bytes).containsExactly(34_000_001, 34_000_000);
  }

  /** Text that cannot be converted stands for a row over 1 GB, which ends the same way. */
  @Test
  void aChangeThatCannotBeSentCostsOtherTablesNoEvent() {
    try (TestDatabase eastern = eastern()) {
      eastern.execute(
          "INSERT INTO other VALUES (1)",
          UNSENDABLE,
          UNSENDABLE,
          "INSERT INTO other VALUES (2)",
          "ALTER TABLE t ADD a int; " + UNSENDABLE + "; ALTER TABLE t ADD b int",
          "INSERT INTO other VALUES (3)");
      List<LogRecorder.Event> events = eastern.events();

      // PostgreSQL 14 sends empty transactions, so there each has a mark of its own.
      assertThat(String.join("", events.stream().map(LargeWritesIT::letter).toList()))
          .matches("CUU?CU+(AU+){2,}C");
    }
  }

  @Test
  void withoutSinglesAChangeThatCannotBeSentIsPassedThoughItsTableIsInTheLastSpare() {
    assumeTrue(SERVER.majorVersion() >= 15);
    try (TestDatabase eastern = eastern()) {
      Names names = Names.of(eastern.name);
      eastern.execute(
          "DROP PUBLICATION "
              + eastern.query(
                  names.sql("SELECT string_agg(publication, ', ') FROM @name@.singles()")));
      eastern.events();
      eastern.execute(
          names.sql("ALTER PUBLICATION @name@$" + Names.SPARE_PUBLICATIONS + " ADD TABLE t"),
          UNSENDABLE,
          "INSERT INTO other VALUES (1)",
          "ALTER TABLE t ADD a int; " + UNSENDABLE,
          "INSERT INTO other VALUES (2)");

      assertThat(String.join("", eastern.events().stream().map(LargeWritesIT::letter).toList()))
          .matches("UCU+AU+C");
    }
  }

  private static TestDatabase eastern() {
    TestDatabase eastern = new TestDatabase(SERVER, "TEMPLATE template0 ENCODING EUC_JP");
    eastern.acceptedRisks.add("unconvertible_text");
    eastern.execute("CREATE TABLE t (c text)", "CREATE TABLE other (id int)");
    eastern.capture("t");
    eastern.capture("other");
    eastern.events();
    return eastern;
  }

  private static String letter(LogRecorder.Event event) {
    return switch (event) {
      case LogRecorder.Changed _ -> "C";
      case LogRecorder.Altered _ -> "A";
      case LogRecorder.Marked(Slice mark) when Mark.decode(mark) instanceof Mark.Unsent -> "U";
      default -> event.toString();
    };
  }

  /** The commits grow until one shows it, so a faster machine only takes a step more. */
  @Test
  @KnownIssue("every table waits while PostgreSQL decodes a commit of millions of rows")
  void aCommitOfMillionsOfRowsHoldsUpNoLaterOne() {
    database.execute(
        "CREATE TABLE t (id int, at timestamptz DEFAULT now(), fee float8 DEFAULT pi())");
    database.capture("t");
    for (int rows = 3_000_000; rows <= 24_000_000; rows *= 2) {
      database.execute("INSERT INTO t SELECT generate_series(1, %d)".formatted(rows));
      assertDecodedInTime();
    }
  }

  /**
   * Each spills to a file of its own. Before version 17, each spill also searches them all. The
   * same rows without savepoints must be in time, or the commit's size alone would show it.
   */
  @Test
  @KnownIssue("savepoints that outgrow logical_decoding_work_mem hold up every table")
  void savepointsThatOutgrowTheSendersMemoryHoldUpNoLaterCommit() {
    database.execute(
        "ALTER DATABASE " + database.name + " SET logical_decoding_work_mem = '1MB'",
        "CREATE TABLE t (id int)");
    database.capture("t");

    for (int savepoints = 100_000; savepoints <= 1_600_000; savepoints *= 2) {
      database.execute("INSERT INTO t SELECT generate_series(1, %d)".formatted(savepoints));
      if (!isDecodedInTime()) {
        // No assertion, as a failed one would pass for the known issue.
        throw new IllegalStateException(savepoints + " rows are overdue without savepoints too");
      }
      database.execute(
          """
          DO $$ BEGIN FOR id IN 1..%d LOOP
            BEGIN INSERT INTO t VALUES (id); EXCEPTION WHEN unique_violation THEN END;
          END LOOP; END $$
          """
              .formatted(savepoints));
      assertDecodedInTime();
    }
  }

  private void assertDecodedInTime() {
    assertThat(isDecodedInTime()).as("the commit is in time").isTrue();
  }

  /** Keeps nothing of what arrives, so the time is the server's. */
  private boolean isDecodedInTime() {
    long deadlineNanos = System.nanoTime() + PROMISED_LAG.toNanos();
    CommitCount commits = new CommitCount();
    while (commits.begun == 0) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        return false;
      }
      database.log().tail().poll(commits, 50);
    }
    return true;
  }

  private static final class CommitCount implements LogListener {
    int begun;

    @Override
    public void begin(long pos, long txid, long commitMicros) {
      begun++;
    }

    @Override
    public void change(long relation, int layout, Slice before, Slice after) {}

    @Override
    public void truncate(long relation) {}

    @Override
    public void altered(long relation, Description now, boolean imagesChanged) {}

    @Override
    public void mark(Slice mark) {}

    @Override
    public void commit() {}
  }
}
