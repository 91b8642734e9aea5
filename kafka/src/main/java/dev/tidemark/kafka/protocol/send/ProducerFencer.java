package dev.tidemark.kafka.protocol.send;

import static java.util.Objects.requireNonNull;

import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.kafka.protocol.connection.Appends;
import dev.tidemark.kafka.protocol.connection.BrokerClient;
import dev.tidemark.kafka.protocol.connection.Retries;
import dev.tidemark.merge.delivery.Manifest;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.DescribeTransactionsResponseData.TransactionState;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.AddPartitionsToTxnRequest;
import org.apache.kafka.common.requests.EndTxnRequest;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a transactional id's earlier producer epochs, and writes the {@link TransactionMarkers} that
 * Kafka has lost.
 *
 * <p>An owner never aborts by itself, and each request to fence raises the producer epoch by one.
 * So the coordinator's state tells how the last transaction of epoch {@code e} ended:
 *
 * <pre>
 * CompleteCommit, epoch e      committed, if it was open before that was said
 * CompleteAbort, epoch e + 1   aborted
 * Empty, epoch e + 1           committed
 * a later epoch                unknown
 * </pre>
 *
 * <p>Each request is therefore preceded by a look. The outcome stays unknown only if the
 * transaction ends after that look, and successors fence at the same moment. Nothing is guessed
 * then: the shard's output is declared lost.
 *
 * <p>Markers are written only for a producer epoch that has ended, so a late copy of one can touch
 * nothing. A user who may not write them has the coordinator do so, by an empty transaction over
 * those partitions that ends alike. That is at least two producer epochs up, so a successor can
 * tell it from any other, and knows that its own fence may abort what was committed.
 *
 * <p>After a power loss, a coordinator can grant a producer epoch for the second time. So the fence
 * is repeated until it is above all that the partitions knew before the request.
 */
public final class ProducerFencer {
  private static final Logger LOG = LoggerFactory.getLogger(ProducerFencer.class);

  /**
   * What earlier owners have written.
   *
   * @param partitions gives all that they can have written to
   * @param disown makes sure, durably, that no owner will go on from their output
   * @param ownsTopic whether one of those partitions' topics is the pipeline's
   * @param checkpoints the one of them that every owner writes to, and nobody else
   */
  public record Past(
      Supplier<Set<TopicPartition>> partitions,
      Runnable disown,
      Predicate<String> ownsTopic,
      Optional<TopicPartition> checkpoints) {
    /** For one who is to end no {@link Orphans}. */
    public Past(Supplier<Set<TopicPartition>> partitions, Runnable disown) {
      this(partitions, disown, _ -> false, Optional.empty());
    }
  }

  /**
   * What was seen before a request to fence.
   *
   * @param state is that of a transaction which is completing only if the id is stuck
   * @param committed has no markers yet, and can get none before its producer epoch has ended
   * @param witness the broker that said so
   * @param usedEpoch the latest that a partition knows of the state's producer id, or -1
   */
  record Look(
      TransactionState state,
      Set<TransactionMarkers.Open> committed,
      @Nullable Node witness,
      int usedEpoch) {}

  private final BrokerClient brokerClient;
  private final String id;
  private final TransactionCoordinator coordinator;
  private final TransactionMarkers markers;
  private final Past past;
  private final OpenSearch search;

  /** Whether each was committed, of those whose markers Kafka has not let this user write. */
  private final Map<TransactionMarkers.Open, Boolean> unwritten = new HashMap<>();

  /** Whether each producer epoch's last transaction was committed, where that has been seen. */
  private final Map<Integer, Boolean> outcomes = new HashMap<>();

  /** The partitions that were denied at the last search for open transactions. */
  private final Set<TopicPartition> unseen = new HashSet<>();

  /** The producer epoch that was granted, or in which the id is stuck. */
  private Manifest.Producer latest = Manifest.Producer.NONE;

  /** The transaction in which the id was passed over, if it was. */
  private @Nullable TransactionState passedOver;

  /** Whether this user has been refused a marker that the coordinator will yet write. */
  private boolean mustWait;

  /** Whether the coordinator had forgotten producer epochs, and with them how they ended. */
  private boolean hadGoneBack;

  ProducerFencer(BrokerClient brokerClient, String id, Past past) {
    this(
        brokerClient,
        id,
        past,
        new OpenSearch(new TransactionMarkers(brokerClient), past.partitions()));
  }

