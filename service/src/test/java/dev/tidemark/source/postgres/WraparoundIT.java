package dev.tidemark.source.postgres;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.mark.Token;
import dev.tidemark.model.table.Shape;
import dev.tidemark.source.LogRecorder;
import dev.tidemark.source.LogRecorder.Commit;
import dev.tidemark.source.Source;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.TcpProxy;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/** Transaction ids in the log stay comparable with tokens when their 32 bits wrap. */
class WraparoundIT {
  private static final long WRAP = 3L << 32;

  @Test
  void idsRiseThroughTheWrap() throws IOException {
    try (PostgresServer server = PostgresServer.start("autovacuum = off");
        TestDatabase database = new TestDatabase(server)) {
      database.execute("VACUUM FREEZE");
      database.disconnect();
      skipTo(server, WRAP - 100);
      database.execute("CREATE TABLE t (id int)");
      Shape shape = database.capture("t");
      TestDatabase.Client spanning = database.client().execute("BEGIN", "INSERT INTO t VALUES (0)");
      List<Long> ids = new ArrayList<>();
      for (int row = 0; row < 200; row++) {
        ids.add(
            Long.valueOf(
                database.query("INSERT INTO t VALUES (1) RETURNING pg_current_xact_id()")));
      }
      Token token = database.session().token();
      ids.add(Long.valueOf(spanning.query("SELECT pg_current_xact_id()")));
      String many = "INSERT INTO t SELECT 2 FROM generate_series(1, 150000)";
      spanning.execute("SAVEPOINT a", many, "ROLLBACK TO a", "INSERT INTO t VALUES (3)", "COMMIT");
      database.disconnect();

      List<Commit> commits =
          database.log().drain(database.session()).stream()
              .filter(commit -> commit.events().getFirst() instanceof LogRecorder.Changed)
              .toList();

      assertThat(ids.getFirst()).isLessThan(WRAP);
      assertThat(ids.get(199)).isGreaterThan(WRAP);
      assertThat(commits.stream().map(Commit::txid)).containsExactlyElementsOf(ids);
      assertThat(ids).filteredOn(id -> !token.sees(id)).containsExactly(ids.getLast());
      assertThat(commits.getLast().events().size()).isEqualTo(2);
      assertThat(database.read(shape)).hasSize(3);
    }
  }

  /**
   * The server's first word on its ids is made to look almost 2³¹ transactions old, as it is after
   * ten hours at 60,000 a second. A row that cannot be sent then makes the tail open new streams.
   */
  @Test
  void aTailThatHasRunForBillionsOfTransactionsWidensIdsRightlyInItsNextStream() throws Exception {
    try (PostgresServer server = PostgresServer.start("autovacuum = off");
        TestDatabase database = new TestDatabase(server, "TEMPLATE template0 ENCODING EUC_JP");
        TcpProxy proxy = new TcpProxy(server.port())) {
      database.acceptedRisks.add("unconvertible_text");
      database.execute("VACUUM FREEZE");
      database.disconnect();
      skipTo(server, WRAP + 1000);
      database.execute("CREATE TABLE t (c text)");
      database.capture("t");
      database.disconnect();
      AtomicBoolean aged = new AtomicBoolean();
      proxy.watch(() -> ageFirstAnswer(aged));
      String url = server.url(database.name).replace(":" + server.port(), ":" + proxy.port());
      Source source = database.source(url, database.name, "unconvertible_text");
      LogRecorder log = database.closeLater(new LogRecorder(source.tail("relay")));
      for (int row = 0; row < 200; row++) {
        database.execute("INSERT INTO t VALUES ('before')");
      }
      log.drain(database.session());

      database.execute("INSERT INTO t VALUES (convert_from('\\xfefe', 'EUC_JP'))");
      String id = database.query("INSERT INTO t VALUES ('after') RETURNING pg_current_xact_id()");

      assertThat(aged).isTrue();
      assertThat(log.drain(database.session()).stream().map(Commit::txid))
          .contains(Long.valueOf(id));
    }
  }

  private static TcpProxy.Watcher ageFirstAnswer(AtomicBoolean aged) {
    AtomicBoolean asked = new AtomicBoolean();
    return (request, bytes, length) -> {
      String text = new String(bytes, 0, length, ISO_8859_1);
      Matcher id = Pattern.compile("\\d{11}").matcher(text);
      if (request && text.contains("SELECT pg_snapshot_xmax(pg_current_snapshot())::text")) {
        asked.set(true);
      } else if (!request && asked.get() && id.find() && !aged.getAndSet(true)) {
        String older = String.valueOf(Long.parseLong(id.group()) - (1L << 31) + 100);
        System.arraycopy(older.getBytes(ISO_8859_1), 0, bytes, id.start(), older.length());
      }
    };
  }

