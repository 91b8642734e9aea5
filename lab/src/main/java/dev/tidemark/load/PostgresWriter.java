package dev.tidemark.load;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.Image;
import dev.tidemark.source.postgres.connection.PostgresUrl;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/**
 * The load's connection to PostgreSQL. A transaction is one simple query of {@code EXECUTE}s, which
 * costs one round trip and no planning however many tables it touches.
 */
final class PostgresWriter implements Client {
  private static final int COPY_BYTES = 64 << 10;

  // Tables start tiny and grow, so a plan made now must not be one that scans.
  private static final String SETTINGS =
      "SET standard_conforming_strings = on; SET TimeZone = 'UTC'; SET jit = off;"
          + " SET plan_cache_mode = force_generic_plan; SET enable_seqscan = off;"
          + " SET enable_bitmapscan = off";

  private final Connection connection;
  private final Statement statement;
  private final Map<Form, String> prepared = new HashMap<>();
  private final StringBuilder sql = new StringBuilder();

  /** What writes have in common if one statement serves them. Columns that play no part are -1. */
  private record Form(String table, int column, int setColumn) {}

  @FunctionalInterface
  private interface Work {
    void run() throws SQLException;
  }

  PostgresWriter(PostgresUrl url) {
    Properties properties = url.properties();
    properties.setProperty("preferQueryMode", "simple");
    properties.setProperty("ApplicationName", "tidewater-load");
    properties.setProperty("logServerErrorDetail", "false");
    properties.setProperty("targetServerType", "primary");
    try {
      connection = DriverManager.getConnection(url.jdbcUrl(), properties);
      statement = connection.createStatement();
      statement.setEscapeProcessing(false);
      statement.execute(SETTINGS);
    } catch (SQLException failure) {
      throw new LoadException(
          "cannot connect to " + url.address() + ": " + failure.getMessage(), failure);
    }
  }

  @Override
  public Set<String> tables() {
    Set<String> names = new HashSet<>();
    attempt(
        "list the tables",
        () -> {
          try (ResultSet rows =
              statement.executeQuery(
                  "SELECT tablename FROM pg_tables WHERE schemaname = 'public'")) {
            while (rows.next()) {
              names.add(rows.getString(1));
            }
          }
        });
    return names;
  }

  @Override
  public void requireOwn(List<Table> tables) {
    Map<String, String> columns = new HashMap<>();
    attempt(
        "list the columns",
        () -> {
          try (ResultSet rows = statement.executeQuery(PostgresSql.COLUMNS)) {
            while (rows.next()) {
              columns.put(rows.getString(1), rows.getString(2));
            }
          }
        });
    for (Table table : tables) {
      String own =
          table.shape().fields().stream().map(Field::name).collect(Collectors.joining(" "));
      if (!columns.getOrDefault(table.name(), own).equals(own)) {
        throw new LoadException(
            "the load did not make "
                + table.tableName()
                + ", and would change and delete its rows; give the load a database of its own",
            null);
      }
    }
  }

  @Override
  public void create(List<Table> tables) {
    String script = tables.stream().map(PostgresSql::create).collect(Collectors.joining());
    attempt("create tables", () -> statement.execute(script));
  }

  @Override
  public void fill(Table table, long from, long to, LongFunction<Slice> rows) {
    attempt(
        "fill " + table.name(),
        () -> {
          CopyIn copy =
              connection
                  .unwrap(PGConnection.class)
                  .getCopyAPI()
                  .copyIn("COPY " + PostgresSql.name(table) + " FROM STDIN");
          ByteWriter lines = new ByteWriter(1024);
          for (long number = from; number < to; number++) {
            PostgresSql.copyLine(rows.apply(number), table.shape().fields().size(), lines);
            if (lines.length() >= COPY_BYTES || number == to - 1) {
              copy.writeToCopy(lines.array(), 0, lines.length());
              lines.setLength(0);
            }
          }
          copy.endCopy();
        });
  }

  @Override
  public void finish(Table table) {
    attempt(
        "index " + table.name(),
        () -> {
          statement.execute(PostgresSql.index(table));
          statement.execute("VACUUM (FREEZE, ANALYZE) " + PostgresSql.name(table));
        });
  }

  @Override
  public void checkpoint() {
    attempt("make a checkpoint", () -> statement.execute("CHECKPOINT"));
  }

  @Override
  public String lastCheckpoint() {
    try (ResultSet row =
        statement.executeQuery("SELECT checkpoint_lsn FROM pg_control_checkpoint()")) {
      row.next();
      return row.getString(1);
    } catch (SQLException failure) {
      throw new LoadException("cannot find the last checkpoint: " + failure.getMessage(), failure);
    }
  }

  @Override
  public void rename(List<Table> from, List<Table> to) {
    String script =
        IntStream.range(0, from.size())
            .mapToObj(index -> PostgresSql.rename(from.get(index), to.get(index)))
            .collect(Collectors.joining());
    attempt("rename tables", () -> statement.execute(script));
  }

  @Override
  public void drop(Table table) {
    attempt(
        "drop " + table.name(),
        () -> statement.execute("DROP TABLE IF EXISTS " + PostgresSql.name(table)));
  }

  @Override
  public Outcome commit(List<Write> writes) {
    try {
      sql.setLength(0);
      for (Write write : writes) {
        sql.append("EXECUTE ").append(prepare(write)).append('(');
        PostgresSql.arguments(write, sql);
        sql.append(");");
      }
      long rows = 0;
      boolean last = statement.execute(sql.append("SELECT pg_current_xact_id()").toString());
      for (; !last; last = statement.getMoreResults()) {
        rows += statement.getUpdateCount();
      }
      try (ResultSet txid = statement.getResultSet()) {
        txid.next();
        return new Outcome.Acknowledged(txid.getLong(1), rows);
      }
    } catch (SQLException failure) {
      // Bad data, a constraint, a conflict or a missing table. Anything else may follow the commit.
      String state = Objects.requireNonNullElse(failure.getSQLState(), "");
      String reason = String.valueOf(failure.getMessage());
      return state.matches("(22|23|40|42|55)...")
          ? new Outcome.Failed(reason)
          : new Outcome.Unknown(reason);
    }
  }

  @Override
  public void scan(Table table, Consumer<Slice> images) {
    attempt(
        "read " + table.name(),
        () -> {
          try (ResultSet rows = statement.executeQuery("TABLE " + PostgresSql.name(table))) {
            int columns = rows.getMetaData().getColumnCount();
            while (rows.next()) {
              List<@Nullable String> values = new ArrayList<>();
              for (int column = 1; column <= columns; column++) {
                values.add(rows.getString(column));
              }
              images.accept(Image.of(values));
            }
          }
        });
  }

  @Override
  public void close() {
    attempt("close a connection", connection::close);
  }

  private String prepare(Write write) throws SQLException {
    Form form =
        switch (write) {
          case Write.Insert _ -> new Form(write.table().name(), -1, -1);
          case Write.Update update ->
              new Form(write.table().name(), update.column(), update.setColumn());
          case Write.Delete delete -> new Form(write.table().name(), delete.column(), -1);
        };
    String name = prepared.get(form);
    if (name == null) {
      name = "w" + prepared.size();
      statement.execute("PREPARE " + name + " AS " + PostgresSql.template(write));
      prepared.put(form, name);
    }
    return name;
  }

  private static void attempt(String what, Work work) {
    try {
      work.run();
    } catch (SQLException failure) {
      throw new LoadException("cannot " + what + ": " + failure.getMessage(), failure);
    }
  }
}
