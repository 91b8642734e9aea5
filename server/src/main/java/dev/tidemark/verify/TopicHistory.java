package dev.tidemark.verify;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.table.Shape;
import dev.tidemark.output.SchemaJson;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What the schemas topic says of the records that came before each table's present copy. */
public final class TopicHistory {
  /** The records of one name in one partition. */
  record Track(String topic, int partition, String table) {
    static Track of(LaneProgress lane) {
      return new Track(
          lane.placement().topic(),
          lane.placement().partition(lane.lane()),
          lane.placement().table().toString());
    }
  }

  private final Map<Track, List<LaneProgress>> endings = new LinkedHashMap<>();
  private final Map<Track, NavigableMap<Long, Shape>> shapes = new HashMap<>();

  /** Takes the values of each partition of that topic in order. */
  public void accept(Slice value) {
    SchemaJson.lastReport(value).ifPresent(report -> report.lanes().forEach(this::ended));
    SchemaJson.shape(value).ifPresent(shape -> described(SchemaJson.place(value), shape));
  }

  void ended(LaneProgress last) {
    endings.computeIfAbsent(Track.of(last), _ -> new ArrayList<>()).add(last);
  }

  void described(SchemaJson.Place from, Shape shape) {
    Track track = new Track(from.topic(), from.partition(), shape.name().toString());
    shapes.computeIfAbsent(track, _ -> new TreeMap<>()).put(from.seq(), shape);
  }

  public Stream<LaneProgress> lastReports() {
    return endings.values().stream().flatMap(List::stream);
  }

  /** The oldest first. */
  List<LaneProgress> lastReports(Track track) {
    return endings.getOrDefault(track, List.of());
  }

  Optional<Shape> shapeAt(Track track, long seq) {
    return Optional.ofNullable(shapes.get(track))
        .map(bySeq -> bySeq.floorEntry(seq))
        .map(Map.Entry::getValue);
  }

  Stream<Shape> shapes(Track track) {
    return Stream.ofNullable(shapes.get(track)).flatMap(bySeq -> bySeq.values().stream());
  }
}
