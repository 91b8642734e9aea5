package dev.tidemark.kafka.protocol.send;

import dev.tidemark.kafka.protocol.connection.BrokerClient;
import dev.tidemark.kafka.protocol.connection.Fetches;
import dev.tidemark.kafka.protocol.connection.ForeignRecords;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the transactions of a shard that no coordinator will, as Kafka's log of transactions has
 * lost its end. Each would hide all later records of its partition from consumers.
 *
 * <p>A partition of the pipeline's has one shard for good. So a transaction that is open there both
 * before and after an owner's fence is an earlier owner's, unless its records or its coordinator
 * show it to be another program's. It is aborted, which guesses nothing: if it was committed
 * elsewhere, the takeover finishes it or finds the hole.
 */
final class Orphans {
  private static final Logger LOG = LoggerFactory.getLogger(Orphans.class);

  private final BrokerClient brokerClient;
  private final String firstId;
  private final Predicate<String> ownsTopic;
  private final TransactionMarkers markers;
  private final Fetches fetches;

  /** {@code firstId} is that of the shard's {@link TransactionalIds}. */
  Orphans(BrokerClient brokerClient, String firstId, Predicate<String> ownsTopic) {
    this.brokerClient = brokerClient;
    this.firstId = firstId;
    this.ownsTopic = ownsTopic;
    markers = new TransactionMarkers(brokerClient);
    fetches = new Fetches(brokerClient, () -> {});
  }

  /** What is open now, and so may turn out to be one. */
  Set<TransactionMarkers.Open> openIn(Collection<TopicPartition> partitions) {
    return markers.producers(partitions, _ -> {}).open();
  }

  /** Call it once all ids are fenced, with what was open before the first was. */
  void abortRestOf(Set<TransactionMarkers.Open> earlier) {
    Set<TransactionMarkers.Open> left = new HashSet<>(earlier);
    left.retainAll(
        openIn(
            earlier.stream().map(TransactionMarkers.Open::partition).collect(Collectors.toSet())));
    left.stream().filter(this::isTheShards).forEach(this::abort);
  }

  /** A table that was refused another program's topic still has a route there. */
  boolean isTheShards(TransactionMarkers.Open open) {
    return ownsTopic.test(open.partition().topic())
        && !beginsWithAForeignRecord(open)
        && !hasAnotherId(open.producerId());
  }

  private boolean hasAnotherId(long producerId) {
    return ListedIds.of(brokerClient, Set.of(producerId)).stream()
        .anyMatch(id -> !(id + "-").startsWith(firstId + "-"));
  }

  private boolean beginsWithAForeignRecord(TransactionMarkers.Open open) {
    return ForeignRecords.isIn(
        fetches,
        open.partition(),
        open.startOffset(),
        fetches.end(open.partition()),
        /* batches= */ 1,
        first -> first.producerId() == open.producerId() && first.isForeign());
  }

  /** As a fence would, under the next producer epoch. An id that is stuck then stays plainly so. */
  private void abort(TransactionMarkers.Open open) {
    LOG.warn("Kafka has forgotten a transaction that is open in {}; aborting it", open.partition());
    if (!markers.writeIfAllowed(List.of(open.fenced()), /* commit= */ false)) {
      throw TransactionMarkers.needsTheRight(open);
    }
  }
}
