package dev.tidemark.kafka.protocol.send;

import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.kafka.protocol.batch.EncodedBatch;
import dev.tidemark.kafka.protocol.connection.Appends;
import dev.tidemark.kafka.protocol.connection.BrokerClient;
import dev.tidemark.kafka.protocol.connection.OffsetLookup;
import dev.tidemark.kafka.protocol.connection.Retries;
import dev.tidemark.merge.delivery.Manifest;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.AddPartitionsToTxnRequest;
import org.apache.kafka.common.requests.AddPartitionsToTxnResponse;
import org.apache.kafka.common.requests.EndTxnRequest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One owner's run of transactions, of which at most one is open.
 *
 * <p>It speaks the protocol in which the client names its partitions. There, a late copy of a
 * commit request could commit the next transaction half way. So no transaction follows under an id
 * whose request got no answer. That request is still repeated until it has one, as a dying
 * coordinator may have committed some partitions, and a fence would abort the others.
 *
 * <p>Kafka can lose {@link TransactionMarkers}. No transaction begins before all markers of the
 * last are replicated, so only the last can lack any, and the next producer epoch's {@link
 * ProducerFencer} writes them.
 *
 * <p>A marker on its way to a broker that dies silently blocks its transactional id for 30 s. For
 * that and for an unanswered request there is a spare id. The owner sees to the markers, goes on
 * under the spare, and returns to the main id when that is free. If the spare is blocked too
 * meanwhile, the owner ends, and its successor passes over both. See {@link TransactionalIds}.
 */
public final class Transactions {
  /** A commit that takes longer than this to complete may never, or only much later. */
  static final long OVERDUE_NANOS = Duration.ofSeconds(1).toNanos();

  /**
   * A partition forgets a producer epoch that has been idle there for a day, and the coordinator
   * forgets the spare id after a week. A new run renews both.
   */
  static final Duration RUN = Duration.ofHours(12);

  private static final long RETURN_LOOK_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long MAX_MARKER_MILLIS = 20;
  private static final long MAX_LOOK_MILLIS = 50;

  /**
   * The pause between two looks at a commit is this part of the wait so far, so it adds little. It
   * is at least this part of what the request took, as each step takes about as long.
   */
  private static final int LOOK_PART = 12;

  /** A look at many partitions loads the brokers, so the pause is longer then. */
  private static final int PARTITIONS_PER_LOOK_MILLI = 32;

  private static final long OVERDUE_LOOK_NANOS = Duration.ofMillis(250).toNanos();
  private static final Logger LOG = LoggerFactory.getLogger(Transactions.class);

  private final BrokerClient brokerClient;
  private final TransactionMarkers markers;
  private final Set<TopicPartition> joined = new HashSet<>();
  private final TransactionalIds ids;
  private final Orphans orphans;
  private volatile ProducerEpoch own;
  private final long renewNanos;
  private long returnLookNanos;

  /** Where the last commit's records end, in the partitions that may yet lose its marker. */
  private final Map<TopicPartition, Long> unsettled = new HashMap<>();

  private Set<TopicPartition> committedIn = Set.of();
  private long askedNanos;
  private long committedNanos;

  /** Whether there has been a commit that is not known to be complete. */
  private boolean isCommitting;

  /** Whether a request to commit got no answer, and so may yet arrive. */
  private boolean mayArriveLate;

  /** The brokers that Kafka had given up when the last transaction began. */
  private Set<Integer> lostBefore = Set.of();

  private long overdueLookNanos = System.nanoTime();

  /** How long markers have lately taken. Asking for them sooner only loads the brokers. */
  private long markerMillis;

  /** Fences earlier owners, and returns once their last transaction is settled everywhere. */
  public Transactions(
      BrokerClient brokerClient, String id, int timeoutMillis, ProducerFencer.Past past) {
    this.brokerClient = brokerClient;
    markers = new TransactionMarkers(brokerClient);
    renewNanos = System.nanoTime() + RUN.toNanos();
    ids = new TransactionalIds(brokerClient, id, timeoutMillis, past);
    orphans = new Orphans(brokerClient, id, past.ownsTopic());
    own = ids.main();
  }

  /** It changes only between transactions. May be called from any thread. */
  String id() {
    return own.id();
  }

  long producerId() {
    return own.producerId();
  }

  /**
   * Whether nobody has fenced it. May be called from any thread, with a client of that thread's.
   */
  public boolean isCurrent(BrokerClient other) {
    ProducerEpoch mine = own;
    var state = new TransactionCoordinator(other, mine.id()).presentState();
    // A successor passes over an id that is stuck, and fences only the others.
    return mine.isIn(state)
        && (!TransactionCoordinator.isCompleting(state) || ids.areAllHeld(other));
  }