  @Test
  void aNewMembershipBesideAnAncientOneTakesNoRightAway() throws IOException {
    try (PostgresServer server = PostgresServer.start("autovacuum = off");
        TestDatabase database = new TestDatabase(server)) {
      Administrator administrator = new Administrator(database);
      String role = administrator.role();
      administrator.setUp();
      database.execute("GRANT pg_signal_backend TO " + role);
      passHalfOfAllIds(database);
      String rights = "SET ROLE %s; SELECT hash FROM @name@.rights()".formatted(role);
      String hash = lastOf(database, rights);
      String kept = "RESET ROLE; SELECT @name@.has_kept_rights(%s)".formatted(hash);

      database.execute("RESET ROLE", "GRANT pg_monitor TO " + role);
      database.execute("GRANT pg_read_server_files TO " + role);
      assertThat(lastOf(database, kept)).isEqualTo("t");

      database.execute("REVOKE pg_signal_backend FROM " + role);
      assertThat(lastOf(database, kept)).isEqualTo("f");
    }
  }

  /** The publications are made as the set-up and the triggers make them on PostgreSQL 14. */
  @Test
  void anAncientGroupServesANewTableUntilItIsTouched() throws IOException {
    try (PostgresServer server = PostgresServer.start("autovacuum = off");
        TestDatabase database = new TestDatabase(server)) {
      new Administrator(database).setUp();
      lastOf(database, "CREATE PUBLICATION @singles@group$64; CREATE TABLE t (id int)");
      passHalfOfAllIds(database);
      database.log();
      database.execute(
          Names.of(database.name)
              .sql(
                  """
                  DO $$ BEGIN
                    EXECUTE format('CREATE PUBLICATION @singles@%s$%s$alone FOR TABLE t', 't'::regclass::oid, pg_current_xact_id());
                    ALTER PUBLICATION @singles@group$64 ADD TABLE t;
                  END $$
                  """));
      String served = "SELECT count(*) FROM @name@.groups_of_singles()";

      assertThat(lastOf(database, served)).isEqualTo("1");
      lastOf(database, "ALTER PUBLICATION @singles@group$64 SET (publish_via_partition_root)");
      assertThat(lastOf(database, served)).isEqualTo("0");
    }
  }

  private static void passHalfOfAllIds(TestDatabase database) throws IOException {
    database.execute("VACUUM FREEZE");
    database.disconnect();
    skipTo(database.server, (1L << 31) + (1 << 24));
  }

  private static String lastOf(TestDatabase database, String statements) {
    String value = null;
    for (String sql : statements.split(";", -1)) {
      value = database.query(Names.of(database.name).sql(sql));
    }
    return value;
  }

  /** The next transaction gets this id. Whatever is to be read afterwards must be frozen. */
  static void skipTo(PostgresServer server, long id) throws IOException {
    // Only a recovery takes the ids from the log rather than from the control file.
    server.restart();
    server.crash();
    setNextId(server, id);
    server.resume();
  }

  /**
   * Does what {@code pg_resetwal} would, which the bundled server lacks: edits the next and oldest
   * ids in the shutdown checkpoint's record, and gives them a file in the commit log.
   */
  private static void setNextId(PostgresServer server, long id) throws IOException {
    Path data = server.dataDirectory();
    long checkpoint = numbers(Files.readAllBytes(data.resolve("global/pg_control"))).getLong(32);
    Path segment = data.resolve("pg_wal/%08X%016X".formatted(1, checkpoint >> 24));
    byte[] content = Files.readAllBytes(segment);
    ByteBuffer log = numbers(content);
    int start = (int) (checkpoint & 0xFFFFFF);
    int length = log.getInt(start);
    byte[] bytes = new byte[length];
    // The record may cross into the next page, whose header takes 24 bytes.
    int head = Math.min(length, 8192 - start % 8192);
    log.get(start, bytes, 0, head).get(start + head + 24, bytes, head, length - head);
    ByteBuffer record = numbers(bytes);
    record.putLong(26 + 24, id).putInt(26 + 44, (int) id);
    CRC32C crc = new CRC32C();
    crc.update(bytes, 24, length - 24);
    crc.update(bytes, 0, 20);
    record.putInt(20, (int) crc.getValue());
    log.put(start, bytes, 0, head).put(start + head + 24, bytes, head, length - head);
    Files.write(segment, content);
    Path commits = data.resolve("pg_xact/%04X".formatted((int) id >>> 20));
    server.giveToServer(Files.write(commits, new byte[32 * 8192]));
  }

  private static ByteBuffer numbers(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }
}
