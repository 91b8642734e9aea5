package dev.tidemark.acceptance.history;

import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.function.UnaryOperator;

/** The tables as the writers' statements must have left them. */
public final class Model {
  private final Map<Table, Bag<Row>> tables = new EnumMap<>(Table.class);

  public Bag<Row> rows(Table table) {
    return tables.computeIfAbsent(table, _ -> new Bag<>());
  }

  public void apply(Step step) {
    Bag<Row> rows = rows(step.table());
    switch (step) {
      case Step.Change change -> {
        rows.add(change.before(), -change.count());
        rows.add(change.after(), change.count());
      }
      case Step.Truncate _ -> rewrite(rows, _ -> null);
      case Step.Swap swap -> {
        rewrite(rows, _ -> null);
        swap.rows().forEach(row -> rows.add(row, 1));
      }
      case Step.Rewrite all -> rewrite(rows, row -> row.with("note", all.note()));
      case Step.AddColumn added -> rewrite(rows, row -> row.with(added.name(), added.fill()));
    }
  }

  private static void rewrite(Bag<Row> rows, UnaryOperator<Row> change) {
    Map<Row, Long> old = new HashMap<>(rows.counts());
    rows.counts().clear();
    old.forEach((row, count) -> rows.add(change.apply(row), count));
  }
}