  /**
   * Throws if one of those that have written the shard's checkpoints has not been fenced. That can
   * be only if a deposed coordinator has made an id seem stuck, to this owner or to that one.
   */
  public void requireFenced(Collection<Manifest.Producer> writers) {
    ids.requireFenced(writers);
  }

  /** As {@link TransactionalIds#producerIdsAfter}. */
  public Set<Long> producerIdsAfter(long producerId) {
    return ids.producerIdsAfter(producerId);
  }

  /** Brings partitions into the open transaction, or opens one. */
  void join(Collection<TopicPartition> partitions, Runnable recreateTopics) {
    awaitCompletion();
    if (joined.isEmpty()) {
      lostBefore = brokerClient.lostBrokers();
      if (System.nanoTime() - renewNanos > 0) {
        throw new PipelineException("it is time to renew " + id() + ", which is no fault");
      }
      returnToMainIdIfFree();
    }
    List<TopicPartition> fresh = partitions.stream().filter(one -> !joined.contains(one)).toList();
    ids.settleUnseen(fresh);
    Retries retries = brokerClient.retries("write for " + id()).ifTopicIsMissing(recreateTopics);
    while (!fresh.isEmpty()) {
      var request =
          AddPartitionsToTxnRequest.Builder.forClient(
              id(), own.producerId(), own.producerEpoch(), fresh);
      AbstractResponse response = own.coordinator().ask(request, retries);
      if (response instanceof AddPartitionsToTxnResponse answer) {
        answer.errors().values().forEach(Appends::refuseIfDenied);
      }
      Errors error = Retries.cause(response);
      if (error == Errors.NONE) {
        joined.addAll(fresh);
        return;
      }
      own.coordinator().failed(error, retries);
    }
  }

  Manifest.Producer producer() {
    return new Manifest.Producer(own.producerId(), own.producerEpoch());
  }

  /** The sequence number of the partition's last record, once so many more have been numbered. */
  int lastSequence(TopicPartition partition, int more) {
    return DefaultRecordBatch.decrementSequence(
        DefaultRecordBatch.incrementSequence(own.sequences().getOrDefault(partition, 0), more), 1);
  }

  /** For a batch of the open transaction. */
  MemoryRecords number(TopicPartition partition, EncodedBatch batch) {
    int sequence = own.sequences().getOrDefault(partition, 0);
    own.sequences().put(partition, DefaultRecordBatch.incrementSequence(sequence, batch.records()));
    return batch.seal(own.producerId(), own.producerEpoch(), sequence);
  }

  /** This batch and all after it were certainly not stored, so their numbers are used again. */
  void takeBack(TopicPartition partition, MemoryRecords first) {
    own.sequences().put(partition, first.firstBatch().baseSequence());
  }

  /** Call only when every batch has been acknowledged, with the offsets after the last ones. */
  void commit(Map<TopicPartition, Long> ends) {
    EndTxnRequestData request =
        new EndTxnRequestData()
            .setTransactionalId(id())
            .setProducerId(own.producerId())
            .setProducerEpoch(own.producerEpoch())
            .setCommitted(true);
    Retries retries = brokerClient.retries("commit for " + id());
    askedNanos = System.nanoTime();
    while (!joined.isEmpty()) {
      AbstractResponse response =
          own.coordinator().ask(new EndTxnRequest.Builder(request, false), retries);
      Errors error = Retries.cause(response);
      mayArriveLate |= response == null;
      if (error == Errors.NONE) {
        unsettled.putAll(ends);
        committedIn = Set.copyOf(ends.keySet());
        committedNanos = System.nanoTime();
        isCommitting = true;
        overdueLookNanos = committedNanos + OVERDUE_NANOS;
        joined.clear();
      } else {
        own.coordinator().failed(error, retries);
      }
    }
  }

  /** Returns once the commit is certain, and the next transaction may begin. */
  void awaitCompletion() {
    settle();
    Retries retries = brokerClient.retries("complete a commit for " + id());
    while (isCommitting && isCompleting()) {
      pauseBetweenLooks(retries, Stream.ofNullable(own.coordinator().broker()).toList());
      if (isOverdueLookDue()) {
        requireNoAbort();
        if (brokerClient.hasLostBesides(lostBefore)) {
          leaveStuckId(Set.of());
        }
      }
    }
    if (mayArriveLate) {
      changeOver("Kafka answered a commit for " + id() + " only when asked again");
    }
    // It may have been stuck meanwhile, and passed over by a successor.
    if (isCommitting && System.nanoTime() - askedNanos > OVERDUE_NANOS) {
      ids.confirmOwner();
    }
    isCommitting = false;
  }

