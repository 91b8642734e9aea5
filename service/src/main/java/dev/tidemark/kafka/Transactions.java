package dev.tidemark.kafka;

import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.AddPartitionsToTxnRequest;
import org.apache.kafka.common.requests.EndTxnRequest;

/**
 * One epoch of a transactional id: a run of transactions, of which at most one is open.
 *
 * <p>It speaks the protocol in which the client names its partitions. There, a late copy of a
 * commit request could commit the next transaction half way. So a commit request that got no answer
 * is never sent again: the epoch ends, and the next one learns from the checkpoint what happened.
 *
 * <p>Kafka can lose {@link Markers}. No transaction begins before the last has all of its markers,
 * so only the last can lack any, and the next epoch's {@link Fence} writes them.
 */
final class Transactions {
  /** Markers that take longer than this may have been lost, so the coordinator is asked. */
  private static final long OVERDUE_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long MAX_MARKER_MILLIS = 20;

  private final Link link;
  private final String id;
  private final TransactionCoordinator coordinator;
  private final Markers markers;
  private final long producerId;
  private final short epoch;
  private final Set<TopicPartition> joined = new HashSet<>();
  private final Map<TopicPartition, Integer> sequences = new HashMap<>();
  private List<TopicPartition> unsettled = List.of();
  private long committedNanos;

  /** How long markers have lately taken. Asking for them sooner only loads the brokers. */
  private long markerMillis;

  /** Fences earlier epochs, and returns once their last transaction is settled everywhere. */
  Transactions(Link link, String id, int timeoutMillis, Fence.Past past) {
    this.link = link;
    this.id = id;
    coordinator = new TransactionCoordinator(link, id);
    markers = new Markers(link);
    var granted = new Fence(link, coordinator, past).raise(id, timeoutMillis);
    producerId = granted.producerId();
    epoch = granted.producerEpoch();
  }

  String id() {
    return id;
  }

  /** Brings partitions into the open transaction, or opens one. */
  void join(Collection<TopicPartition> partitions, Runnable recreateTopics) {
    settle();
    List<TopicPartition> fresh = partitions.stream().filter(one -> !joined.contains(one)).toList();
    if (!fresh.isEmpty()) {
      coordinator.insist(
          AddPartitionsToTxnRequest.Builder.forClient(id, producerId, epoch, fresh),
          Errors.NONE,
          link.attempts("write for " + id).ifTopicIsMissing(recreateTopics));
      joined.addAll(fresh);
    }
  }

  /** Gives the batch its place in its partition, by which the broker knows a resend. */
  MemoryRecords number(TopicPartition partition, EncodedBatch batch) {
    int sequence = sequences.getOrDefault(partition, 0);
    sequences.put(partition, DefaultRecordBatch.incrementSequence(sequence, batch.records()));
    return batch.seal(producerId, epoch, sequence);
  }

  /** Call only when every batch has been acknowledged. */
  void commit() {
    EndTxnRequestData request =
        new EndTxnRequestData()
            .setTransactionalId(id)
            .setProducerId(producerId)
            .setProducerEpoch(epoch)
            .setCommitted(true);
    Attempts attempts = link.attempts("commit for " + id);
    while (!joined.isEmpty()) {
      AbstractResponse response =
          coordinator.ask(new EndTxnRequest.Builder(request, false), attempts);
      Errors error = Attempts.cause(response);
      if (response == null) {
        throw attempts.fatal(error);
      } else if (error == Errors.NONE) {
        unsettled = List.copyOf(joined);
        committedNanos = System.nanoTime();
        joined.clear();
      } else {
        coordinator.failed(error, attempts);
      }
    }
  }

  /** Returns once the coordinator would let the next transaction begin. */
  void awaitCompletion() {
    settle();
    coordinator.state();
  }

  /** Returns once the last commit has reached all its partitions. */
  void settle() {
    Attempts attempts = link.attempts("complete a commit for " + id);
    long startNanos = System.nanoTime();
    if (!unsettled.isEmpty()) {
      link.pause(markerMillis - (startNanos - committedNanos) / 1_000_000);
      markerMillis = markerMillis * 3 / 4;
    }
    while (!unsettled.isEmpty()) {
      Set<Markers.Open> open = markers.missing(unsettled, producerId);
      open.removeIf(one -> one.epoch() != epoch);
      unsettled = open.stream().map(Markers.Open::partition).toList();
      if (!open.isEmpty()) {
        markerMillis =
            Math.min(MAX_MARKER_MILLIS, (System.nanoTime() - committedNanos) / 1_000_000);
        attempts.failed(Errors.CONCURRENT_TRANSACTIONS);
        if (System.nanoTime() - startNanos > OVERDUE_NANOS && areLost(open)) {
          throw new PipelineException("Kafka lost part of a commit for " + id);
        }
      }
    }
  }

  /** What is still open after the coordinator has sent all its markers will get none. */
  private boolean areLost(Set<Markers.Open> before) {
    coordinator.state();
    return !Collections.disjoint(before, markers.missing(unsettled, producerId));
  }
}
