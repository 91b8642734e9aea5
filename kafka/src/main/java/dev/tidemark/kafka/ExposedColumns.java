package dev.tidemark.kafka;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/**
 * A lane that was once emitted with these columns, which are now excluded.
 *
 * @param names those columns, and any other that it has lost, as they may have been renamed
 * @param cleanSeq its first seq without them; zero if it has them still
 * @param keptSeq the first seq that may stay, which is the truncate if the format has one
 */
public record ExposedColumns(
    String table, int lane, Set<String> columns, Set<String> names, long cleanSeq, long keptSeq) {

  /** Goes by the lane's records in the schemas topic, oldest first. */
  static Optional<ExposedColumns> among(
      String table, List<JsonNode> schemas, Set<String> excluded) {
    int clean = firstWithout(excluded, schemas);
    if (clean == 0) {
      // A column may have been renamed and excluded before any record had its new name.
      clean = firstWithout(lostBefore(schemas.size(), schemas), schemas);
    }
    if (clean == 0) {
      return Optional.empty();
    }
    Set<String> names = lostBefore(clean, schemas);
    names.addAll(excluded);
    JsonNode last = schemas.get(clean - 1);
    long cleanSeq = clean < schemas.size() ? schemas.get(clean).path("seq").asLong() : 0;
    boolean truncates = cleanSeq > 0 && !last.path("format").asString().equals("debezium");
    return Optional.of(
        new ExposedColumns(
            table,
            last.path("lane").asInt(),
            excluded,
            names,
            cleanSeq,
            truncates ? cleanSeq - 1 : cleanSeq));
  }

  /** The columns of the schemas before this index that neither a later one nor the last has. */
  private static Set<String> lostBefore(int index, List<JsonNode> schemas) {
    Set<String> lost = new HashSet<>();
    schemas.subList(0, index).forEach(schema -> lost.addAll(names(schema)));
    schemas
        .subList(Math.min(index, schemas.size() - 1), schemas.size())
        .forEach(schema -> lost.removeAll(names(schema)));
    return lost;
  }

  /** The index from which no schema has any of these columns. */
  private static int firstWithout(Set<String> columns, List<JsonNode> schemas) {
    int first = schemas.size();
    while (first > 0 && Collections.disjoint(names(schemas.get(first - 1)), columns)) {
      first--;
    }
    return first;
  }

  private static Set<String> names(JsonNode schema) {
    return Set.copyOf(schema.path("columns").findValuesAsString("name"));
  }
}