  ProducerFencer(BrokerClient brokerClient, String id, Past past, OpenSearch search) {
    this.search = search;
    this.brokerClient = brokerClient;
    this.id = id;
    coordinator = new TransactionCoordinator(brokerClient, id);
    this.past = past;
    markers = new TransactionMarkers(brokerClient);
  }

  String id() {
    return id;
  }

  /** Whether anybody has used the id, and Kafka has not forgotten it since. */
  boolean isKnown() {
    return coordinator.presentState().errorCode() == Errors.NONE.code();
  }

  /**
   * Returns once no earlier producer epoch has anything open, with the new one. Empty if the id is
   * stuck.
   *
   * @param fenceOtherwise keeps the id's owner from going on, should the id come free
   */
  Optional<ProducerEpoch> raise(int timeoutMillis, Runnable fenceOtherwise) {
    Retries retries = brokerClient.retries("fence " + id);
    while (true) {
      Look look = look();
      if (TransactionCoordinator.isCompleting(look.state())) {
        fenceOtherwise.run();
        if (passOver(look.state())) {
          return Optional.empty();
        }
        continue;
      }
      Optional<ProducerEpoch> granted = request(look, timeoutMillis, retries);
      if (granted.isPresent()) {
        latest = new Manifest.Producer(granted.get().producerId(), granted.get().producerEpoch());
        return granted;
      }
    }
  }

  long producerId() {
    return latest.id();
  }

  /** Whether the id is stuck or has gone back, or the transaction that it met was aborted. */
  boolean mayHaveAborted() {
    return passedOver != null || hadGoneBack || outcomes.containsValue(false);
  }

  /** Whether no denial may hide an open transaction from this fence. */
  boolean hasSeenAll() {
    return unseen.isEmpty();
  }

  /**
   * Throws if one of these has come later than this fence. One that is above an id which is truly
   * stuck has been forgotten by Kafka, and can commit nothing.
   */
  void requireAfter(Collection<Manifest.Producer> writers) {
    if (writers.stream().anyMatch(one -> one.id() == latest.id() && one.epoch() > latest.epoch())) {
      if (passedOver == null) {
        throw new PipelineException("another node has written under " + id);
      }
      requireStillStuck();
    }
  }

  /** For an id that was passed over. */
  void requireStillStuck() {
    if (!isStill(requireNonNull(passedOver))) {
      throw new PipelineException(id + " is no longer stuck, so it is fenced again");
    }
  }

  private boolean isStill(TransactionState stuck) {
    TransactionState state = coordinator.confirmedState(past.partitions().get());
    return TransactionCoordinator.isCompleting(state)
        && producer(state).equals(producer(stuck))
        && state.transactionStartTimeMs() == stuck.transactionStartTimeMs();
  }

  /**
   * A marker that was sent to a broker which then fell silent holds the id for 30 s, and is then
   * sent again. So an abort is waited for: its marker could land where a later commit's is
   * expected.
   */
  private boolean isStuck(TransactionState state) {
    return isStuckForGood(state)
        || (is(state, "PrepareCommit")
            && !mustWait
            && brokerClient.haveLostReplica(awaited(state)));
  }

  /**
   * A coordinator gives up for good at a marker that is refused. That is one of an earlier producer
   * epoch, or an abort under the very epoch that has records open. The partition forgets the later
   * epoch after a day, but the age shows it by then.
   */
  private boolean isStuckForGood(TransactionState state) {
    return System.currentTimeMillis() - state.transactionStartTimeMs() > Transactions.RUN.toMillis()
        || markers.haveFenced(awaited(state), producer(state))
        || (is(state, "PrepareAbort") && markers.haveOpen(awaited(state), producer(state)));
  }

  /**
   * Writes the markers that the coordinator has not, unless it returns false. A tear that results
   * is finished later, and the transactions of later producer epochs are {@link Orphans}.
   */
  private boolean passOver(TransactionState stuck) {
    boolean committed = is(stuck, "PrepareCommit");
    int writtenEpoch = committed ? stuck.producerEpoch() : stuck.producerEpoch() - 1;
    Set<TopicPartition> partitions = awaited(stuck);
    partitions.addAll(past.partitions().get());
    Set<TransactionMarkers.Open> left =
        markers.missing(partitions, stuck.producerId(), unseen::add);
    left.removeIf(open -> open.producerEpoch() > writtenEpoch);
    // Otherwise those might be of the owner's next transaction.
    if (!isStill(stuck)) {
      return false;
    }
    if (!markers.writeIfAllowed(left, committed)) {
      if (isStuckForGood(stuck)) {
        throw TransactionMarkers.needsTheRight(left.iterator().next());
      }
      mustWait = true;
      return false;
    }
    LOG.warn("Kafka cannot complete the last transaction of {}; passing over that id", id);
    passedOver = stuck;
    latest = producer(stuck);
    outcomes.put(writtenEpoch, committed);
    return true;
  }

