package dev.tidemark.source.postgres.connection;

import static java.util.Objects.requireNonNull;

import dev.tidemark.source.SourceException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.postgresql.Driver;
import org.postgresql.PGConnection;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;

/** One connection with pinned settings. Every failure becomes a {@link SourceException}. */
public final class Database implements AutoCloseable {
  public static final int SILENCE_MILLIS = 120_000;

  private static final String TOO_MANY_CONNECTIONS = "53300";

  /**
   * The first group decides how values print. The rest keep the server's and the role's defaults
   * from hiding rows, running a constraint's code, cutting a read short, making each chunk a scan,
   * or making a mark wait for a standby, and have a backend give up its place soon after its client
   * has gone.
   */
  private static final String SETTINGS =
      """
      SET DateStyle = 'ISO, YMD'; SET TimeZone = 'UTC'; SET IntervalStyle = postgres;
      SET extra_float_digits = 3; SET bytea_output = hex; SET lc_monetary = 'C';
      SET search_path = pg_catalog, pg_temp; SET quote_all_identifiers = off;
      SET standard_conforming_strings = on; SET constraint_exclusion = off;
      SET row_security = off; SET synchronous_commit = local; SET statement_timeout = 0;
      SET lock_timeout = '5s'; SET idle_in_transaction_session_timeout = 0;
      SET idle_session_timeout = 0; SET default_transaction_isolation = 'read committed';
      SET default_transaction_read_only = off; SET jit = off; SET client_min_messages = error;
      SET enable_indexscan = on; SET enable_tidscan = on; SET enable_nestloop = on;
      SET max_parallel_workers_per_gather = 0; SET tcp_keepalives_idle = 30;
      SET tcp_keepalives_interval = 5; SET tcp_keepalives_count = 6;
      SELECT set_config('client_connection_check_interval', '50ms', false) WHERE version() ~ 'linux';
      SELECT set_config(name, '0', false) FROM pg_settings WHERE name = 'transaction_timeout'
      """;

  private final Connection connection;
  private final PostgresUrl url;
  private final String address;
  private @Nullable String identity;
  private volatile @Nullable Statement awaited;

  private Database(Connection connection, PostgresUrl url) {
    this.connection = connection;
    this.url = url;
    address = url.address();
  }

  /** Refuses a standby. */
  public static Database open(PostgresUrl url, String application, boolean replication) {
    Database database = connect(url, application, replication);
    return database.orClose(() -> {
      // A standby's snapshots leave out running transactions, so they are no tokens.
      if (database.isStandby()) {
        throw new SourceException(
            "PostgreSQL at " + url.address() + " is a standby; source.url must name the primary");
      }
      return database;
    });
  }

  /** To a primary or a standby. */
  public static Database openAny(PostgresUrl url, String application) {
    return connect(url, application, false);
  }

  private static Database connect(PostgresUrl url, String application, boolean replication) {
    Properties properties = url.properties();
    properties.putIfAbsent("connectTimeout", "5");
    properties.putIfAbsent("socketTimeout", "10");
    properties.putIfAbsent("socketFactory", BatchingSockets.class.getName());
    properties.setProperty("ApplicationName", application);
    properties.setProperty("assumeMinServerVersion", "14");
    properties.setProperty("tcpKeepAlive", "true");
    properties.setProperty("logServerErrorDetail", "false");
    // Wire reads the socket itself, which works under TLS but not under GSSAPI's wrapping.
    properties.setProperty("gssEncMode", "disable");
    properties.setProperty("preferQueryMode", replication ? "simple" : "extendedForPrepared");
    if (replication) {
      properties.setProperty("replication", "database");
    }
    Database database;
    try {
      Connection connection = requireNonNull(new Driver().connect(url.jdbcUrl(), properties));
      database = new Database(connection, url);
    } catch (SQLException e) {
      String message =
          "cannot connect to PostgreSQL at " + url.address() + ": " + LoginFailures.cause(e);
      throw TOO_MANY_CONNECTIONS.equals(e.getSQLState())
          ? SourceException.crowded(message, e)
          : new SourceException(message, e);
    }
    return database.orClose(() -> {
      if (database.number("SHOW server_version_num") < 140_000) {
        throw new SourceException(
            "PostgreSQL at " + url.address() + " is older than 14; upgrade it");
      }
      database.execute(SETTINGS);
      database.setSilenceMillis(SILENCE_MILLIS);
      return database;
    });
  }

