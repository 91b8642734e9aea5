package dev.tidemark.kafka.send;

import static java.util.Objects.requireNonNull;

import dev.tidemark.kafka.connection.Attempts;
import dev.tidemark.kafka.connection.Link;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.DescribeTransactionsResponseData.TransactionState;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a transactional id's earlier epochs, and writes the {@link Markers} that Kafka has lost.
 *
 * <p>An owner never aborts by itself, and each request to fence raises the epoch by one. So the
 * coordinator's state tells how the last transaction of epoch {@code e} ended:
 *
 * <pre>
 * CompleteCommit         committed, if it was open before that was said
 * CompleteAbort          aborted
 * Empty, epoch e + 1     committed
 * Empty, a later epoch   unknown
 * </pre>
 *
 * <p>Each request is therefore preceded by a look. The outcome stays unknown only if the
 * transaction ends after that look, and successors fence at the same moment. Nothing is guessed
 * then: the shard's output is declared lost.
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

  /**
   * What was seen before a request to fence.
   *
   * @param committed has no markers yet, and can get none before its epoch has ended
   * @param witness the broker that said so
   */
  record Look(TransactionState state, Set<Markers.Open> committed, @Nullable Node witness) {}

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
    Attempts attempts = link.attempts("fence " + id);
    while (true) {
      Optional<ProducerEpoch> granted = request(look(), timeoutMillis, attempts);
      if (granted.isPresent()) {
        return granted.get();
      }
    }
  }

  /**
   * Acts on, or notes, an outcome that the next request would erase. It also waits until every
   * partition's leader answers, as an abort marker sent to a silent one would block the id for 30
   * s.
   */
  Look look() {
    TransactionState state = coordinator.state();
    while (state.errorCode() == Errors.NONE.code()) {
      Set<Markers.Open> left = leftOpen(state.producerId());
      for (Markers.Open open : left) {
        int raised = state.producerEpoch() - open.epoch();
        if (is(state, "Empty") && raised == 1) {
          end(open, true);
        } else if (is(state, "CompleteAbort") && raised > 0) {
          end(open, false);
        }
      }
      // That can have waited long for a partition's leader, and so can another successor.
      TransactionState latest = coordinator.state();
      if (latest.producerEpoch() == state.producerEpoch()) {
        left.removeIf(
            open -> !is(latest, "CompleteCommit") || open.epoch() != latest.producerEpoch());
        return new Look(latest, left, coordinator.broker());
      }
      state = latest;
    }
    return new Look(state, Set.of(), null);
  }

  /** Empty if it is time to look and ask again. */
  Optional<ProducerEpoch> request(Look earlier, int timeoutMillis, Attempts attempts) {
    var request =
        new InitProducerIdRequestData()
            .setTransactionalId(id)
            .setTransactionTimeoutMs(timeoutMillis);
    AbstractResponse response =
        coordinator.ask(new InitProducerIdRequest.Builder(request), attempts);
    if (Attempts.cause(response) != Errors.NONE) {
      coordinator.failed(Attempts.cause(response), attempts);
      return Optional.empty();
    }
    var granted = ((InitProducerIdResponse) requireNonNull(response)).data();
    if (earlier.state().errorCode() == Errors.NONE.code()) {
      // A deposed coordinator could have spoken of an earlier commit, but could grant no epoch.
      boolean trusted = Objects.equals(earlier.witness(), coordinator.broker());
      settleBelow(granted, earlier.state().producerId(), trusted ? earlier.committed() : Set.of());
    }
    return Optional.of(
        new ProducerEpoch(id, coordinator, granted.producerId(), granted.producerEpoch()));
  }

  /** The producer id changes when its epochs run out. A later epoch is a successor's. */
  private void settleBelow(
      InitProducerIdResponseData granted, long earlierId, Set<Markers.Open> seenCommitted) {
    boolean sameId = granted.producerId() == earlierId;
    List<Markers.Open> left =
        leftOpen(earlierId).stream()
            .filter(open -> !sameId || open.epoch() < granted.producerEpoch())
            .toList();
    boolean committed =
        seenCommitted.containsAll(left)
            || left.stream()
                .allMatch(open -> sameId && open.epoch() + 1 == granted.producerEpoch());
    if (!committed) {
      LOG.warn("Kafka lost a transaction's markers, and no longer knows how it ended");
      past.disown().run();
    }
    left.forEach(open -> end(open, committed));
  }

  private static boolean is(TransactionState state, String name) {
    return state.transactionState().equals(name);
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
