package dev.tidemark.client;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What a {@link Change.Op#ALTER} does to every row of its table and lane.
 *
 * @param drop the columns to remove. If the new schema has one of those names, that begins as NULL.
 * @param rename from the former name to the new one, for all columns at once
 * @param add the value of each new column that is not NULL, typed as in a row
 */
public record Alteration(List<String> drop, Map<String, String> rename, Map<String, Object> add) {

  /** The row as it is afterwards. Rows that become equal add up their counts. */
  public Map<String, Object> apply(Map<String, Object> row) {
    Map<String, Object> altered = new LinkedHashMap<>();
    row.forEach((name, value) -> {
      if (!drop.contains(name)) {
        altered.put(rename.getOrDefault(name, name), value);
      }
    });
    altered.putAll(add);
    return Collections.unmodifiableMap(altered);
  }

  /** An arrow record has the members as text in one column. */
  static Alteration of(Json record) {
    Json json = record.has("alter") ? record.parsed("alter") : record;
    Map<String, String> rename = new LinkedHashMap<>();
    if (json.has("rename")) {
      Json names = json.object("rename");
      names.members().keySet().forEach(name -> rename.put(name, names.text(name)));
    }
    return new Alteration(
        json.has("drop") ? json.list("drop", String.class) : List.of(),
        Collections.unmodifiableMap(rename),
        json.has("add") ? json.object("add").members() : Map.of());
  }
}
