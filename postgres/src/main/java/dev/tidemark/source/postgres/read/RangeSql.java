package dev.tidemark.source.postgres.read;

import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.postgres.catalog.Attribute;
import dev.tidemark.source.postgres.connection.Names;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Writes the queries over a table's chunk columns. NULL lies below every value. */
record RangeSql(TableName table, List<Attribute> columns) {
  /**
   * The rows of a range. A B-tree scan for {@code (a, b) < (1, 9)} runs on to the end of {@code a =
   * 1}, which is the whole table if {@code a} is constant. So each side is cut into disjoint boxes
   * that a scan can stop in. Most pairs of boxes contradict each other and cost nothing.
   */
  String rows(String select, Range range) {
    List<String> queries = new ArrayList<>();
    for (String above : boxes(range.from(), ">", ">=")) {
      for (String below : boxes(range.to(), "<", "<")) {
        queries.add(select + " WHERE " + above + " AND " + below);
      }
    }
    if (range.from().isEmpty() && columns.getFirst().nullable()) {
      queries.add(select + " WHERE " + first() + " IS NULL");
    }
    return String.join(" UNION ALL ", queries);
  }

  String countNulls(long limit) {
    return "SELECT count(*) FROM (SELECT FROM ONLY %s WHERE %s IS NULL LIMIT %d) nulls"
        .formatted(Names.quote(table), first(), limit);
  }

  /** The value after {@code skip} rows; with {@code pastFirst}, never the range's first value. */
  String boundAfter(Range range, long skip, boolean pastFirst) {
    String start =
        range.from().isEmpty()
            ? first() + " IS NOT NULL"
            : "(" + keys() + ") >= " + row(range.from());
    String found = ordered(start, "") + " OFFSET " + skip + " LIMIT 1";
    if (pastFirst) {
      String second = "(" + keys() + ") > (" + ordered(start, "") + " LIMIT 1)";
      // Unless the rows ran out, the later of the value found and the second value.
      found =
          """
          WITH found AS (%s), second AS (%s LIMIT 1)
          SELECT * FROM (TABLE found UNION ALL TABLE second) both_values (%s)
          WHERE EXISTS (TABLE found) AND EXISTS (TABLE second) ORDER BY %s LIMIT 1
          """
              .formatted(found, ordered(second, ""), aliases(""), aliases(" DESC"));
    }
    String inside = range.to().isEmpty() ? "true" : "(" + aliases("") + ") < " + row(range.to());
    return "SELECT * FROM (%s) bound (%s) WHERE %s".formatted(found, aliases(""), inside);
  }

  /** Evenly spaced values from a sample of pages, and the highest value. */
  String sample(double percent, int parts) {
    return """
    SELECT DISTINCT * FROM (
      SELECT %1$s FROM (
        SELECT row_number() OVER (ORDER BY %2$s), count(*) OVER (), %2$s
        FROM ONLY %3$s TABLESAMPLE SYSTEM (%4$s) WHERE %5$s IS NOT NULL
      ) sampled (place, total, %1$s)
      WHERE place < total AND place * %6$d / total > (place - 1) * %6$d / total
      UNION ALL (%7$s LIMIT 1)
    ) bounds ORDER BY %1$s
    """
        .formatted(
            aliases(""),
            keys(),
            Names.quote(table),
            percent,
            first(),
            parts,
            ordered(first() + " IS NOT NULL", " DESC"));
  }

  /**
   * For the rows that follow a bound: how many pages they lie on, and how many they would fill. A
   * row's number in its page is on average half of the rows that the page has.
   */
  String spread(List<String> bound, int rows) {
    return """
    SELECT count(DISTINCT place[0]), coalesce(count(*) / (2 * avg(place[1]) - 1), 0) + 1
    FROM (SELECT ctid::text::point FROM ONLY %s WHERE (%s) >= %s ORDER BY %2$s LIMIT %d) found (place)
    """
        .formatted(Names.quote(table), keys(), row(bound), rows);
  }

  private List<String> boxes(List<String> bound, String strict, String last) {
    if (bound.isEmpty()) {
      return List.of("true");
    }
    List<String> boxes = new ArrayList<>();
    String equalSoFar = "";
    for (int index = 0; index < columns.size(); index++) {
      String column = columns.get(index).ordered();
      String value = Names.literal(bound.get(index));
      String operator = index + 1 < columns.size() ? strict : last;
      boxes.add(equalSoFar + column + " " + operator + " " + value);
      equalSoFar += column + " = " + value + " AND ";
    }
    return boxes;
  }

  private String ordered(String condition, String direction) {
    return "SELECT %s FROM ONLY %s WHERE %s ORDER BY %s"
        .formatted(keys(), Names.quote(table), condition, list(index -> (index + 1) + direction));
  }

  private String first() {
    return columns.getFirst().ordered();
  }

  private String keys() {
    return list(index -> columns.get(index).ordered());
  }

  private String aliases(String direction) {
    return list(index -> "key" + index + direction);
  }

  private String row(List<String> bound) {
    return "(" + list(index -> Names.literal(bound.get(index))) + ")";
  }

  private String list(IntFunction<String> item) {
    return String.join(", ", IntStream.range(0, columns.size()).mapToObj(item).toList());
  }
}
