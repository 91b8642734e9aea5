package dev.tidemark.verify;

import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import dev.tidemark.status.Units;
import dev.tidemark.verify.TopicHistory.Track;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Counts the rows that ended tables have left downstream: under {@code on_drop = "ignore"}, by an
 * exclusion, in a topic that the config gave up, or under an earlier release. The source has
 * nothing to compare them with, so they are named and not judged.
 */
public final class LeftRowCounts {
  private record Owner(String table, String topic) {
    static Owner of(Track track) {
      return new Owner(track.table(), track.topic());
    }
  }

  private final Map<Track, Long> standing = new HashMap<>();

  /** For a partition that was read by key: this many left rows are their key's last record. */
  void standing(Track track, long rows) {
    standing.put(track, rows);
  }

  /**
   * A sentence for each table and topic.
   *
   * @param reports the last ones of all ended lanes, the latest last, and then the present ones
   * @param wanted whether a placement that has ended is of interest
   */
  public List<String> sentences(Stream<LaneProgress> reports, Predicate<Placement> wanted) {
    Map<Track, LaneProgress> latest = new LinkedHashMap<>();
    reports
        .filter(lane -> lane.settings() != null || lane.digest().rows() != 0)
        .forEach(lane -> latest.put(Track.of(lane), lane));
    Map<Track, Long> left = new HashMap<>(standing);
    latest.forEach((track, lane) -> {
      if ((lane.state() == TableState.RETIRED || lane.closed()) && wanted.test(lane.placement())) {
        left.merge(track, lane.digest().rows(), Math::max);
      }
    });
    Map<Owner, Long> rows =
        new TreeMap<>(Comparator.comparing(Owner::table).thenComparing(Owner::topic));
    Map<Owner, Long> superseded = new HashMap<>();
    left.forEach((track, count) -> {
      if (count > 0) {
        rows.merge(Owner.of(track), count, Long::sum);
        superseded.merge(Owner.of(track), count - standing.getOrDefault(track, count), Long::sum);
      }
    });
    return rows.entrySet().stream()
        .map(one ->
            sentence(
                one.getKey(), one.getValue(), Objects.requireNonNull(superseded.get(one.getKey()))))
        .toList();
  }

  private static String sentence(Owner owner, long rows, long superseded) {
    return "Not compared: %s that %s left in %s when it ended%s."
        .formatted(
            Units.count(rows, "row"),
            owner.table,
            owner.topic,
            superseded == 0
                ? ""
                : "; the topic has %s of them as the last record of their key"
                    .formatted(Units.count(rows - superseded)));
  }
}
