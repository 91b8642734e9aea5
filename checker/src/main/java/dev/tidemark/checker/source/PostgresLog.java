package dev.tidemark.checker.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.checker.evidence.Columns;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.postgresql.PGConnection;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;
import org.postgresql.replication.ReplicationSlotInfo;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * PostgreSQL's log through a slot of the checker's own. It uses {@code test_decoding}, which needs
 * no publication, so it sees what Tidemark's publication might leave out.
 */
public final class PostgresLog implements SourceLog {
  private static final Logger LOG = LoggerFactory.getLogger(PostgresLog.class);
  private static final String TABLES =
      """
      SELECT n.nspname, c.relname, c.oid::regclass::text,
             ARRAY(SELECT a.attname::text FROM pg_index i JOIN pg_attribute a
                     ON a.attrelid = c.oid AND a.attnum = ANY (i.indkey[0:i.indnkeyatts - 1])
                   WHERE i.indrelid = c.oid AND i.indisprimary AND i.indimmediate),
             ARRAY(SELECT ARRAY[attname::text, format_type(atttypid, atttypmod)] FROM pg_attribute
                   WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum),
             c.relpages
      FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
      WHERE c.relkind = 'r' AND c.relpersistence = 'p'
        AND n.nspname NOT IN ('pg_catalog', 'information_schema')
      """;

  private final URI url;
  private final Scope scope;
  private final String slot = "checker_" + UUID.randomUUID().toString().replace("-", "");
  private final ReplicationSlotInfo created;
  private volatile Connection replication;
  private volatile boolean closed;

  private record Listed(Scope.Captured table, String quotedName, Columns columns, long pages) {}

  public PostgresLog(String url, Scope scope) throws IOException {
    this.url = URI.create(url);
    this.scope = scope;
    try {
      replication = connect(true);
      created =
          replication
              .unwrap(PGConnection.class)
              .getReplicationAPI()
              .createReplicationSlot()
              .logical()
              .withSlotName(slot)
              .withOutputPlugin("test_decoding")
              .make();
    } catch (SQLException e) {
      throw new IOException("the checker cannot create its slot: " + e.getMessage(), e);
    }
  }

  @Override
  public long start() {
    return created.getConsistentPoint().asLong();
  }

  @Override
  public void baseline(Writes rows) {
    try (Connection _ = replication;
        Connection connection = joinSnapshot();
        Statement statement = connection.createStatement()) {
      PostgresBaseline baseline = new PostgresBaseline(rows);
      for (Listed listed : list(statement)) {
        baseline.add(listed.table(), listed.quotedName(), listed.pages());
      }
      baseline.read(this::joinSnapshot);
    } catch (SQLException e) {
      throw new IllegalStateException("the checker cannot read its baseline", e);
    }
  }

  private Connection joinSnapshot() throws SQLException {
    Connection connection = connect(false);
    try (Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
      statement.execute("SET TRANSACTION SNAPSHOT '" + created.getSnapshotName() + "'");
      return connection;
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
  }

  @Override
  public void follow(long after, Sink sink) throws IOException {
    try (Connection connection = connect(true)) {
      replication = connection;
      PGReplicationStream stream =
          connection
              .unwrap(PGConnection.class)
              .getReplicationAPI()
              .replicationStream()
              .logical()
              .withSlotName(slot)
              .withStartPosition(LogSequenceNumber.valueOf(after))
              .withSlotOption("include-timestamp", true)
              .withStatusInterval(200, TimeUnit.MILLISECONDS)
              .start();
      while (!closed) {
        ByteBuffer data = stream.read();
        if (data == null) {
          throw new IOException("the source ended the stream");
        }
        LogSequenceNumber pos = stream.getLastReceiveLSN();
        if (DecodedLine.deliver(UTF_8.decode(data).toString(), pos.asLong(), scope, sink)) {
          stream.setFlushedLSN(pos);
        }
      }
    } catch (SQLException e) {
      if ("55000".equals(e.getSQLState())) {
        throw new IllegalStateException("the source discarded log that the checker needs", e);
      }
      throw new IOException(e);
    }
  }

  @Override
  public long touch() throws IOException {
    try (Connection connection = connect(false);
        Statement statement = connection.createStatement();
        ResultSet result =
            statement.executeQuery("SELECT pg_logical_emit_message(true, 'checker', '')")) {
      result.next();
      return LogSequenceNumber.valueOf(result.getString(1)).asLong();
    } catch (SQLException e) {
      throw new IOException(e);
    }
  }

  @Override
  public Map<String, Columns> tables() throws IOException {
    try (Connection connection = connect(false);
        Statement statement = connection.createStatement()) {
      Map<String, Columns> columns = new TreeMap<>();
      for (Listed listed : list(statement)) {
        columns.put(listed.table().name(), listed.columns());
      }
      return columns;
    } catch (SQLException e) {
      throw new IOException(e);
    }
  }

  private List<Listed> list(Statement statement) throws SQLException {
    List<Listed> tables = new ArrayList<>();
    try (ResultSet result = statement.executeQuery(TABLES)) {
      while (result.next()) {
        Scope.Captured table = scope.table(result.getString(1), result.getString(2));
        if (table != null) {
          List<String> key = List.of((String[]) result.getArray(4).getArray());
          Map<String, String> types = new LinkedHashMap<>();
          for (Object column : (Object[]) result.getArray(5).getArray()) {
            String[] nameAndType = (String[]) column;
            types.put(nameAndType[0], nameAndType[1]);
          }
          tables.add(
              new Listed(table, result.getString(3), table.columns(key, types), result.getLong(6)));
        }
      }
    }
    return tables;
  }

  private Connection connect(boolean forReplication) throws SQLException {
    Properties properties = new Properties();
    if (url.getUserInfo() != null) {
      String[] credentials = url.getUserInfo().split(":", 2);
      properties.setProperty("user", credentials[0]);
      properties.setProperty("password", credentials.length > 1 ? credentials[1] : "");
    }
    properties.setProperty("ApplicationName", "checker");
    properties.setProperty("binaryTransfer", "false");
    if (forReplication) {
      properties.setProperty("replication", "database");
      properties.setProperty("assumeMinServerVersion", "14");
      properties.setProperty("preferQueryMode", "simple");
    }
    String address = url.getRawAuthority().substring(url.getRawAuthority().lastIndexOf('@') + 1);
    String query = url.getRawQuery() == null ? "" : "?" + url.getRawQuery();
    Connection connection =
        DriverManager.getConnection(
            "jdbc:postgresql://" + address + url.getRawPath() + query, properties);
    try (Statement statement = connection.createStatement()) {
      statement.execute(
          "SET TimeZone = 'UTC'; SET IntervalStyle = 'postgres'; SET extra_float_digits = 3;"
              + " SET bytea_output = 'hex'; SET synchronous_commit = 'local'");
    }
    return connection;
  }

  /** Drops the slot, which would otherwise hold the source's log for good. */
  @Override
  public void close() {
    closed = true;
    try {
      replication.abort(Runnable::run);
      try (Connection connection = connect(false);
          Statement statement = connection.createStatement()) {
        String ours = " FROM pg_replication_slots WHERE slot_name = '" + slot + "'";
        statement.execute("SELECT pg_terminate_backend(active_pid, 5000)" + ours);
        statement.execute("SELECT pg_drop_replication_slot(slot_name)" + ours);
      }
    } catch (SQLException e) {
      LOG.warn("Could not drop the checker's slot {}: {}", slot, e.getMessage());
    }
  }
}
