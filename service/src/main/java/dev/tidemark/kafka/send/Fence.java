package dev.tidemark.kafka.send;

import static java.util.Objects.requireNonNull;

import dev.tidemark.kafka.connection.Attempts;
import dev.tidemark.kafka.connection.Link;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.DescribeTransactionsResponseData.TransactionState;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a transactional id's earlier epochs, and writes the {@link Markers} that Kafka has lost.
 *
 * <p>An owner never aborts by itself, and each request to fence raises the epoch by one. So the
 * coordinator's state tells how the last transaction of epoch {@code e} ended:
 *
 * <pre>
 * CompleteAbort          aborted
 * Empty, epoch e + 1     committed
 * Empty, a later epoch   unknown
 * </pre>
 *
 * <p>Each request is therefore preceded by a look. Only successors that fence at the same moment
 * can get past both states unseen. Nothing is guessed then: the shard's output is declared lost.
 *
 * <p>Markers are written only for an epoch that has ended, so a late copy of one can touch nothing.
 */
public final class Fence {
  private static final Logger LOG = LoggerFactory.getLogger(Fence.class);

  /**
   * What earlier owners have written.
   *
   * @param partitions gives all that they can have written to
   * @param disown makes sure, durably, that no owner will go on from their output
   */
  public record Past(Supplier<Set<TopicPartition>> partitions, Runnable disown) {}

  private final Link link;
  private final String id;
  private final TransactionCoordinator coordinator;
  private final Markers markers;
  private final Past past;

  Fence(Link link, String id, Past past) {
    this.link = link;
    this.id = id;
    coordinator = new TransactionCoordinator(link, id);
    this.past = past;
    markers = new Markers(link);
  }

  /** Returns the new epoch, once no earlier one has anything open. */
  ProducerEpoch raise(int timeoutMillis) {
    var request =
        new InitProducerIdRequestData()
            .setTransactionalId(id)
            .setTransactionTimeoutMs(timeoutMillis);
    Attempts attempts = link.attempts("fence " + id);
    while (true) {
      TransactionState earlier = look();
      AbstractResponse response =
          coordinator.ask(new InitProducerIdRequest.Builder(request), attempts);
      if (Attempts.cause(response) == Errors.NONE) {
        var granted = ((InitProducerIdResponse) requireNonNull(response)).data();
        if (earlier.errorCode() == Errors.NONE.code()) {
          settleBelow(granted, earlier.producerId());
        }
        return new ProducerEpoch(id, coordinator, granted.producerId(), granted.producerEpoch());
      }
      coordinator.failed(Attempts.cause(response), attempts);
    }
  }

  /** Acts on an outcome that the next request would erase. */
  private TransactionState look() {
    TransactionState state = coordinator.state();
    while (true) {
      boolean committed = state.transactionState().equals("Empty");
      if (committed || state.transactionState().equals("CompleteAbort")) {
        for (Markers.Open open : leftOpen(state.producerId())) {
          int raised = state.producerEpoch() - open.epoch();
          if (committed ? raised == 1 : raised > 0) {
            end(open, committed);
          }
        }
      }
      // That can have waited long for a partition's leader, and so can another successor.
      TransactionState latest = coordinator.state();
      if (latest.producerEpoch() == state.producerEpoch()) {
        return latest;
      }
      state = latest;
    }
  }

  /** The producer id changes when its epochs run out. A later epoch is a successor's. */
  private void settleBelow(InitProducerIdResponseData granted, long earlierId) {
    boolean sameId = granted.producerId() == earlierId;
    List<Markers.Open> left =
        leftOpen(earlierId).stream()
            .filter(open -> !sameId || open.epoch() < granted.producerEpoch())
            .toList();
    boolean committed =
        left.stream().allMatch(open -> sameId && open.epoch() + 1 == granted.producerEpoch());
    if (!committed) {
      LOG.warn("Kafka lost a transaction's markers, and no longer knows how it ended");
      past.disown().run();
    }
    left.forEach(open -> end(open, committed));
  }

  private Set<Markers.Open> leftOpen(long producerId) {
    List<TopicPartition> suspects =
        markers.missing(past.partitions().get(), producerId).stream()
            .map(Markers.Open::partition)
            .toList();
    if (!suspects.isEmpty()) {
      link.confirmLeaders(suspects);
    }
    return markers.missing(suspects, producerId);
  }

  private void end(Markers.Open open, boolean commit) {
    LOG.warn(
        "Kafka left a transaction open in {}; {} it",
        open.partition(),
        commit ? "committing" : "aborting");
    markers.write(open, commit);
  }
}
