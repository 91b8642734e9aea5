package dev.tidemark.output;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.SinkKey;
import dev.tidemark.model.table.TableName;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/** The keys that the schemas topic shows for debezium topics, which outlast the catalog's. */
public final class ToldKeys {
  private final Map<String, Map<Lane, Told>> latest = new LinkedHashMap<>();
  private final Map<String, Map<Lane, Told>> used = new LinkedHashMap<>();

  /** By family's topic, whether every record that says so has had qualified keys. */
  private final Map<String, Boolean> qualified = new HashMap<>();

  private record Lane(TableName table, int partition) {}

  private record Told(Shape shape, long seq) {}

  /** Takes the topic's values, each shard's in order. */
  public void add(Slice value) {
    SchemaJson.shapeForKeyedSinks(value)
        .ifPresent(shape -> {
          SchemaJson.Place place = SchemaJson.place(value);
          Lane lane = new Lane(shape.name(), place.partition());
          Told last = in(latest, place.topic()).put(lane, new Told(shape, place.seq()));
          SchemaJson.qualifiesKeys(value)
              .ifPresent(one -> qualified.merge(place.topic(), one, Boolean::logicalAnd));
          // A new table may lose its key before it has any record.
          if (last != null && last.seq() < place.seq() && !last.shape().key().isEmpty()) {
            in(used, place.topic()).put(lane, last);
          }
        });
  }

  /** The key that the table's latest records in its topic have. */
  public Optional<SinkKey> latestOf(Placement table) {
    return find(latest, table, false);
  }

  /** A key that records of its name have had in its topic, or those of any leaf of its family. */
  public Optional<SinkKey> everOf(Placement table) {
    return find(used, table, table.family()).or(() -> find(latest, table, table.family()));
  }

  /** Where no record says that a leaf's key was its own, it counts as its root's. */
  private Optional<SinkKey> find(
      Map<String, Map<Lane, Told>> all, Placement table, boolean ofAnyName) {
    return in(all, table.topic()).values().stream()
        .map(Told::shape)
        .filter(shape -> ofAnyName || shape.name().equals(table.table()))
        .flatMap(shape -> SinkKey.of(shape, table).stream())
        .map(key ->
            new SinkKey(
                key.columns(), table.family() && qualified.getOrDefault(table.topic(), false)))
        .findFirst();
  }

  private static Map<Lane, Told> in(Map<String, Map<Lane, Told>> all, String topic) {
    return all.computeIfAbsent(topic, _ -> new LinkedHashMap<>());
  }
}
