package dev.tidemark.kafka.protocol.send;

import static java.util.Objects.requireNonNull;

import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.kafka.common.RefusedWriteException;
import dev.tidemark.kafka.protocol.connection.Appends;
import dev.tidemark.kafka.protocol.connection.BrokerClient;
import dev.tidemark.kafka.protocol.connection.Destinations;
import dev.tidemark.kafka.protocol.connection.Futures;
import dev.tidemark.kafka.protocol.connection.Outcome;
import dev.tidemark.kafka.protocol.send.StepTimes.Step;
import dev.tidemark.merge.delivery.Destination;
import dev.tidemark.merge.delivery.Manifest;
import dev.tidemark.merge.delivery.Offsets;
import dev.tidemark.merge.delivery.Written;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Whichever of an owner's transactions is open. A refusal does not end it: what was refused comes
 * back, and the other partitions go on. For one thread at a time.
 */
public final class OpenTransaction implements AutoCloseable {
  /** How a shard keeps its topics fit to be written to. */
  public interface Upkeep {
    /** Makes anew those that have been deleted, if it may. */
    void recreate();

    /** Looks at topics that a broker may have made, and mends them if they are the pipeline's. */
    void mend(Set<String> topics);

    /** Why the topic must not be written to, whatever Kafka would say. */
    Optional<String> refusal(String topic);
  }

  private final BrokerClient brokerClient;
  private final Transactions transactions;
  private final Upkeep upkeep;
  private final Elections elections;
  private final Intents intents;
  private final StepTimes times;
  private final Map<TopicPartition, Long> ends = new HashMap<>();
  private final Set<TopicPartition> vetted = new HashSet<>();
  private final Map<Destination, Manifest.Part> parts = new HashMap<>();

  /** Where this owner's records end, in whichever transaction. */
  private final Map<TopicPartition, Long> reached = new HashMap<>();

