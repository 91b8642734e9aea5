package dev.tidemark.output;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Dealing;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The dealings that the schemas topic has, which outlast the catalog's. A release that recorded
 * none went by the key of the day.
 */
public final class ToldDealings {
  /** Each by the seq from which it holds. */
  private final Map<Home, NavigableMap<Long, Dealing>> recorded = new HashMap<>();

  private final Map<Home, NavigableMap<Long, Shape>> keys = new HashMap<>();

  private record Home(TableName table, String topic) {}

  /** Takes the topic's values, each shard's in order. */
  public void add(Slice value) {
    SchemaJson.keys(value)
        .ifPresent(told -> {
          SchemaJson.Place place = SchemaJson.place(value);
          Home home = new Home(told.shape().name(), place.topic());
          if (told.dealing() != null) {
            recorded.computeIfAbsent(home, _ -> new TreeMap<>()).put(place.seq(), told.dealing());
          } else {
            keys.computeIfAbsent(home, _ -> new TreeMap<>())
                .put(place.seq(), onlyKey(told.shape()));
          }
        });
  }

  /** If a new table {@code isAnnounced}, the last record is its own, and no row has gone by it. */
  public Optional<Dealing> of(Placement table, boolean isAnnounced) {
    Home home = new Home(table.table(), table.topic());
    return latestFirst(recorded, home)
        .findFirst()
        .or(() ->
            latestFirst(keys, home)
                .skip(isAnnounced ? 1 : 0)
                .filter(shape -> !shape.key().isEmpty())
                .findFirst()
                .map(key -> Dealing.of(key, 0, table)));
  }

  private static <T> Stream<T> latestFirst(Map<Home, NavigableMap<Long, T>> all, Home home) {
    return all.getOrDefault(home, new TreeMap<>()).descendingMap().values().stream();
  }

  /** Consumers are told no ids, so its columns get some that no table has. */
  private static Shape onlyKey(Shape shape) {
    List<Column> columns =
        shape.key().stream().map(place -> shape.columns().get(place).withId(-1 - place)).toList();
    return new Shape(
        shape.name(),
        0,
        0,
        columns,
        IntStream.range(0, columns.size()).boxed().toList(),
        List.of());
  }
}
