package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Description;
import dev.tidemark.source.LogRecorder;
import dev.tidemark.source.LogRecorder.Altered;
import dev.tidemark.source.MarkKey;
import dev.tidemark.source.Session;
import dev.tidemark.source.Snapshot;
import dev.tidemark.source.Source;
import dev.tidemark.source.SourceOptions;
import dev.tidemark.source.gate.ColumnLists;
import dev.tidemark.source.gate.Gates;
import dev.tidemark.source.gate.Occasion;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.testing.PostgresServer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/** A new database on a test server, with a pipeline of its own. */
final class TestDatabase implements AutoCloseable {
  private static final AtomicInteger COUNT = new AtomicInteger();

  final PostgresServer server;
  final String name = "test" + COUNT.incrementAndGet();
  private final TestGates gates = new TestGates();
  final List<String> acceptedRisks = new ArrayList<>();
  final List<String> replicas = new ArrayList<>();
  OptionalInt maxConnections = OptionalInt.empty();
  SourceOptions.Patterns patterns = new SourceOptions.Patterns(List.of("*"), List.of());
  MarkKey markKey = MarkKey.OF_THIS_PROCESS;
  private final Deque<AutoCloseable> open = new ArrayDeque<>();
  private final Map<String, Set<String>> sections = new HashMap<>();
  private final Set<String> listed = new HashSet<>();
  private Client client;
  private Session session;
  private LogRecorder log;

  TestDatabase(PostgresServer server) {
    this(server, "");
  }

  TestDatabase(PostgresServer server, String createOptions) {
    this.server = server;
    server.execute("CREATE DATABASE " + name + " " + createOptions);
  }

  Source source() {
    return source(server.url(name), name, acceptedRisks.toArray(String[]::new));
  }

  Source source(String url, String pipeline, String... acceptedRisks) {
    return new PostgresSource(
        new SourceOptions(
            url,
            List.copyOf(replicas),
            pipeline,
            table -> true,
            Set.of(acceptedRisks),
            Path.of(System.getProperty("java.io.tmpdir")),
            maxConnections,
            new Gates(new ColumnLists(this::sectionOf, listed), _ -> true, gates),
            (_, _, _) -> Optional.empty(),
            patterns,
            () -> markKey,
            _ -> {}));
  }

  /** Sets the table's list. Its gate follows at its next capture or DDL. */
  void exclude(String table, Set<String> columns) {
    sections.put(table, columns);
    listed.addAll(columns);
  }

  private Optional<Set<String>> sectionOf(TableName table) {
    return Optional.ofNullable(sections.get(table.toString().replaceFirst("^public\\.", "")));
  }

  /** The first call sets capture up. */
  Session session() {
    if (session == null) {
      session = closeLater(source().connect("test"));
      session.setUp();
    }
    return session;
  }

  LogRecorder log() {
    if (log == null) {
      log = closeLater(new LogRecorder(source().tail("relay")));
    }
    return log;
  }

  /** One that does not order text by its bytes. Skips the test on a server that has none. */
  static String languageCollation(PostgresServer server) {
    String name =
        server.query(
            "SELECT max(collname) FROM pg_collation WHERE collname IN ('en-x-icu', 'en_US.utf8')");
    assumeThat(name).as("a server with ICU or the locale en_US").isNotNull();
    assertThat(server.query("SELECT 'a' < 'B' COLLATE " + Names.quote(name))).isEqualTo("t");
    return name;
  }

