package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.row.Image;
import dev.tidemark.model.table.Shape;
import dev.tidemark.source.Description;
import dev.tidemark.source.LogRecorder;
import dev.tidemark.source.LogRecorder.Altered;
import dev.tidemark.source.LogRecorder.Commit;
import dev.tidemark.source.LogTail;
import dev.tidemark.source.Session;
import dev.tidemark.source.Source;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.postgres.TestDatabase.Client;
import dev.tidemark.testing.PostgresServer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionIT {
  @AutoClose
  private static final PostgresServer SERVER =
      PostgresServer.start("logical_decoding_work_mem = 16MB");

  /** Enough for a transaction to spill, in the server and in the tail. */
  private static final int MANY = 150_000;

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);
  private Shape shape;

  @BeforeEach
  void capture() {
    database.execute("CREATE TABLE t (id int)", "CREATE TABLE other (id int)");
    shape = database.capture("t");
  }

  @ParameterizedTest(name = "{0} rows a step")
  @ValueSource(ints = {2, MANY})
  void savepointsKeepOnlyWhatWasNotRolledBack(int rows) {
    Shape other = database.capture("other");
    database
        .client()
        .execute("BEGIN", insert(1, rows))
        .execute("SAVEPOINT a", "DROP TABLE other", "ALTER TABLE t ADD c int DEFAULT 1")
        .execute("SAVEPOINT b", insert(2, rows), "RELEASE b", "TRUNCATE t", insert(3, rows))
        .execute("ROLLBACK TO a", insert(4, rows), "INSERT INTO other VALUES (1)")
        .execute("SAVEPOINT c", insert(5, 1), "ROLLBACK TO c", "COMMIT")
        .execute("BEGIN", insert(6, rows), "ROLLBACK");

    List<LogRecorder.Event> events = database.events();

    assertThat(events.stream().filter(Altered.class::isInstance)).isEmpty();
    for (Shape table : List.of(shape, other)) {
      Map<Slice, Long> replayed = new HashMap<>();
      LogRecorder.apply(replayed, table.relation(), events);
      assertThat(LogRecorder.readable(replayed, 1))
          .isEqualTo(LogRecorder.readable(database.read(table), 1));
    }
  }

  /** The next sender must decode again what precedes the position of the slot. */
  @ParameterizedTest(name = "{0} more rows")
  @ValueSource(ints = {0, MANY})
  void aRollbackCountsEvenIfTheTailRestartedInsideItsSavepoint(int more) {
    Client large = database.client().execute("BEGIN", insert(1, 1), "SAVEPOINT a");
    large.execute(insert(2, 2 * MANY), "SAVEPOINT b", insert(3, MANY));
    restartTailHere();
    large.execute(insert(4, more), "SAVEPOINT c", insert(5, more));
    database.events();
    large.execute("ROLLBACK TO a", insert(6, 1), "COMMIT");

    assertThat(LogRecorder.readable(database.replay(shape), 1))
        .isEqualTo(Map.of(List.of("1"), 1L, List.of("6"), 1L));
  }

  /** The server spills in the middle of the out-of-line values of a row. */
  @Test
  void aRollbackCountsEvenIfTheServerSpilledItsSavepoint() {
    database.execute(
        "ALTER TABLE other ADD big text", "ALTER TABLE other ALTER big SET STORAGE EXTERNAL");
    Shape other = database.capture("other");
    Client large = database.client().execute("BEGIN", insert(1, 1), "SAVEPOINT a");
    large.execute(insert(2, 20_000), "INSERT INTO other VALUES (1, repeat('x', 30000000))");
    large.execute("SAVEPOINT b", insert(3, MANY));
    database.events();
    large.execute("ROLLBACK TO a", insert(6, 1), "COMMIT");

    List<LogRecorder.Event> events = database.events();
    assertThat(events.size()).isEqualTo(2);
    assertThat(database.read(other)).isEmpty();
  }

  @Test
  void aLargeTransactionLetsOthersPassAndRepeatsExactly() {
    Client large = database.client().execute("BEGIN", insert(1, MANY));
    database.execute(insert(2, 1));
    assertThat(database.events()).hasSize(1);
    large.execute("SAVEPOINT a", insert(3, MANY), "ROLLBACK TO a", insert(4, 5), "COMMIT");
    byte[] mark = {1};
    database.session().mark(List.of(mark));
    List<Commit> first = database.log().through(mark);
    database.disconnect();

    List<Commit> second = database.log().through(mark);

    assertThat(first.getFirst().events().size()).isEqualTo(MANY + 5);
    assertThat(second.subList(second.size() - 2, second.size()).equals(first)).isTrue();
  }

  @ParameterizedTest(name = "{0} rows")
  @ValueSource(ints = {1, MANY})
  void aPreparedTransactionCountsAtItsCommit(int rows) {
    database.execute("BEGIN", insert(1, rows), "PREPARE TRANSACTION 'kept'");
    database.execute("BEGIN", insert(2, rows), "PREPARE TRANSACTION 'undone'");
    assertThat(database.events()).isEmpty();
    Token prepared = database.session().token();
    database.execute("ROLLBACK PREPARED 'undone'", "COMMIT PREPARED 'kept'");

    List<Commit> commits = database.log().drain(database.session());

    assertThat(commits.size()).isEqualTo(1);
    assertThat(commits.getFirst().events().size()).isEqualTo(rows);
    assertThat(prepared.sees(commits.getFirst().txid())).isFalse();
    assertThat(database.session().token().sees(commits.getFirst().txid())).isTrue();
  }

  @Test
  void aTransactionOpenAcrossTheCaptureHoldsTheBarrierBackAndLosesNoLaterChange() {
    database.execute("ALTER TABLE other REPLICA IDENTITY FULL");
    Client early = database.client().execute("BEGIN", "INSERT INTO other VALUES (1)");
    Shape other = ((Description.Usable) database.describe("other")).shape();
    byte[] start = {1};
    database.session().mark(List.of(start));
    long barrier = database.log().through(start).getLast().txid();
    assertThat(database.session().token().seesAllBelow(barrier)).isFalse();

    early.execute("INSERT INTO other VALUES (2)", "COMMIT");
    database.execute("INSERT INTO other VALUES (3)");

    assertThat(database.replay(other)).containsKey(Image.of(List.of("3")));
    assertThat(database.session().token().seesAllBelow(barrier)).isTrue();
  }

  @Test
  void aNewSlotWaitsForOpenTransactions() {
    Client early = database.client().execute("BEGIN", insert(1, 1));
    Source second = database.source(SERVER.url(database.name), database.name + "b");
    CompletableFuture<LogTail> tail = CompletableFuture.supplyAsync(() -> second.tail("relay"));
    database.await("count(*) = 1 FROM pg_stat_activity WHERE wait_event = 'transactionid'");
    early.execute("COMMIT");
    try (LogTail opened = tail.join()) {
      assertThat(opened.start())
          .isGreaterThan(database.log().drain(database.session()).getFirst().pos() - 1);
    }
    second.admin().destroy(true);
  }

  @Test
  void aReadThatWaitedForARewriteSeesItsRows() {
    database.execute(insert(1, 3));
    Client rewrite = database.client().execute("BEGIN", "ALTER TABLE t ALTER id TYPE int USING 2");
    CompletableFuture<Map<Slice, Long>> read =
        CompletableFuture.supplyAsync(() -> database.read(shape));
    database.await("count(*) = 1 FROM pg_locks WHERE NOT granted");
    rewrite.execute("COMMIT");
    assertThat(read.join()).isEqualTo(Map.of(Image.of(List.of("2")), 3L));
  }

  @Test
  void aSessionNeverOutlivesACrashAndTheLogResumes() {
    database.execute(insert(1, 1));
    Session before = database.session();
    long start = database.log().tail().start();
    SERVER.crash();
    SERVER.resume();

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> before.mark(List.of(new byte[1])))
          .isInstanceOf(SourceException.class);
    }
    database.disconnect();
    assertThat(database.log().tail().start()).isEqualTo(start);
    assertThat(database.replay(shape)).hasSize(1).isEqualTo(database.read(shape));
  }

  private void restartTailHere() {
    byte[] mark = {2};
    database.session().mark(List.of(mark));
    long pos = database.log().through(mark).getLast().pos();
    database.log().tail().confirm(pos);
    database.await("confirmed_flush_lsn - '0/0' = " + (pos - 1) + " FROM pg_replication_slots");
    database.log().close();
    database.forgetLog();
  }

  private static String insert(int id, int copies) {
    return "INSERT INTO t SELECT %d FROM generate_series(1, %d)".formatted(id, copies);
  }
}