  /** Builds something that takes this connection over, and closes it if that fails. */
  public <T> T orClose(Supplier<T> owner) {
    try {
      return owner.get();
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  /** The one server that this is connected to. */
  public PostgresUrl url() {
    return url;
  }

  public void execute(String sql) {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      awaited = statement;
      statement.execute(sql);
    } catch (SQLException e) {
      throw failure(e);
    } finally {
      awaited = null;
    }
  }

  public <T> List<T> query(String sql, RowReader<T> reader, Object... parameters) {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int index = 0; index < parameters.length; index++) {
        statement.setObject(index + 1, parameters[index]);
      }
      List<T> results = new ArrayList<>();
      awaited = statement;
      try (ResultSet rows = statement.executeQuery()) {
        awaited = null;
        while (rows.next()) {
          results.add(reader.read(rows));
        }
      }
      return results;
    } catch (SQLException e) {
      throw failure(e);
    } finally {
      awaited = null;
    }
  }

  /** The statement that is waiting for its answer, if one is. For any thread. */
  Optional<Statement> awaited() {
    return Optional.ofNullable(awaited);
  }

  /** For a query that gives one row. */
  public <T> T row(String sql, RowReader<T> reader, Object... parameters) {
    return query(sql, reader, parameters).getFirst();
  }

  /** The first value of each row. */
  public List<String> texts(String sql, Object... parameters) {
    return query(sql, row -> row.getString(1), parameters);
  }

  /** The first value of the first row; empty if there is no row or the value is NULL. */
  public Optional<String> find(String sql, Object... parameters) {
    return query(sql, row -> Optional.ofNullable(row.getString(1)), parameters).stream()
        .findFirst()
        .flatMap(value -> value);
  }

  public String text(String sql, Object... parameters) {
    return find(sql, parameters).orElseThrow();
  }

  public long number(String sql, Object... parameters) {
    return Long.parseLong(text(sql, parameters));
  }

  public boolean test(String sql, Object... parameters) {
    return query(sql, row -> row.getBoolean(1), parameters).contains(true);
  }

  /**
   * Closes the connection and throws if the server has said that it is in a transaction. PostgreSQL
   * only warns of a second BEGIN, and what followed would see the first one's snapshot.
   */
  public void requireIdle() {
    if (((BaseConnection) connection).getTransactionState() != TransactionState.IDLE) {
      close();
      throw new SourceException("a connection to " + address + " was still in a transaction");
    }
  }

  /** A pooler makes up the process id that it gives a client for cancelling its queries. */
  public boolean isPooled() {
    try {
      return connection.unwrap(PGConnection.class).getBackendPID()
          != number("SELECT pg_backend_pid()");
    } catch (SQLException e) {
      throw failure(e);
    }
  }

  public boolean isStandby() {
    return test("SELECT pg_catalog.pg_is_in_recovery()");
  }

  /** When the server was started, which tells one run of it from any other and from any copy. */
  public long startMicros() {
    return number("SELECT (extract(epoch FROM pg_postmaster_start_time()) * 1e6)::bigint");
  }

  /** Asked once, as it cannot change while the connection lasts. */
  public String identity() {
    if (identity == null) {
      identity =
          text(
              """
              SELECT 'postgresql:' || system_identifier || ':' || oid
              FROM pg_control_system(), pg_database WHERE datname = current_database()
              """);
    }
    return identity;
  }

  /** How long a call may hear nothing from the server; zero for ever. */
  public void setSilenceMillis(int millis) {
    try {
      connection.setNetworkTimeout(Runnable::run, millis);
    } catch (SQLException e) {
      throw failure(e);
    }
  }

  public void expireWhenIdle() {
    execute("SET idle_session_timeout = '2s'");
  }

  public Wire wire() {
    return new Wire(connection, this);
  }

  void cancel() {
    try {
      connection.unwrap(PGConnection.class).cancelQuery();
    } catch (SQLException e) {
      throw failure(e);
    }
  }

  @Override
  public void close() {
    try {
      connection.close();
    } catch (SQLException alreadyBroken) {
      // There is nothing left to release.
    }
  }

  SourceException failure(Exception cause) {
    return new SourceException("PostgreSQL at " + address + ": " + firstLine(cause), cause);
  }

  static String firstLine(Throwable cause) {
    return String.valueOf(cause.getMessage()).lines().findFirst().orElse("");
  }

  public interface RowReader<T> {
    T read(ResultSet row) throws SQLException;
  }
}
