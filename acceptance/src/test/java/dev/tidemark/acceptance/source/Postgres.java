package dev.tidemark.acceptance.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.acceptance.history.Burden;
import dev.tidemark.acceptance.history.Row;
import dev.tidemark.acceptance.history.Sent;
import dev.tidemark.acceptance.history.Setup;
import dev.tidemark.acceptance.history.Table;
import dev.tidemark.acceptance.history.Trait;
import dev.tidemark.acceptance.process.Installation;
import dev.tidemark.acceptance.process.Time;
import dev.tidemark.acceptance.promises.Conduct;
import java.net.URI;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * PostgreSQL, which Tidemark reads as an ordinary role. A slot of the trial's own gives positions.
 */
public final class Postgres implements Database {
  private static final String CREATE_WITNESS =
      "SELECT pg_create_logical_replication_slot('witness', 'pgoutput')";

  /** Not captured, so Tidemark never locks it. */
  private static final String SPARE = "witness.spare";

  private static final long YEAR_2000_MICROS = 946_684_800_000_000L;

  private final Superuser server;
  private final Bystander bystander;
  private final Optional<Neighbours> neighbours;

  /** Kept, as a failover takes the slot that they came from. */
  private final Map<Long, Sent.Stamp> stamps = new HashMap<>();

  private final PostgresWatch watch;

  /** The name of Tidemark's slot and publication. */
  private final String objectName;

  Postgres(String url, Setup setup) {
    server = new Superuser(URI.create(url));
    watch = new PostgresWatch(server);
    objectName = "tidemark_" + setup.pipeline();
    for (Table table : Table.values()) {
      server.execute(
          "CREATE TABLE %s (id bigint %s, depot bigint, note text, amount numeric, flag boolean)"
              .formatted(table, table.keyed() ? "PRIMARY KEY" : ""));
      if (table.access == Table.Access.INDEX) {
        server.execute("CREATE INDEX ON " + table + " (depot)");
      }
    }
    server.execute(
        "CREATE ROLE capture LOGIN PASSWORD '" + Conduct.SECRET + "'",
        "CREATE SCHEMA witness",
        "CREATE TABLE witness.receipts (id bigint PRIMARY KEY)",
        "CREATE PUBLICATION witness FOR TABLE witness.receipts",
        "CREATE TABLE " + SPARE + " (id bigint PRIMARY KEY)",
        CREATE_WITNESS);
    neighbours =
        setup.has(Trait.NEIGHBOURS) ? Optional.of(new Neighbours(server)) : Optional.empty();
    bystander =
        new Bystander(
            server,
            Stream.concat(Stream.of(SPARE), Stream.of(Table.values()).map(Table::toString))
                .toList());
  }

  static String captureUrl(String place) {
    return "postgresql://capture:" + Conduct.SECRET + "@" + place;
  }

  public static String captureUrlOf(String administratorsUrl) {
    return captureUrl(new Superuser(URI.create(administratorsUrl)).place());
  }

  /** Gives a standby the trial's slot too, so that later commits have stamps if it is promoted. */
  public void witnessOn(String standbyUrl) throws Exception {
    Superuser standby = new Superuser(URI.create(standbyUrl));
    Time.await(
        "the standby's slot",
        () -> {
          var slot = CompletableFuture.runAsync(() -> standby.execute(CREATE_WITNESS));
          // On a standby, a new slot waits until the primary logs its running transactions.
          while (!slot.isDone()) {
            server.execute("SELECT pg_log_standby_snapshot()");
            Time.sleepMillis(200);
          }
          // A conflict with replay can cancel it.
          return !slot.isCompletedExceptionally();
        });
  }

  @Override
  public String url() {
    return captureUrl(server.place());
  }

  @Override
  public Session connect() throws SQLException {
    return new PostgresSession(server.connect());
  }

  @Override
  public void prepare(Installation installation, String config) throws Exception {
    server.execute("ANALYZE");
    Installation.Result script = installation.run("check", "--config", config, "--sql");
    assertThat(script.exit()).as(script.errors()).isZero();
    try (Connection connection = server.connect()) {
      Psql.run(connection, script.output());
    }
    neighbours.ifPresent(Neighbours::requireUnharmedBySetUp);
  }

  @Override
  public long position() {
    return Long.parseLong(server.query("SELECT pg_current_wal_lsn() - '0/0'"));
  }

  @Override
  public void awaitRead(Table table) {
    awaitLock(table, "AccessShareLock");
  }

  private void awaitLock(Table table, String mode) {
    String wanted =
        """
        SELECT 1 FROM pg_locks JOIN pg_stat_activity USING (pid)
        WHERE usename = 'capture' AND relation = '%s'::regclass AND mode = '%s'
        """
            .formatted(table, mode);
    long deadlineMillis = System.currentTimeMillis() + 5_000;
    while (server.query(wanted) == null && System.currentTimeMillis() < deadlineMillis) {
      Time.sleepMillis(10);
    }
  }

  /**
   * Takes the table out of the publication, and returns once Tidemark waits for the lock to add it
   * back. It gets that lock when the connection is closed.
   */
  public Connection unpublish(Table table) throws SQLException {
    Connection connection = server.connect();
    try (Statement statement = connection.createStatement()) {
      statement.execute("ALTER PUBLICATION " + objectName + " DROP TABLE " + table);
      connection.setAutoCommit(false);
      statement.execute("LOCK " + table + " IN SHARE UPDATE EXCLUSIVE MODE");
    }
    awaitLock(table, "ShareUpdateExclusiveLock");
    return connection;
  }

