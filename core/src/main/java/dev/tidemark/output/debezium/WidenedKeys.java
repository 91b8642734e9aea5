package dev.tidemark.output.debezium;

import dev.tidemark.bytes.Decimal;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.IntegerType;
import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.Shape;
import dev.tidemark.output.Cells;
import java.util.HashMap;
import java.util.Map;

/**
 * Keeps a Kafka key's bytes, which include its schema, when its column gets a wider integer type.
 * The key declares the type that the column had at first, unless its value needs more. See
 * journal/keyed-sinks-and-migrations.md.
 */
final class WidenedKeys {
  private final Map<Integer, IntegerType> first = new HashMap<>();

  WidenedKeys(Shape shape, Settings settings) {
    for (int place : shape.key()) {
      Column column = shape.columns().get(place);
      IntegerType former = settings.keyTypes().get(column.name());
      if (former != null && IntegerType.of(column).orElse(former).isWiderThan(former)) {
        first.put(place, former);
      }
    }
  }

  /** What a key of small values declares for each widened column, by its place. */
  Map<Integer, IntegerType> first() {
    return first;
  }

  /** What this row's key declares. */
  Map<Integer, IntegerType> of(Cells cells) {
    if (first.isEmpty()) {
      return first;
    }
    Map<Integer, IntegerType> types = new HashMap<>(first);
    types.replaceAll((place, type) ->
        cells.isNull(place) ? type : type.widenedFor(Decimal.parse(cells.slice(place))));
    return types;
  }
}
