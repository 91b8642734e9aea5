package dev.tidemark.kafka.protocol.send;

import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Searches all of a shard's partitions for open transactions. That takes ten round trips, so the
 * search that ends one id's fence can also begin the next one's.
 */
final class OpenSearch {
  /**
   * @param unseen the partitions in which a denial may hide an open transaction
   */
  record Result(TransactionMarkers.Producers producers, Set<TopicPartition> unseen) {}

  private final TransactionMarkers markers;
  private final Supplier<Set<TopicPartition>> partitions;
  private @Nullable Result shared;

  OpenSearch(TransactionMarkers markers, Supplier<Set<TopicPartition>> partitions) {
    this.markers = markers;
    this.partitions = partitions;
  }

  Result run() {
    shared = null;
    Set<TopicPartition> unseen = new HashSet<>();
    return new Result(markers.producers(partitions.get(), unseen::add), unseen);
  }

  /** For a search that is directly followed by another id's fence. */
  Result runAndShare() {
    Result result = run();
    shared = result;
    return result;
  }

  /** Each result is given only once. */
  Optional<Result> takeShared() {
    Optional<Result> result = Optional.ofNullable(shared);
    shared = null;
    return result;
  }
}
