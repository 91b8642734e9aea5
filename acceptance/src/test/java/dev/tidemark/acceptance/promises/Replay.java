package dev.tidemark.acceptance.promises;

import dev.tidemark.acceptance.history.Event;
import dev.tidemark.acceptance.history.Row;
import dev.tidemark.acceptance.history.Sent;
import dev.tidemark.acceptance.history.Step;
import dev.tidemark.acceptance.history.Table;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** A source table and its output, moved through the log side by side. */
final class Replay {
  final Bag<Row> source = new Bag<>();
  final Bag<Row> output = new Bag<>();

  /** The rows whose counts differed at the last {@link #settle}. */
  final Set<Row> differing = new HashSet<>();

  final Set<Row> written = new HashSet<>();
  final Set<Row> emitted = new HashSet<>();

  private final Table table;
  private final Predicate<Row> belongs;

  Replay(Table table, Predicate<Row> belongs) {
    this.table = table;
    this.belongs = belongs;
  }

  void write(Sent transaction) {
    for (Step step : transaction.steps()) {
      if (step.table() == table) {
        switch (step) {
          case Step.Change change -> {
            write(table.published(change.before()), -change.count());
            write(table.published(change.after()), change.count());
          }
          case Step.Truncate _ -> rewrite(_ -> null);
          case Step.Swap swap -> {
            rewrite(_ -> null);
            swap.rows().forEach(row -> write(row, 1));
          }
          case Step.Rewrite all -> rewrite(row -> row.with("note", all.note()));
          case Step.AddColumn added -> rewrite(row -> row.with(added.name(), added.fill()));
        }
      }
    }
  }

  private void write(Row row, long count) {
    if (row != null && belongs.test(row)) {
      source.add(row, count);
      written.add(row);
    }
  }

  private void rewrite(UnaryOperator<Row> change) {
    for (Row row : List.copyOf(source.items())) {
      long count = source.count(row);
      write(row, -count);
      write(change.apply(row), count);
    }
  }

  /** The one rule for consumers. Returns false if it takes away more than there is. */
  boolean emit(Event event) {
    if (event.is("truncate")) {
      emitted.addAll(output.items());
      output.items().clear();
    }
    output.add(event.before(), -event.count());
    boolean possible = output.count(event.before()) >= 0;
    output.add(event.after(), event.count());
    Stream.of(event.before(), event.after()).filter(Objects::nonNull).forEach(emitted::add);
    return possible;
  }

  /** Ends a position. */
  void settle() {
    for (Set<Row> touched : List.of(written, emitted)) {
      for (Iterator<Row> rows = touched.iterator(); rows.hasNext(); ) {
        Row row = rows.next();
        if (source.count(row) == output.count(row)) {
          differing.remove(row);
        } else {
          differing.add(row);
        }
        rows.remove();
      }
    }
  }

  String describe(Row row) {
    return "%s: source has %d, output %d".formatted(row, source.count(row), output.count(row));
  }
}