  public void setIdentity(Table table, String identity) {
    server.execute("ALTER TABLE " + table + " REPLICA IDENTITY " + identity);
  }

  /**
   * An index build waits for any read's snapshot, DDL for the build, and the bystander for that.
   */
  public void queueBehindIndexBuild() throws Exception {
    var build =
        CompletableFuture.runAsync(
            () -> server.execute("CREATE INDEX CONCURRENTLY ON " + SPARE + " (id)"));
    // DDL that came sooner would be one of the snapshots that the build waits for: a deadlock.
    String waiting =
        "SELECT 1 FROM pg_stat_progress_create_index WHERE phase = 'waiting for old snapshots'";
    Time.await("the index build", 20, () -> build.isDone() || server.query(waiting) != null);
    server.execute("ALTER TABLE " + SPARE + " ALTER id SET DEFAULT 0");
    build.join();
  }

  @Override
  public List<String> harmToOthers() throws Exception {
    if (neighbours.isPresent()) {
      neighbours.get().awaitSubscriber();
    }
    return bystander.failures();
  }

  @Override
  public void backUp(Table table, String name) {
    server.execute(
        """
        CREATE TABLE %1$s AS SELECT * FROM %2$s LIMIT 100;
        ALTER TABLE %1$s REPLICA IDENTITY FULL;
        GRANT SELECT ON %1$s TO capture
        """
            .formatted(name, table));
  }

  @Override
  public void makePlainTable(String name) {
    server.execute(
        "CREATE TABLE %1$s AS SELECT 1 AS id; ALTER TABLE %1$s REPLICA IDENTITY FULL; GRANT SELECT ON %1$s TO capture"
            .formatted(name));
  }

  /**
   * Copies the table's notes into tables that source.exclude just misses, and returns their names.
   */
  public List<String> makeNearMisses(Table table) {
    server.execute(
        """
        CREATE TABLE vault AS SELECT note AS memo FROM %s LIMIT 100;
        CREATE TABLE safe (memo text) PARTITION BY LIST (memo);
        CREATE TABLE safe_1 PARTITION OF safe DEFAULT;
        INSERT INTO safe TABLE vault;
        CREATE TABLE cards AS TABLE vault;
        CREATE TABLE secrets AS TABLE vault;
        ALTER TABLE cards REPLICA IDENTITY FULL;
        ALTER TABLE secrets REPLICA IDENTITY FULL;
        ALTER TABLE vault REPLICA IDENTITY FULL;
        ALTER TABLE safe_1 REPLICA IDENTITY FULL;
        GRANT SELECT ON vault, safe, safe_1, cards, secrets TO capture
        """
            .formatted(table));
    return List.of("public.vault", "public.safe_1", "public.cards", "public.secrets");
  }

  /** Makes a role whose DDL fires no event trigger. */
  public void makeStealthyRole() {
    server.execute("CREATE ROLE stealthy", "ALTER ROLE stealthy SET event_triggers = off");
  }

  /** Ends those of Tidemark's connections that are of this backend_type. */
  public void endConnections(String type) {
    server.execute(
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity"
            + " WHERE usename = 'capture' AND backend_type = '"
            + type
            + "'");
  }

  /** Lowering max_slot_wal_keep_size would take the trial's own slot as well. */
  @Override
  public void discardLog() throws Exception {
    String drop =
        "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots"
            + " WHERE NOT active AND slot_name = '"
            + objectName
            + "'";
    Time.await("the slot to be free", () -> server.query(drop) != null);
  }

  /**
   * In pgoutput, an Insert's first value starts at byte 14, and a Commit's time at byte 19. A
   * Commit is reported at its end.
   */
  @Override
  public Map<Long, Sent.Stamp> stamps() throws SQLException {
    String sql =
        """
        SELECT chr(get_byte(data, 0)), xid::text::bigint, lsn - '0/0', substring(data FROM 14)
        FROM pg_logical_slot_peek_binary_changes(
          'witness', NULL, NULL, 'proto_version', '1', 'publication_names', 'witness')
        """;
    try (Connection connection = server.connect();
        Statement statement = connection.createStatement();
        ResultSet messages = statement.executeQuery(sql)) {
      long receipt = -1;
      while (messages.next()) {
        if (messages.getString(1).equals("I")) {
          receipt = Long.parseLong(new String(messages.getBytes(4), UTF_8));
        } else if (messages.getString(1).equals("C")) {
          long commitMicros = ByteBuffer.wrap(messages.getBytes(4)).getLong(5) + YEAR_2000_MICROS;
          stamps.putIfAbsent(
              receipt, new Sent.Stamp(messages.getLong(2), messages.getLong(3), commitMicros));
        }
      }
    }
    return stamps;
  }

  @Override
  public List<Row> rows(Table table, List<String> columns) throws SQLException {
    List<Row> rows = new ArrayList<>();
    try (Connection connection = server.connect();
        Statement statement = connection.createStatement();
        ResultSet found = statement.executeQuery("SELECT * FROM " + table)) {
      while (found.next()) {
        List<String> values = new ArrayList<>();
        for (String column : columns) {
          values.add(found.getString(column));
        }
        rows.add(Row.of(columns, values));
      }
    }
    return rows;
  }

  @Override
  public List<Burden> burdens() {
    return List.of(watch.burden());
  }

  @Override
  public void close() {
    watch.close();
    bystander.close();
  }
}
