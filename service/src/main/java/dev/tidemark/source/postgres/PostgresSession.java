package dev.tidemark.source.postgres;

import dev.tidemark.source.Description;
import dev.tidemark.source.Session;
import dev.tidemark.source.Snapshot;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.SourceOptions;
import dev.tidemark.source.Token;
import dev.tidemark.table.Shape;
import dev.tidemark.table.TableName;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One ordinary connection. Outside a snapshot, each statement is its own transaction. */
final class PostgresSession implements Session {
  /** Other users can choose any {@code application_name}, so the role must match too. */
  private static final String OURS =
      "usename = session_user AND datname = current_database() AND pid <> pg_backend_pid()";

  private final Database database;
  private final Installation installation;
  private final Names names;
  private final SourceOptions options;
  private final Publication publication;
  private final String identity;
  private @Nullable Copier copier;

  PostgresSession(Database database, Installation installation, SourceOptions options) {
    this.database = database;
    this.installation = installation;
    this.options = options;
    names = installation.names();
    publication = new Publication(database, installation, options);
    identity = database.identity();
  }

  @Override
  public String identity() {
    return identity;
  }

  /** The slot is left to the tail, because making one waits for open transactions. */
  @Override
  public void setUp() {
    new ServerChecks(database, names, options, installation.role()).enforce();
    installation.ensure(database);
  }

  /** Uses statistics only: asking for a table's real size would wait behind DDL. */
  @Override
  public List<Listing> list() {
    String sql =
        """
        SELECT n.nspname, c.relname, c.oid,
          c.relpages::bigint + coalesce((SELECT relpages FROM pg_class WHERE oid = c.reltoastrelid), 0),
          c.reltuples::bigint, pg_stat_get_live_tuples(c.oid),
          pg_stat_get_tuples_inserted(c.oid) + pg_stat_get_tuples_updated(c.oid)
            + pg_stat_get_tuples_deleted(c.oid)
        %s AND c.relkind = 'r'
        """
            .formatted(Inventory.TABLES);
    List<Listing> tables =
        database.query(
            sql,
            row -> {
              long measuredBytes = row.getLong(4) * 8192;
              long measuredRows = row.getLong(5);
              long rows = Math.max(0, Math.max(measuredRows, row.getLong(6)));
              long rowBytes = measuredRows > 0 ? measuredBytes / measuredRows : 100;
              TableName name = new TableName(row.getString(1), row.getString(2));
              long bytes = Math.max(measuredBytes, rows * rowBytes);
              return new Listing(name, row.getLong(3), bytes, rows, row.getLong(7));
            });
    tables.sort(Comparator.comparing(Listing::name));
    return tables;
  }

  @Override
  public List<Description> capture(List<TableName> tables) {
    return publication.capture(tables);
  }

  @Override
  public void release(List<TableName> tables) {
    publication.release(tables);
  }

  @Override
  public Token token() {
    return PostgresSnapshot.parseToken(database.text("SELECT pg_current_snapshot()::text"));
  }

  @Override
  public long mark(List<byte[]> marks) {
    if (marks.stream().anyMatch(mark -> mark.length > Messages.MAX_PAYLOAD_BYTES)) {
      throw new IllegalArgumentException("a mark is over " + Messages.MAX_PAYLOAD_BYTES + " bytes");
    }
    Object array = marks.toArray(byte[][]::new);
    return database.number(names.sql("SELECT @name@.mark(?)"), array);
  }

  @Override
  public Snapshot snapshot(Shape shape) {
    return PostgresSnapshot.begin(database, copier(), names, options, shape, "");
  }

  @Override
  public Optional<Snapshot> join(Shape shape, String shared) {
    String adopt = "SET TRANSACTION SNAPSHOT " + Names.literal(shared);
    try {
      return Optional.of(PostgresSnapshot.begin(database, copier(), names, options, shape, adopt));
    } catch (SourceException e) {
      // The ways in which the supported versions say that its transaction has ended.
      if (Set.of("22023", "42704", "55000").contains(Database.state(e))) {
        return Optional.empty();
      }
      throw e;
    }
  }

  @Override
  public OptionalLong headroomBytes() {
    return new Slot(database, names).headroomBytes();
  }

  /**
   * Ends the connection rather than cancel its statement: a backend that is writing to a frozen
   * reader ignores a cancel. Only an exclusive lock conflicts with a read.
   */
  @Override
  public int yieldToWriters() {
    String sql =
        """
        SELECT count(*) FILTER (WHERE NOT ours AND working),
          count(CASE WHEN ours AND blocking THEN pg_terminate_backend(pid) END)
        FROM (
          SELECT pid, starts_with(application_name, ?) AND %s AS ours,
            pid <> pg_backend_pid() AND coalesce(state = 'active', backend_xmin IS NOT NULL) AS working,
            pid IN (SELECT unnest(pg_blocking_pids(pid)) FROM pg_locks
                    WHERE NOT granted AND mode = 'AccessExclusiveLock' AND locktype = 'relation')
              AS blocking
          FROM pg_stat_activity
          WHERE usename IS NOT NULL AND coalesce(backend_type, 'client backend') = 'client backend'
        ) connections
        """
            .formatted(OURS);
    return (int) database.number(sql, names.applicationPrefix());
  }

  @Override
  public void disconnect(String owner) {
    database.find(
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = ? AND "
            + OURS,
        names.application(owner));
  }

  @Override
  public void close() {
    database.close();
  }

  private Copier copier() {
    if (copier == null) {
      copier = new Copier(database);
    }
    return copier;
  }
}