  private static Manifest.Producer producer(TransactionState state) {
    return new Manifest.Producer(state.producerId(), state.producerEpoch());
  }

  /** The partitions that have not acknowledged their marker. */
  private static Set<TopicPartition> awaited(TransactionState state) {
    Set<TopicPartition> partitions = new HashSet<>();
    for (var topic : state.topics()) {
      topic.partitions().forEach(index -> partitions.add(new TopicPartition(topic.topic(), index)));
    }
    return partitions;
  }

  /**
   * Ends what is open in those of these partitions that were denied at the fence. Call it before
   * they join a transaction, whose marker would end that too. Throws if one is still denied, or if
   * only another fence can settle it.
   */
  void settleUnseen(Collection<TopicPartition> partitions) {
    List<TopicPartition> due = partitions.stream().filter(unseen::contains).toList();
    Map<TopicPartition, Errors> denied = new HashMap<>();
    for (TransactionMarkers.Open open :
        markers.missing(
            due, latest.id(), one -> denied.put(one, Errors.TOPIC_AUTHORIZATION_FAILED))) {
      Boolean committed = outcomes.get(open.producerEpoch());
      if (committed == null) {
        throw new PipelineException(
            "Kafka left a transaction open in %s, so %s is fenced again"
                .formatted(open.partition(), id));
      }
      announce(open, committed);
      markers.write(open, committed);
    }
    Appends.refuseIfDenied(denied);
    due.forEach(unseen::remove);
  }

  /**
   * Acts on, or notes, an outcome that the next request would erase. It also waits until every
   * partition's leader answers, as an abort marker sent to a silent one would block the id for 30
   * s.
   */
  Look look() {
    return search.takeShared().flatMap(this::lookAfter).orElseGet(this::lookAfresh);
  }

  /** Empty if that search has found a transaction open whose outcome has to be seen first. */
  private Optional<Look> lookAfter(OpenSearch.Result earlier) {
    TransactionState state = coordinator.presentState();
    if (state.errorCode() != Errors.NONE.code()
        || TransactionCoordinator.isCompleting(state)
        || !earlier.producers().openOf(state.producerId()).stream()
            .allMatch(
                open -> is(state, "Ongoing") && open.producerEpoch() == state.producerEpoch())) {
      return Optional.empty();
    }
    noteOutcome(state);
    int usedEpoch = noteUnseen(earlier).epochs().getOrDefault(state.producerId(), -1);
    return Optional.of(new Look(state, Set.of(), coordinator.broker(), usedEpoch));
  }

  /** Returns whether the state tells how the producer epoch before its own has ended. */
  private boolean noteOutcome(TransactionState state) {
    boolean tells = is(state, "Empty") || is(state, "CompleteAbort");
    if (tells) {
      outcomes.put(state.producerEpoch() - 1, is(state, "Empty"));
    }
    return tells;
  }

  private Look lookAfresh() {
    TransactionState state = coordinator.state(this::isStuck);
    while (state.errorCode() == Errors.NONE.code() && !TransactionCoordinator.isCompleting(state)) {
      TransactionMarkers.Producers producers = noteUnseen(search.run());
      Set<TransactionMarkers.Open> left = producers.openOf(state.producerId());
      int epoch = state.producerEpoch();
      if (noteOutcome(state)) {
        boolean committed = is(state, "Empty");
        end(left.stream().filter(open -> open.producerEpoch() == epoch - 1).toList(), committed);
      }
      if (is(state, "Ongoing")
          && left.stream().anyMatch(open -> open.producerEpoch() + 2 <= epoch)) {
        past.disown().run();
      }
      // That can have waited long for a partition's leader, and so can another successor.
      TransactionState now = coordinator.state(this::isStuck);
      if (now.producerEpoch() == state.producerEpoch()) {
        left.removeIf(
            open -> !is(now, "CompleteCommit") || open.producerEpoch() != now.producerEpoch());
        return new Look(
            now, left, coordinator.broker(), producers.epochs().getOrDefault(now.producerId(), -1));
      }
      state = now;
    }
    return new Look(state, Set.of(), null, -1);
  }

