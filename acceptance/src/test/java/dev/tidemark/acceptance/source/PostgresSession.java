package dev.tidemark.acceptance.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.acceptance.history.Step;
import dev.tidemark.acceptance.history.Table;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Turns steps into SQL, and checks that each touches as many rows as the writer expects. */
final class PostgresSession implements Database.Session {
  private final Connection connection;

  PostgresSession(Connection connection) throws SQLException {
    this.connection = connection;
    try (Statement statement = connection.createStatement()) {
      statement.execute("SET lock_timeout = '20s'");
    }
    connection.setAutoCommit(false);
  }

  @Override
  public void run(long receipt, List<Step> steps, boolean commit) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      for (Step step : steps) {
        statement.addBatch(sql(step));
      }
      statement.addBatch("INSERT INTO witness.receipts VALUES (" + receipt + ")");
      int[] counts = statement.executeBatch();
      for (int i = 0; i < steps.size(); i++) {
        if (steps.get(i) instanceof Step.Change change) {
          assertThat(counts[i]).as("rows of %s", change).isEqualTo(change.count());
        }
      }
    }
    if (commit) {
      connection.commit();
    } else {
      connection.rollback();
    }
  }

  private static String sql(Step step) {
    return switch (step) {
      case Step.Truncate(Table table) -> "TRUNCATE " + table;
      case Step.AddColumn(Table table, String name, String fill) ->
          "ALTER TABLE "
              + table
              + " ADD "
              + name
              + " text"
              + (fill == null ? "" : " DEFAULT " + literal(fill));
      case Step.Rewrite rewrite -> sql(rewrite);
      case Step.Swap swap when swap.leads() ->
          """
          DO $$ BEGIN
            ALTER TABLE %1$s RENAME TO swapping;
            ALTER TABLE %2$s RENAME TO %1$s;
            ALTER TABLE swapping RENAME TO %2$s;
          END $$
          """
              .formatted(swap.table().simpleName(), swap.other().simpleName());
      case Step.Swap _ -> "DO $$ BEGIN END $$";
      case Step.Change change when change.before() == null ->
          "INSERT INTO %s (%s) SELECT %s FROM generate_series(1, %d)"
              .formatted(
                  change.table(),
                  String.join(", ", columns(change)),
                  values(change),
                  change.count());
      case Step.Change change when change.after() == null ->
          "DELETE FROM " + change.table() + where(change);
      case Step.Change change ->
          "UPDATE %s SET (%s) = (%s)%s"
              .formatted(
                  change.table(),
                  String.join(", ", columns(change)),
                  values(change),
                  where(change));
    };
  }

  private static String sql(Step.Rewrite rewrite) {
    String alter =
        "ALTER TABLE %s ALTER note TYPE text USING %s;"
            .formatted(rewrite.table(), literal(rewrite.note()));
    String setTriggers =
        """
        FOR t IN SELECT evtname FROM pg_event_trigger LOOP
          EXECUTE 'ALTER EVENT TRIGGER ' || quote_ident(t) || ' %s';
        END LOOP;
        """;
    String body =
        switch (rewrite.triggers()) {
          case ON -> alter;
          case OFF_IN_SESSION -> "SET LOCAL event_triggers = off;" + alter;
          case DISABLED ->
              setTriggers.formatted("DISABLE") + alter + setTriggers.formatted("ENABLE ALWAYS");
        };
    return "DO $$ DECLARE t text; BEGIN " + body + " END $$";
  }

  /**
   * Every column that either image has, and the first ones. No row has NULL where there is a
   * default.
   */
  private static List<String> columns(Step.Change change) {
    Set<String> columns = new TreeSet<>(Table.COLUMNS);
    Stream.of(change.before(), change.after())
        .filter(Objects::nonNull)
        .forEach(row -> columns.addAll(row.cells().keySet()));
    return List.copyOf(columns);
  }

  private static String values(Step.Change change) {
    return change.after().values(columns(change)).stream()
        .map(PostgresSession::literal)
        .collect(Collectors.joining(", "));
  }

  private static String where(Step.Change change) {
    List<String> conditions = new ArrayList<>();
    for (String column : columns(change)) {
      String value = change.before().get(column);
      // As numbers, 1.0 and 1.00 are equal.
      String compared = column.equals("amount") ? "amount::text" : column;
      conditions.add(value == null ? column + " IS NULL" : compared + " = " + literal(value));
    }
    return " WHERE ctid = ANY (ARRAY(SELECT ctid FROM %s WHERE %s LIMIT %d))"
        .formatted(change.table(), String.join(" AND ", conditions), change.count());
  }

  private static String literal(String value) {
    return value == null ? "NULL" : "'" + value.replace("'", "''") + "'";
  }

  /** Unlike a read, an insert waits for a commit that is still under way. */
  @Override
  public boolean hasReceipt(long receipt) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      int inserted =
          statement.executeUpdate(
              "INSERT INTO witness.receipts VALUES (" + receipt + ") ON CONFLICT DO NOTHING");
      connection.rollback();
      return inserted == 0;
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
