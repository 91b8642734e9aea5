package dev.tidemark.checker.rules;

import static java.util.Objects.requireNonNull;

import dev.tidemark.checker.evidence.Alter;
import dev.tidemark.checker.evidence.Received;
import dev.tidemark.checker.evidence.RowIdentity;
import dev.tidemark.checker.evidence.Schema;
import dev.tidemark.checker.evidence.Spool;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Spells a lane's alterations out, as one step for each row that it then holds. So the rules that
 * add up rows need know nothing of columns.
 */
final class AlteredRows {
  private final Map<Long, Map<Long, Long>> cellsByRow = new HashMap<>();
  private final Map<Long, Long> counts = new HashMap<>();
  private final Spool.Tape out;

  /** {@code cells} has each image as the number of its cells, and then their columns and values. */
  AlteredRows(Spool.Reader cells, Spool.Tape out) {
    this.out = out;
    while (cells.hasNext()) {
      Map<Long, Long> row = new HashMap<>();
      for (long left = cells.next(); left > 0; left--) {
        row.put(cells.next(), cells.next());
      }
      learn(row);
    }
  }

  /** Copies the records, with the steps of each alteration before the first record after it. */
  void spellOut(Spool.Reader records, List<Schema> schemas) {
    Deque<Schema> due =
        new ArrayDeque<>(schemas.stream().filter(one -> one.alter() != null).toList());
    for (Received next = Received.next(records); next != null; next = Received.next(records)) {
      while (!due.isEmpty() && due.element().seq() <= next.seq()) {
        alter(due.remove());
      }
      write(next);
    }
    due.forEach(this::alter);
  }

  private void alter(Schema schema) {
    Alter alter = requireNonNull(schema.alter());
    Map.copyOf(counts)
        .forEach((row, count) -> {
          long altered = learn(alter.apply(requireNonNull(cellsByRow.get(row))));
          write(Received.step(schema.seq() - 1, schema.pos(), count, row, altered));
        });
  }

  private void write(Received record) {
    if (record.truncates()) {
      counts.clear();
    }
    add(record.before(), -record.count());
    add(record.after(), record.count());
    record.writeTo(out);
  }

  private void add(long row, long count) {
    if (row != RowIdentity.NONE) {
      counts.merge(row, count, (held, more) -> held + more == 0 ? null : held + more);
    }
  }

  private long learn(Map<Long, Long> cells) {
    long row =
        RowIdentity.row(
            cells.entrySet().stream()
                .mapToLong(cell -> RowIdentity.mix(cell.getKey(), cell.getValue()))
                .sum());
    cellsByRow.putIfAbsent(row, cells);
    return row;
  }
}