  /** Empty if it is time to look and ask again. */
  Optional<ProducerEpoch> request(Look earlier, int timeoutMillis, Retries retries) {
    var request =
        new InitProducerIdRequestData()
            .setTransactionalId(id)
            .setTransactionTimeoutMs(timeoutMillis);
    AbstractResponse response =
        coordinator.ask(new InitProducerIdRequest.Builder(request), retries);
    if (Retries.cause(response) != Errors.NONE) {
      coordinator.failed(Retries.cause(response), retries);
      return Optional.empty();
    }
    var granted = ((InitProducerIdResponse) requireNonNull(response)).data();
    if (earlier.state().errorCode() == Errors.NONE.code()) {
      // A deposed coordinator could have spoken of an earlier commit, but could grant no producer
      // epoch.
      boolean trusted = Objects.equals(earlier.witness(), coordinator.broker());
      settleBelow(granted, earlier.state().producerId(), trusted ? earlier.committed() : Set.of());
    }
    if (!unwritten.isEmpty()) {
      endThroughCoordinator(granted, retries);
      return Optional.empty();
    }
    if (granted.producerId() == earlier.state().producerId()
        && granted.producerEpoch() <= earlier.usedEpoch()) {
      hadGoneBack = true;
      return Optional.empty();
    }
    return Optional.of(
        new ProducerEpoch(
            id,
            coordinator,
            granted.producerId(),
            granted.producerEpoch(),
            new ConcurrentHashMap<>()));
  }

  /** Only the last transaction can lack markers, so all have one outcome. */
  private void endThroughCoordinator(InitProducerIdResponseData granted, Retries retries) {
    for (TransactionMarkers.Open open : unwritten.keySet()) {
      if (open.producerId() != granted.producerId()) {
        throw retries.fatal(Errors.CLUSTER_AUTHORIZATION_FAILED);
      } else if (open.producerEpoch() + 2 > granted.producerEpoch()) {
        return;
      }
    }
    boolean commit = !unwritten.containsValue(false);
    List<TopicPartition> partitions =
        unwritten.keySet().stream().map(TransactionMarkers.Open::partition).toList();
    coordinator.insist(
        AddPartitionsToTxnRequest.Builder.forClient(
            id, granted.producerId(), granted.producerEpoch(), partitions),
        Errors.NONE,
        retries);
    var end =
        new EndTxnRequestData()
            .setTransactionalId(id)
            .setProducerId(granted.producerId())
            .setProducerEpoch(granted.producerEpoch())
            .setCommitted(commit);
    try {
      coordinator.insist(new EndTxnRequest.Builder(end, false), Errors.NONE, retries);
    } catch (PipelineException e) {
      // Another successor, who had looked earlier, may have aborted it.
      if (commit) {
        past.disown().run();
      }
      throw e;
    }
  }

  /**
   * The producer id changes when its producer epochs run out. A later producer epoch is a
   * successor's.
   */
  private void settleBelow(
      InitProducerIdResponseData granted,
      long earlierId,
      Set<TransactionMarkers.Open> seenCommitted) {
    boolean sameId = granted.producerId() == earlierId;
    if (sameId) {
      outcomes.put(granted.producerEpoch() - 1, true);
    } else {
      outcomes.clear();
    }
    List<TransactionMarkers.Open> left =
        noteUnseen(search.runAndShare()).openOf(earlierId).stream()
            .filter(open -> !sameId || open.producerEpoch() < granted.producerEpoch())
            .toList();
    unwritten.keySet().retainAll(left);
    if (unwritten.keySet().containsAll(left)) {
      return;
    }
    boolean committed =
        seenCommitted.containsAll(left)
            || left.stream()
                .allMatch(open -> sameId && open.producerEpoch() + 1 == granted.producerEpoch());
    if (!committed) {
      LOG.warn("Kafka lost a transaction's markers, and no longer knows how it ended");
      past.disown().run();
    }
    end(left, committed);
  }

  private static boolean is(TransactionState state, String name) {
    return state.transactionState().equals(name);
  }

  private TransactionMarkers.Producers noteUnseen(OpenSearch.Result found) {
    unseen.clear();
    unseen.addAll(found.unseen());
    return found.producers();
  }

  private void end(List<TransactionMarkers.Open> all, boolean commit) {
    all.forEach(open -> announce(open, commit));
    if (!markers.writeIfAllowed(all, commit)) {
      all.forEach(open -> unwritten.put(open, commit));
    }
  }

  private static void announce(TransactionMarkers.Open open, boolean commit) {
    LOG.warn(
        "Kafka left a transaction open in {}; {} it",
        open.partition(),
        commit ? "committing" : "aborting");
  }
}