  private final ExecutorService encoder =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("small-batches").daemon().factory());

  private boolean hasManifest;
  private volatile boolean isCompleting;

  /** Takes over the client, which is that of the transactions, and the intents. */
  public OpenTransaction(
      BrokerClient brokerClient,
      Transactions transactions,
      Upkeep upkeep,
      Elections elections,
      Intents intents) {
    this.brokerClient = brokerClient;
    this.transactions = transactions;
    this.upkeep = upkeep;
    this.elections = elections;
    this.intents = intents;
    times = new StepTimes(brokerClient.waits(), System::nanoTime);
  }

  /** Empties the queues, and stores what their topics take. */
  public Map<TopicPartition, Outcome> offer(
      Map<TopicPartition, Deque<PendingBatch>> queues, LongConsumer release) {
    return offer(queues, Set.of(), release);
  }

  /** As above. The partitions that will be written to {@code later} join in the same request. */
  Map<TopicPartition, Outcome> offer(
      Map<TopicPartition, Deque<PendingBatch>> queues,
      Set<TopicPartition> later,
      LongConsumer release) {
    times.ended(Step.IDLE);
    Map<TopicPartition, Outcome> outcomes = new HashMap<>();
    Set<TopicPartition> fresh = new HashSet<>(queues.keySet());
    fresh.removeAll(vetted);
    mend(fresh);
    vetted.addAll(fresh);
    whileEncoding(queues, () -> intents.during(queues.keySet(), () -> join(queues.keySet(), later)))
        .forEach((partition, why) ->
            outcomes.put(
                partition,
                Writes.leaveOut(requireNonNull(queues.remove(partition)), why, release)));
    brokerClient.leaders(fresh); // Learns their ids, even if only spare clients write there.
    Map<TopicPartition, Long> electedBefore =
        queues.keySet().stream().collect(Collectors.toMap(at -> at, elections::of));
    var appends = new Appends(brokerClient, transactions.id(), upkeep::recreate);
    Map<TopicPartition, Outcome> sent =
        Writes.store(queues, transactions::number, appends, release);
    times.ended(hasManifest ? Step.OFFSETS : Step.RECORDS);
    requireFit(
        sent.keySet().stream()
            .filter(at -> !fresh.contains(at) && requireNonNull(sent.get(at)).offset() == 0)
            .collect(Collectors.toSet()));
    sent.forEach((partition, outcome) -> {
      if (!outcome.rest().isEmpty()) {
        transactions.takeBack(partition, outcome.rest().getFirst());
      }
      Written at = outcome.written();
      if (at != null) {
        ends.put(partition, at.end());
        reached.put(partition, at.end());
        parts.merge(
            Destinations.of(partition),
            new Manifest.Part(
                at.first(),
                at.end() - 1,
                at.end() - at.offset(),
                transactions.lastSequence(partition, 0)),
            Manifest.Part::and);
        // A spare client may have last heard of an earlier topic of that name.
        at =
            at.in(
                brokerClient.topicId(partition.topic()),
                requireNonNull(electedBefore.get(partition)));
      } else {
        at = nothingAtTheEnd(Destinations.of(partition));
      }
      outcomes.put(partition, new Outcome(at, outcome.rest(), outcome.refusal()));
    });
    return outcomes;
  }

  /** As {@link #offer}, for topics that the whole shard needs. Throws if one refuses anything. */
  public Map<TopicPartition, Written> store(
      Map<TopicPartition, Deque<PendingBatch>> queues, LongConsumer release) {
    Map<TopicPartition, Written> stored = new HashMap<>();
    offer(queues, release)
        .forEach((at, outcome) -> stored.put(at, requireNonNull(outcome.orThrow().written())));
    return stored;
  }

  /** Lists what has been stored, and these batches, which are to be stored last. */
  public Manifest manifest(Map<TopicPartition, Deque<PendingBatch>> coming, boolean finishes) {
    hasManifest = true;
    // The producer can change as a transaction opens.
    var _ = join(Set.of(), coming.keySet());
    SortedMap<Destination, Manifest.Part> all = new TreeMap<>(parts);
    coming.forEach((partition, queue) -> {
      if (!partition.equals(elections.checkpoints())) {
        int records = queue.stream().mapToInt(batch -> batch.batch().records()).sum();
        long from = reached.getOrDefault(partition, 0L);
        all.merge(
            Destinations.of(partition),
            new Manifest.Part(from, from, records, transactions.lastSequence(partition, records)),
            Manifest.Part::and);
      }
    });
    all.remove(Destinations.of(elections.checkpoints()));
    return new Manifest(transactions.producer(), finishes, all);
  }

  /** Call it only before the first turn. */
  public void commit() {
    commit(List.of());
  }

  /**
   * Returns once the next may begin. The actions wait for that, as a coordinator can accept a
   * commit that its forerunner has aborted.
   */
  void commit(List<Runnable> actions) {
    transactions.commit(ends);
    times.ended(Step.REQUEST);
    transactions.settle();
    times.ended(Step.MARKERS);
    isCompleting = true;
    // Before the next turn is taken, so that it carries what arrives meanwhile.
    intents.committed(ends.keySet(), transactions::awaitCompletion);
    isCompleting = false;
    times.ended(Step.COMPLETION);
    times.committed(transactions.id(), ends.size(), brokerClient.lostBrokers());
    actions.forEach(Runnable::run);
    ends.clear();
    parts.clear();
    hasManifest = false;
  }

  /** Whether a commit is in its last step. For any thread. */
  boolean isCompleting() {
    return isCompleting;
  }

  /** Commits this and nothing else, and returns where it is. Call it only before the first turn. */
  public Written commitAlone(PendingBatch batch) {
    Map<TopicPartition, Deque<PendingBatch>> queues = new HashMap<>();
    queues.put(batch.partition(), new ArrayDeque<>(List.of(batch)));
    Written written = requireNonNull(store(queues, _ -> {}).get(batch.partition()));
    commit();
    return written;
  }

  /** Its topic needs no look before the first write. Call it only before the first turn. */
  public void trust(TopicPartition partition) {
    vetted.add(partition);
  }

  @Override
  public void close() {
    encoder.shutdownNow();
    intents.close();
    brokerClient.close();
  }

  /** The encoders take the large batches. Small ones would wait there behind other shards'. */
  private <T> T whileEncoding(Map<TopicPartition, Deque<PendingBatch>> queues, Supplier<T> step) {
    List<PendingBatch> batches = queues.values().stream().flatMap(Deque::stream).toList();
    batches.forEach(PendingBatch::encodeAhead);
    var encoded = CompletableFuture.runAsync(() -> batches.forEach(PendingBatch::batch), encoder);
    T result = step.get();
    times.ended(Step.JOIN);
    Futures.await("write to Kafka", encoded);
    times.ended(Step.ENCODING);
    return result;
  }

  /** Where the commit's marker will go, in a partition that has joined and taken no record. */
  private @Nullable Written nothingAtTheEnd(Destination joined) {
    Offsets.Next end = Destinations.ends(brokerClient, Set.of(joined)).get(joined);
    return end == null ? null : new Written(end.topicId(), end.offset(), end.offset());
  }

  /** Returns those of the {@code wanted} that cannot join. The {@code needed} must. */
  private Map<TopicPartition, RefusedWriteException> join(
      Set<TopicPartition> wanted, Set<TopicPartition> needed) {
    Map<TopicPartition, RefusedWriteException> refused = new HashMap<>();
    for (TopicPartition partition : wanted) {
      upkeep
          .refusal(partition.topic())
          .ifPresent(reason ->
              refused.put(partition, RefusedWriteException.ofUnfit(partition.topic(), reason)));
    }
    while (true) {
      Set<TopicPartition> all = new HashSet<>(wanted);
      all.removeAll(refused.keySet());
      all.addAll(needed);
      try {
        transactions.join(all, upkeep::recreate);
        return refused;
      } catch (RefusedWriteException e) {
        if (needed.stream().anyMatch(partition -> e.topics().contains(partition.topic()))) {
          throw e;
        }
        all.stream()
            .filter(partition -> e.topics().contains(partition.topic()))
            .forEach(partition -> refused.put(partition, e.about(partition.topic())));
      }
    }
  }

  private void mend(Set<TopicPartition> partitions) {
    if (!partitions.isEmpty()) {
      upkeep.mend(partitions.stream().map(TopicPartition::topic).collect(Collectors.toSet()));
      // The id that is saved with their offsets must be that of the present topic.
      if (partitions.stream().anyMatch(one -> brokerClient.topicId(one.topic()) != 0)) {
        brokerClient.refresh();
      }
    }
  }

  /** They have begun anew. A record in an unfit topic is aborted, and the next owner parks it. */
  private void requireFit(Set<TopicPartition> partitions) {
    mend(partitions);
    for (TopicPartition partition : partitions) {
      Optional<String> refusal = upkeep.refusal(partition.topic());
      if (refusal.isPresent()) {
        throw new PipelineException(refusal.get());
      }
    }
  }
}
