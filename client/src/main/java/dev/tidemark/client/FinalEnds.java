package dev.tidemark.client;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;

/**
 * Finds ends beyond which no record of a round's reports can lie.
 *
 * <p>Kafka can commit a report and abort its records. The shard's next owner writes those again
 * before anything else. So a record is lost only if its shard has reported since, or if its
 * partition ends with a committed one.
 */
final class FinalEnds {
  private final Topics topics;
  private final Set<Integer> reportedSince = new HashSet<>();
  private final Map<Integer, Long> lastReportOffsets = new HashMap<>();

  FinalEnds(Topics topics) {
    this.topics = topics;
  }

  void beginRound() {
    reportedSince.clear();
  }

  /** One commit can hold several reports. Between two commits, a marker takes an offset. */
  void reported(int shard, long offset) {
    Long last = lastReportOffsets.put(shard, offset);
    if (last == null || offset != last + 1) {
      reportedSince.add(shard);
    }
  }

  /**
   * Empty while a commit may be unfinished.
   *
   * @param suspects those of the partitions that may lack records, with their shards
   */
  Optional<Map<TopicPartition, Long>> of(
      Collection<TopicPartition> partitions, Map<TopicPartition, Integer> suspects) {
    Map<TopicPartition, Long> ends = new HashMap<>(topics.confirmedEnds(partitions));
    Map<TopicPartition, Long> silent = new HashMap<>(ends);
    silent.keySet().retainAll(suspects.keySet());
    silent.keySet().removeIf(one -> reportedSince.contains(suspects.get(one)));
    if (!silent.isEmpty()) {
      if (!topics.endCommitted(silent)) {
        return Optional.empty();
      }
      // An end may have been taken in the middle of the commit that finished it.
      topics.ends(silent.keySet()).forEach((one, end) -> ends.merge(one, end, Math::max));
    }
    return Optional.of(ends);
  }
}
