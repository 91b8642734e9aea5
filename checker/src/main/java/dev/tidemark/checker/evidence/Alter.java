package dev.tidemark.checker.evidence;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/**
 * What a change of columns does to each row. Columns and values are named as {@link RowIdentity}
 * names them.
 */
public record Alter(Set<Long> drop, Map<Long, Long> rename, Map<Long, Long> add) {

  /** From the object that has its members. */
  public static Alter of(JsonNode json) {
    Map<Long, Long> rename = new HashMap<>();
    json.path("rename")
        .forEachEntry(
            (from, to) -> rename.put(RowIdentity.column(from), RowIdentity.column(to.asString())));
    Map<Long, Long> add = new HashMap<>();
    json.path("add")
        .forEachEntry((name, value) -> {
          String text = value.isBoolean() ? (value.asBoolean() ? "t" : "f") : value.asString();
          add.put(RowIdentity.column(name), RowIdentity.value(text));
        });
    Set<Long> drop =
        json.path("drop")
            .valueStream()
            .map(name -> RowIdentity.column(name.asString()))
            .collect(Collectors.toSet());
    return new Alter(drop, rename, add);
  }

  /** A row is its values by column. */
  public Map<Long, Long> apply(Map<Long, Long> row) {
    Map<Long, Long> altered = new HashMap<>();
    row.forEach((column, value) -> {
      if (!drop.contains(column)) {
        altered.put(rename.getOrDefault(column, column), value);
      }
    });
    altered.putAll(add);
    return altered;
  }
}
