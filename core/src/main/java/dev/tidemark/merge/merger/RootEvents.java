package dev.tidemark.merge.merger;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Keeps a sink that goes by key right where the partitions of a table share a debezium events
 * topic, and so one table of that sink. It knows only the present transaction. See
 * journal/bugs/events-topics-mislead-keyed-sinks.md.
 */
final class RootEvents {
  /** By topic, the lanes whose tables the latest entries have truncated. */
  private final Map<String, Set<LaneState>> truncated = new LinkedHashMap<>();

  /** By topic, the lanes that hold an event back which came after the latest {@link #fence}. */
  private final Map<String, Set<LaneState>> holders = new HashMap<>();

  /** The same for events from before it. */
  private final Map<String, Set<LaneState>> fenced = new HashMap<>();

  /** Its event waits for {@link #endTruncates}, as the log has an entry for each partition. */
  void truncate(LaneState lane) {
    truncated.computeIfAbsent(topicOf(lane), _ -> new LinkedHashSet<>()).add(lane);
  }

  /** A truncate event empties the sink's whole table, so it must be true of every partition. */
  void endTruncates(Lanes lanes) {
    if (truncated.isEmpty()) {
      return;
    }

    truncated.forEach((topic, emptied) -> {
      // Only a family's leaves are sure to be in this shard.
      boolean isWhole =
          emptied.stream().allMatch(lane -> lane.placement.family())
              && lanes.all().stream()
                  .filter(lane -> lane.eventsWriter.feeds(topic))
                  .allMatch(emptied::contains);
      emptied.forEach(lane -> lane.eventsWriter.truncateInRoot(isWhole));
    });
    truncated.clear();
    fence();
  }

  /** For DDL or a truncate, without which no partition's event concerns another's keys. */
  void fence() {
    fenced.putAll(holders);
    holders.clear();
  }

  /** Call before the lane's next event, which must not pass one from before a fence. */
  void makeWayFor(LaneState writer) {
    String topic = topicOf(writer);
    Set<LaneState> earlier = fenced.remove(topic);
    if (earlier != null) {
      earlier.forEach(lane -> lane.eventsWriter.releaseEarly());
    }
    holders.computeIfAbsent(topic, _ -> new LinkedHashSet<>()).add(writer);
  }

  void endTransaction() {
    holders.clear();
    fenced.clear();
  }

  private static String topicOf(LaneState lane) {
    return requireNonNull(lane.eventsTopic()).topic();
  }
}
