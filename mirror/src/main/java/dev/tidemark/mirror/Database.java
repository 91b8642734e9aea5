package dev.tidemark.mirror;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyManager;

/**
 * One connection to the target. Any call may throw {@link MirrorException}.
 *
 * <p>It is always within a transaction, as each commit begins the next. A pooler therefore leaves
 * it one session of the server, with its settings and its advisory lock, and lends that to nobody
 * else.
 */
final class Database implements AutoCloseable {
  private static final int OLDEST_VERSION = 14;
  private static final String LOGIN_SECONDS = "30";

  /** Values are text that was made under these, whatever the target's own settings are. */
  static final String VALUE_SETTINGS =
      "SET DateStyle = ISO SET TimeZone = 'UTC' SET IntervalStyle = postgres SET lc_monetary = 'C'"
          + " SET bytea_output = hex SET extra_float_digits = 3";

  /** A table's statistics may be absent or stale, and each search has an index made for it. */
  private static final String SESSION_SETTINGS =
      """
      SET search_path = pg_catalog; SET array_nulls = on; SET xmloption = content;
      SET row_security = off; SET statement_timeout = 0; SET work_mem = '64MB'; SET jit = off;
      SET enable_seqscan = off; SET enable_bitmapscan = off; SET plan_cache_mode = force_generic_plan;
      SET tcp_keepalives_idle = 10; SET tcp_keepalives_interval = 5; SET tcp_keepalives_count = 3;
      SET quote_all_identifiers = off;
      SELECT set_config(name, '0', false) FROM pg_settings WHERE name = 'transaction_timeout'
      """;

  interface RowReader<T> {
    T read(ResultSet row) throws SQLException;
  }

  interface Call<T> {
    T call() throws SQLException;
  }

  private record OpenCopy(String table, CopyIn in) {}

  private final Connection connection;
  private @Nullable OpenCopy openCopy;

  Database(Target target) {
    Properties properties = new Properties();
    properties.setProperty("ApplicationName", "tidemark mirror");
    properties.setProperty("tcpKeepAlive", "true");
    properties.setProperty("targetServerType", "primary");
    properties.setProperty("socketTimeout", LOGIN_SECONDS);
    properties.putAll(target.login());
    connection = unchecked(() -> DriverManager.getConnection(target.jdbcUrl(), properties));
    try {
      if (unchecked(() -> connection.getMetaData().getDatabaseMajorVersion()) < OLDEST_VERSION) {
        throw new MirrorException("the target must be PostgreSQL " + OLDEST_VERSION + " or later");
      }
      unchecked(() -> {
        connection.setAutoCommit(false);
        // An index may take hours to build. The socket's keepalive finds a target that has gone.
        connection.setNetworkTimeout(Runnable::run, 0);
        return true;
      });
      run("SET TRANSACTION ISOLATION LEVEL READ COMMITTED");
      run(VALUE_SETTINGS.replace(" SET", "; SET") + "; " + SESSION_SETTINGS);
      commit();
    } catch (MirrorException e) {
      close();
      throw e;
    }
  }

  /** Returns how many rows it changed. */
  long run(String sql, @Nullable Object... values) {
    return unchecked(() -> {
      try (PreparedStatement statement = prepare(sql, values)) {
        statement.execute();
        return statement.getLargeUpdateCount();
      }
    });
  }

  <T> List<T> list(RowReader<T> reader, String sql, @Nullable Object... values) {
    return unchecked(() -> {
      List<T> found = new ArrayList<>();
      try (PreparedStatement statement = prepare(sql, values);
          ResultSet rows = statement.executeQuery()) {
        while (rows.next()) {
          found.add(reader.read(rows));
        }
      }
      return found;
    });
  }

  List<String> texts(String sql, @Nullable Object... values) {
    return list(row -> row.getString(1), sql, values);
  }

  long number(String sql, @Nullable Object... values) {
    return list(row -> row.getLong(1), sql, values).getFirst();
  }

  boolean holds(String condition, @Nullable Object... values) {
    return list(row -> row.getBoolean(1), "SELECT " + condition, values).getFirst();
  }

  /** Undoes the work if it fails, and returns why, unless the connection has ended. */
  Optional<MirrorException> attempt(Runnable work) {
    run("SAVEPOINT attempt");
    try {
      work.run();
      run("RELEASE attempt");
      return Optional.empty();
    } catch (MirrorException e) {
      if (e.endsTheConnection()) {
        throw e;
      }
      run("ROLLBACK TO attempt; RELEASE attempt");
      return Optional.of(e);
    }
  }

  CopyManager copying() {
    endCopy();
    return unchecked(() -> connection.unwrap(PGConnection.class).getCopyAPI());
  }

  /**
   * A {@code COPY} that stays open until the next statement, so that the target stores rows while
   * more are made ready. If it has refused one, that statement throws, and does not run.
   *
   * @param table SQL, which may have a list of columns
   */
  CopyIn copyInto(String table) {
    if (openCopy == null || !openCopy.table.equals(table)) {
      openCopy =
          new OpenCopy(table, unchecked(() -> copying().copyIn("COPY " + table + " FROM STDIN")));
    }
    return openCopy.in;
  }

  private void endCopy() {
    OpenCopy ending = openCopy;
    openCopy = null;
    if (ending != null) {
      unchecked(ending.in::endCopy);
    }
  }

  void commit() {
    run("COMMIT AND CHAIN");
  }

  /** What has not been committed is lost. */
  @Override
  public void close() {
    unchecked(() -> {
      connection.close();
      return true;
    });
  }

  static <T> T unchecked(Call<T> call) {
    try {
      return call.call();
    } catch (SQLException e) {
      throw new MirrorException(e);
    }
  }

  private PreparedStatement prepare(String sql, @Nullable Object... values) throws SQLException {
    endCopy();
    PreparedStatement statement = connection.prepareStatement(sql);
    for (int index = 0; index < values.length; index++) {
      statement.setObject(index + 1, values[index]);
    }
    return statement;
  }
}