  /**
   * Skips the test on a server, such as 15.20, on which a schema's rename or a row type's change
   * waits for an open transaction that has begun to use it.
   */
  static void assumeDdlMayOverlapWithNewDependants(PostgresServer server) {
    try (Client client = new Client(server.connect())) {
      client.execute("BEGIN", "CREATE SCHEMA probe", "ALTER SCHEMA probe RENAME TO probed");
      String locks =
          "SELECT count(*) FROM pg_locks WHERE classid = 'pg_namespace'::regclass"
              + " AND mode = 'AccessExclusiveLock' AND pid = pg_backend_pid()";
      assumeThat(client.query(locks)).as("the locks of a schema's rename").isEqualTo("0");
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  void forgetLog() {
    log = null;
  }

  /** Forgets every connection, as after a restart of either side. */
  void disconnect() {
    while (!open.isEmpty()) {
      try {
        open.removeLast().close();
      } catch (Exception e) {
        throw new IllegalStateException(e);
      }
    }
    client = null;
    session = null;
    log = null;
  }

  /** Gives a table in {@code public} full replica identity, and follows it from here on. */
  Shape capture(String table) {
    execute("ALTER TABLE public." + Names.quote(table) + " REPLICA IDENTITY FULL");
    Description description = describe(table);
    assertThat(description).isInstanceOf(Description.Usable.class);
    Shape shape = ((Description.Usable) description).shape();
    if (!listed.isEmpty()) {
      log();
      route(session());
    }
    events();
    return shape;
  }

  /** What a coordinator does for the tables before it starts them. A tail must be open. */
  void route(Session on) {
    List<Session.Listing> tables = on.list();
    tables.forEach(table -> gates.routes.put(table.relation(), Set.of(table.name())));
    on.editGates(tables.stream().map(table -> Occasion.Edit.plain(table.relation())).toList());
  }

  Description describe(String table) {
    return session().capture(List.of(new TableName("public", table))).getFirst();
  }

  List<LogRecorder.Event> events() {
    return log().events(session());
  }

  Map<Slice, Long> read(Shape shape) {
    try (Snapshot snapshot = session().snapshot(shape)) {
      return LogRecorder.count(images -> snapshot.read(List.of(), Range.ALL, images));
    }
  }

  /** The table's rows according to the log alone, since the last look at it. */
  Map<Slice, Long> replay(Shape shape) {
    Map<Slice, Long> rows = new HashMap<>();
    LogRecorder.apply(rows, shape.relation(), events());
    return rows;
  }

  void execute(String... statements) {
    shared().execute(statements);
  }

  String query(String sql) {
    return shared().query(sql);
  }

  void await(String condition) {
    await(() -> "t".equals(query("SELECT " + condition)));
  }

  /** Returns how long the standby took to replay what has been committed. */
  Duration awaitReplay(PostgresServer standby) {
    long startNanos = System.nanoTime();
    String written = query("SELECT pg_logical_emit_message(true, 'test', '')");
    await(() -> "t".equals(standby.query("SELECT pg_last_wal_replay_lsn() >= '" + written + "'")));
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  List<Altered> alterations(Shape shape) {
    return events().stream()
        .filter(event -> event instanceof Altered altered && altered.relation() == shape.relation())
        .map(Altered.class::cast)
        .toList();
  }

  static void await(BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + Duration.ofMinutes(1).toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - deadlineNanos).as("the condition is overdue").isNegative();
      java.util.concurrent.locks.LockSupport.parkNanos(5_000_000);
    }
  }

  /** Another connection of the application. */
  Client client() {
    try {
      return closeLater(new Client(server.connect(name)));
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  synchronized <T extends AutoCloseable> T closeLater(T resource) {
    open.add(resource);
    return resource;
  }

  @Override
  public void close() {
    disconnect();
    source().admin().destroy(true);
  }

  private Client shared() {
    if (client == null) {
      client = client();
    }
    return client;
  }

  record Client(Connection connection) implements AutoCloseable {
    Client execute(String... statements) {
      for (String sql : statements) {
        query(sql);
      }
      return this;
    }

    /** The first value of the result, if there is one. */
    String query(String sql) {
      try (Statement statement = connection.createStatement()) {
        statement.setEscapeProcessing(false);
        ResultSet rows = statement.execute(sql) ? statement.getResultSet() : null;
        assertThat((Throwable) statement.getWarnings())
            .satisfiesAnyOf(
                warning -> assertThat(warning).isNull(),
                warning -> assertThat(warning).hasMessageNotContaining("Tidemark"));
        return rows != null && rows.next() ? rows.getString(1) : null;
      } catch (SQLException e) {
        throw new IllegalStateException(e.getMessage(), e);
      }
    }

    @Override
    public void close() {
      try {
        connection.close();
      } catch (SQLException e) {
        throw new IllegalStateException(e);
      }
    }
  }
}
