package dev.tidemark.simulator;

import dev.tidemark.model.table.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The {@code debezium} sinks that an operator has emptied. The command that confirms it chooses a
 * base for seq, and a sink has lost just the rows of the records below that.
 */
final class EmptiedSinks {
  /** The table and the topic are null if it was every sink. */
  private record Emptying(TableName table, String topic, long base) {}

  /** Whether a record has a Kafka key. */
  Predicate<Oracle.Sent> isKeyed;

  private final List<Emptying> all = new ArrayList<>();

  void add(TableName table, String topic, long base) {
    all.add(new Emptying(table, topic, base));
  }

  void addAll(long base) {
    add(null, null, base);
  }

  /** Whether the row that this record brought is gone once its lane has passed {@code seq}. */
  boolean hasTaken(Oracle.Sent sent, long seq) {
    return all.stream()
        .filter(one -> sent.row().seq() <= one.base() && one.base() <= seq)
        .anyMatch(one ->
            one.table() == null
                || (one.table().equals(sent.id().table())
                    && one.topic().equals(sent.placement().topic())));
  }
}
