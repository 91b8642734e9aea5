package dev.tidemark.kafka.protocol.send;

import dev.tidemark.kafka.protocol.connection.BrokerClient;
import dev.tidemark.kafka.protocol.connection.Fetches;
import dev.tidemark.kafka.protocol.connection.ForeignRecords;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the transactions of a shard that no coordinator will, as Kafka's log of transactions has
 * lost its end. Each would hide all later records of its partition from consumers.
 *
 * <p>A partition has one shard for good. So a transaction of Tidemark's that is open there both
 * before and after an owner's fence is an earlier owner's, whatever its producer id. It is aborted,
 * which guesses nothing: if it was committed elsewhere, the takeover finishes it or finds the hole.
 */
final class Orphans {
  private static final Logger LOG = LoggerFactory.getLogger(Orphans.class);

  private final TransactionMarkers markers;
  private final Fetches fetches;

  Orphans(BrokerClient brokerClient) {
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
    left.stream().filter(this::isTidemarks).forEach(this::abort);
  }

  /** One whose records have all been deleted counts too, as an abort then harms nobody. */
  boolean isTidemarks(TransactionMarkers.Open open) {
    return !ForeignRecords.isIn(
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
    if (!markers.writeIfAllowed(open.fenced(), /* commit= */ false)) {
      throw TransactionMarkers.needsTheRight(open);
    }
  }
}
