package dev.tidemark.model.table;

import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Chooses the columns that pick a keyless row's lane where migrations are followed. To drop one of
 * them would move rows, so they are few, and likely to stay and to have many values.
 */
final class LaneColumns {
  private static final int MOST = 3;

  /** The types that tend to have the most values come first. */
  private static final List<Pattern> TYPES =
      List.of(
          Pattern.compile("uuid|bigint|integer|timestamp.*"),
          Pattern.compile("text|character.*|numeric.*|bytea|real|double precision|inet|time.*"),
          Pattern.compile("date|smallint"));

  private LaneColumns() {}

  static List<String> few(Shape shape) {
    List<Column> all = shape.columns();
    return IntStream.range(0, all.size())
        .boxed()
        .sorted(
            Comparator.<Integer, Boolean>comparing(place -> rank(all.get(place)) == TYPES.size())
                .thenComparing(
                    place -> shape.indexes().stream().noneMatch(index -> index.contains(place)))
                .thenComparing(place -> all.get(place).nullable())
                .thenComparingInt(place -> rank(all.get(place))))
        .limit(Math.clamp(all.size() / 2, 1, MOST))
        .sorted()
        .map(place -> all.get(place).name())
        .toList();
  }

  private static int rank(Column column) {
    return (int) TYPES.stream().takeWhile(types -> !types.matcher(column.type()).matches()).count();
  }
}