  /** Returns once the last commit's markers are replicated wherever it has records. */
  void settle() {
    Retries retries = brokerClient.retries("complete a commit for " + id());
    if (!unsettled.isEmpty()) {
      brokerClient.pause(markerMillis - (System.nanoTime() - committedNanos) / 1_000_000);
      markerMillis = markerMillis * 3 / 4;
    }
    while (!unsettled.isEmpty()) {
      Map<TopicPartition, Long> stable =
          OffsetLookup.STABLE.ask(brokerClient, unsettled.keySet()).offsets();
      unsettled.entrySet().removeIf(end -> stable.getOrDefault(end.getKey(), 0L) >= end.getValue());
      if (!unsettled.isEmpty()) {
        markerMillis =
            Math.min(MAX_MARKER_MILLIS, (System.nanoTime() - committedNanos) / 1_000_000);
        pauseBetweenLooks(retries, brokerClient.leaders(unsettled.keySet()).values());
        if (isOverdueLookDue()) {
          settleOverdue();
        }
      }
    }
  }

  private void pauseBetweenLooks(Retries retries, Collection<Node> awaited) {
    long waitedMillis = retries.requirePatience(Errors.CONCURRENT_TRANSACTIONS);
    long stepMillis = Math.max(waitedMillis, (committedNanos - askedNanos) / 1_000_000);
    long millis = Math.max(stepMillis / LOOK_PART, unsettled.size() / PARTITIONS_PER_LOOK_MILLI);
    long pauseMillis = Math.clamp(millis, 1, MAX_LOOK_MILLIS);
    Set.copyOf(awaited).forEach(broker -> brokerClient.waits().add(broker, pauseMillis));
    brokerClient.pause(pauseMillis);
  }

  /** A look for the cause of a wait takes several requests, so it is made only now and then. */
  private boolean isOverdueLookDue() {
    boolean isDue = System.nanoTime() - overdueLookNanos > 0;
    if (isDue) {
      overdueLookNanos = System.nanoTime() + OVERDUE_LOOK_NANOS;
    }
    return isDue;
  }

  /** What is still open after the coordinator has sent all its markers will get none. */
  private void settleOverdue() {
    if (!isCompleting()) {
      if (!leftOpen().isEmpty()) {
        throw new PipelineException("Kafka lost part of a commit for " + id());
      }
      requireNoOrphan();
      unsettled.clear();
      return;
    }
    requireNoAbort();
    if (brokerClient.hasLostBesides(lostBefore)) {
      leaveStuckId(leftOpen());
    } else {
      brokerClient.refresh();
    }
  }

  /** It would hide this commit from consumers, and only a takeover can end it. */
  private void requireNoOrphan() {
    for (TransactionMarkers.Open open : orphans.openIn(unsettled.keySet())) {
      if (orphans.isTheShards(open)) {
        throw new PipelineException("another owner's transaction is open in " + open.partition());
      }
    }
  }

  private Set<TransactionMarkers.Open> leftOpen() {
    Set<TransactionMarkers.Open> open = markers.missing(unsettled.keySet(), own.producerId());
    open.removeIf(one -> one.producerEpoch() != own.producerEpoch());
    return open;
  }

  private boolean isCompleting() {
    return TransactionCoordinator.isCompleting(own.coordinator().presentState());
  }

  /** A commit never completes where a former coordinator has aborted it. */
  private void requireNoAbort() {
    if (markers.haveFenced(committedIn, producer())) {
      throw new PipelineException("Kafka aborted part of a commit for " + id());
    }
  }

  private void leaveStuckId(Set<TransactionMarkers.Open> open) {
    requireNoAbort();
    markers.write(open, /* commit= */ true);
    unsettled.clear();
    changeOver("A commit for " + id() + " waits for a dead broker");
  }

  private void changeOver(String why) {
    if (isOnSpare()) {
      throw new PipelineException(why);
    }
    LOG.warn("{}; going on under its spare id", why);
    own = ids.spare();
    isCommitting = false;
    mayArriveLate = false;
    returnLookNanos = System.nanoTime() + RETURN_LOOK_NANOS;
  }

  private void returnToMainIdIfFree() {
    if (isOnSpare() && System.nanoTime() - returnLookNanos > 0) {
      returnLookNanos = System.nanoTime() + RETURN_LOOK_NANOS;
      if (ids.renew()) {
        own = ids.main();
        LOG.info("Going on under {} again", id());
      }
    }
  }

  private boolean isOnSpare() {
    return !id().equals(ids.mainId());
  }
}
