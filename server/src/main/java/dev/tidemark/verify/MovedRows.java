package dev.tidemark.verify;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.row.RowHasher;
import dev.tidemark.model.row.Spelling;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Shape;
import dev.tidemark.output.TopicReader;
import dev.tidemark.output.debezium.DebeziumCodec;
import dev.tidemark.output.debezium.Sides;
import dev.tidemark.output.encoding.LatestByKey;
import dev.tidemark.verify.TopicHistory.Track;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds the rows of a debezium topic that have earlier records in another partition, which a sink
 * may read last. Such a record has the row's Kafka key, or an earlier key's columns with the row's
 * values.
 */
final class MovedRows implements AutoCloseable {
  /** In a key's schema. Equal bytes under two scales are two values. */
  private static final Pattern SCALE = Pattern.compile("\"scale\":\"-?\\d+\"");

  private final TopicHistory history;
  private final LatestByKey sightings;
  private final Map<Track, List<EarlierKey>> earlierKeys = new HashMap<>();
  private final IdentityHashMap<Shape, Consumer<Slice>> decoders = new IdentityHashMap<>();
  private final List<Slice> decoded = new ArrayList<>();

  /** The cells of a key in the rows of its own shape, and in the present ones. */
  private record EarlierKey(Shape shape, RowHasher.Cells then, RowHasher.Cells now) {}

  /** {@code table} is empty unless the record is of a present copy. */
  private record Sighting(int partition, String table) {
    static Sighting of(Slice text) {
      String[] parts = text.text().split(" ", 2);
      return new Sighting(Integer.parseInt(parts[0]), parts[1]);
    }

    Slice text() {
      return Slice.utf8(partition + " " + table);
    }
  }

  MovedRows(TopicHistory history, long budgetBytes, Path spillDirectory) {
    this.history = history;
    sightings = new LatestByKey(budgetBytes, spillDirectory);
  }

  /**
   * @param live the track's lane, if that is live
   * @param isLeaf whether its keys are those of the topic's other leaves
   */
  void accept(Track track, TopicReader.Stored record, Optional<LaneProgress> live, boolean isLeaf) {
    Slice key = record.key();
    Slice value = record.value();
    if (key == null || value == null || Sides.of(value).isEmpty()) {
      return;
    }
    boolean isPresent = live.filter(lane -> record.lastSeq() >= lane.firstSeq()).isPresent();
    Slice seen = new Sighting(track.partition(), isPresent ? track.table() : "").text();
    List<String> scales = SCALE.matcher(key.text()).results().map(MatchResult::group).toList();
    String owner = isLeaf ? "" : track.table();
    sightings.expect(Slice.utf8(owner + scales + DebeziumCodec.bareKey(key).text()), seen);
    List<EarlierKey> earlier = earlierKeys.computeIfAbsent(track, this::earlierKeys);
    if (live.isEmpty() || earlier.isEmpty()) {
      return;
    }
    history
        .shapeAt(track, record.lastSeq())
        .ifPresent(shape -> {
          for (Slice row : decode(value, shape, live.get())) {
            earlier.stream()
                .filter(old -> isPresent || old.shape().equals(shape))
                .map(old ->
                    track.table()
                        + " "
                        + old.now()
                        + (isPresent ? old.now() : old.then()).hash(row))
                .forEach(identity -> sightings.expect(Slice.utf8(identity), seen));
          }
        });
  }

  /** The tables that have such rows. */
  Set<String> tables() {
    Set<String> tables = new TreeSet<>();
    sightings.forEach(identity -> {
      List<Sighting> all = identity.expected().stream().map(Sighting::of).toList();
      for (Sighting row : all) {
        if (!row.table().isEmpty()
            && all.stream()
                .anyMatch(old -> old.table().isEmpty() && old.partition() != row.partition())) {
          tables.add(row.table());
        }
      }
    });
    return tables;
  }

  /** None if the record was written under other settings. */
  private List<Slice> decode(Slice value, Shape shape, LaneProgress lane) {
    decoded.clear();
    try {
      decoders.computeIfAbsent(shape, _ -> decoder(shape, lane)).accept(value);
      return decoded;
    } catch (DamagedDataException e) {
      return List.of();
    }
  }

  private Consumer<Slice> decoder(Shape shape, LaneProgress lane) {
    return new DebeziumCodec(
            new Capture(shape, lane.placement(), requireNonNull(lane.settings()), List.of()))
        .recordDecoder(row ->
            Stream.concat(Stream.ofNullable(row.before()), Stream.ofNullable(row.after()))
                .forEach(decoded::add));
  }

  /** Those that differ from the present key, and that still tell its rows apart. */
  private List<EarlierKey> earlierKeys(Track track) {
    List<Shape> shapes = history.shapes(track).toList();
    List<EarlierKey> keys = new ArrayList<>();
    for (Shape old : shapes.stream().distinct().toList()) {
      Shape now = shapes.getLast();
      List<Integer> then = old.key().stream().filter(at -> placeIn(now, old, at) >= 0).toList();
      List<Integer> places = then.stream().map(at -> placeIn(now, old, at)).toList();
      if (!then.isEmpty()
          && !keyOf(old).equals(keyOf(now))
          && (then.equals(old.key()) || places.containsAll(now.key()))) {
        keys.add(new EarlierKey(old, cells(then), cells(places)));
      }
    }
    return keys;
  }

  /**
   * By its name, or -1. The records have no ids, so a new name in the very same place is a rename.
   */
  private static int placeIn(Shape now, Shape old, int place) {
    int named = now.names().indexOf(old.names().get(place));
    boolean renamed =
        named < 0
            && typesUpTo(now, place).equals(typesUpTo(old, place))
            && !old.names().contains(now.names().get(place));
    return renamed ? place : named;
  }

  private static List<String> typesUpTo(Shape shape, int place) {
    return shape.columns().stream().limit(place + 1).map(Column::type).toList();
  }

  private static List<List<String>> keyOf(Shape shape) {
    return shape.key().stream()
        .map(shape.columns()::get)
        .map(column -> List.of(column.name(), column.type()))
        .toList();
  }

  private static RowHasher.Cells cells(List<Integer> places) {
    return RowHasher.Cells.ofKey(
        places, Set.of(), Collections.nCopies(places.size(), Spelling.ZONED_TIMESTAMP));
  }

  @Override
  public void close() {
    sightings.close();
  }
}
