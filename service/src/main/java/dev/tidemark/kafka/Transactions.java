package dev.tidemark.kafka;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.AddPartitionsToTxnRequest;
import org.apache.kafka.common.requests.DescribeTransactionsRequest;
import org.apache.kafka.common.requests.DescribeTransactionsResponse;
import org.apache.kafka.common.requests.EndTxnRequest;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One epoch of a transactional id: a run of transactions, of which at most one is open.
 *
 * <p>It speaks the protocol in which the client names its partitions. There, a late copy of a
 * commit request could commit the next transaction half way. So a commit request that got no answer
 * is never sent again: the epoch ends, and the next one learns from the checkpoint what happened.
 *
 * <p>Kafka can lose {@link Markers}. No transaction begins before the last has all of its markers,
 * so only the last can lack any, and the coordinator's state tells how that one ended. A fence
 * raises the epoch by one, or by two if it has to abort, and an owner never aborts by itself. So
 * the outcome outlives one fence, and lost commits are made good before every try at another.
 */
final class Transactions {
  private static final Logger LOG = LoggerFactory.getLogger(Transactions.class);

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

  /**
   * Fences earlier epochs, and returns once their last transaction is settled everywhere.
   *
   * @param partitions gives all that they can have written to
   */
  Transactions(Link link, String id, int timeoutMillis, Supplier<Set<TopicPartition>> partitions) {
    this.link = link;
    this.id = id;
    coordinator = new TransactionCoordinator(link, id);
    markers = new Markers(link);
    var request =
        new InitProducerIdRequestData()
            .setTransactionalId(id)
            .setTransactionTimeoutMs(timeoutMillis);
    Attempts attempts = link.attempts("fence " + id);
    DescribeTransactionsResponseData.TransactionState earlier;
    AbstractResponse response;
    while (true) {
      earlier = state();
      commitIfLost(leftOpen(earlier, partitions));
      response = coordinator.ask(new InitProducerIdRequest.Builder(request), attempts);
      if (Attempts.cause(response) == Errors.NONE) {
        break;
      }
      coordinator.failed(Attempts.cause(response), attempts);
    }
    var granted = ((InitProducerIdResponse) requireNonNull(response)).data();
    producerId = granted.producerId();
    epoch = granted.producerEpoch();
    for (Markers.Open open : leftOpen(earlier, partitions)) {
      // The producer id changes when its epochs run out. A later epoch is a successor's.
      if (open.producerId() != producerId) {
        end(open, open.epoch() == earlier.producerEpoch());
      } else if (open.epoch() < epoch) {
        end(open, open.epoch() + 1 == epoch);
      }
    }
  }

  private Set<Markers.Open> leftOpen(
      DescribeTransactionsResponseData.TransactionState state,
      Supplier<Set<TopicPartition>> partitions) {
    return state.errorCode() == Errors.NONE.code()
        ? markers.missing(partitions.get(), state.producerId())
        : Set.of();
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
        // A successor may be writing the same markers, which a new epoch would be safe from.
        if (System.nanoTime() - startNanos > OVERDUE_NANOS && commitIfLost(open)) {
          throw new PipelineException("Kafka lost part of a commit for " + id + ", now made good");
        }
      }
    }
  }

  /** What was open both before and after the coordinator called its commit complete is lost. */
  private boolean commitIfLost(Set<Markers.Open> before) {
    if (before.isEmpty()) {
      return false;
    }
    boolean lost = false;
    var state = state();
    boolean fenced = state.transactionState().equals("Empty");
    if (fenced || state.transactionState().equals("CompleteCommit")) {
      int committedEpoch = state.producerEpoch() - (fenced ? 1 : 0);
      List<TopicPartition> suspects = before.stream().map(Markers.Open::partition).toList();
      for (Markers.Open open : markers.missing(suspects, state.producerId())) {
        if (before.contains(open) && open.epoch() == committedEpoch) {
          end(open, true);
          lost = true;
        }
      }
    }
    return lost;
  }

  private void end(Markers.Open open, boolean commit) {
    LOG.warn(
        "Kafka lost {} marker in {}; writing it",
        commit ? "a commit" : "an abort",
        open.partition());
    markers.write(open, commit);
  }

  /** Waits while the coordinator is sending markers. */
  private DescribeTransactionsResponseData.TransactionState state() {
    var request = new DescribeTransactionsRequestData().setTransactionalIds(List.of(id));
    Attempts attempts = link.attempts("look up " + id);
    while (true) {
      var response =
          (DescribeTransactionsResponse)
              coordinator.insist(
                  new DescribeTransactionsRequest.Builder(request),
                  Errors.TRANSACTIONAL_ID_NOT_FOUND,
                  attempts);
      var state = response.data().transactionStates().getFirst();
      if (!state.transactionState().startsWith("Prepare")) {
        return state;
      }
      attempts.failed(Errors.CONCURRENT_TRANSACTIONS);
    }
  }
}
