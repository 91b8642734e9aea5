package dev.tidemark.kafka.protocol.send;

import dev.tidemark.kafka.protocol.connection.BrokerClient;
import dev.tidemark.kafka.protocol.connection.Futures;
import dev.tidemark.kafka.protocol.connection.OffsetLookup;
import dev.tidemark.kafka.protocol.connection.Retries;
import dev.tidemark.merge.delivery.CommitScan;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;

/**
 * Records which partitions a transaction is about to write to, for the {@link CommitScan} of a
 * successor. For one thread at a time.
 */
public final class Intents implements AutoCloseable {
  /** A partition that was written to so recently is taken to have its marker, to save a request. */
  private static final long RECENT_NANOS = Duration.ofSeconds(1).toNanos();

  /** The write that follows deals with these. */
  private static final Set<Errors> HIDDEN =
      Set.of(Errors.UNKNOWN_TOPIC_OR_PARTITION, Errors.TOPIC_AUTHORIZATION_FAILED);

  private final BrokerClient brokerClient;
  private final ToLongFunction<TopicPartition> committedEnd;
  private final Consumer<Set<TopicPartition>> store;
  private final Set<TopicPartition> covered = new HashSet<>();
  private final Map<TopicPartition, Long> committedNanos = new HashMap<>();
  private final ExecutorService thread =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("intents").daemon().factory());

  /** {@code store} returns once Kafka has the intent, and must work on any thread. */
  public Intents(
      BrokerClient brokerClient,
      ToLongFunction<TopicPartition> committedEnd,
      Consumer<Set<TopicPartition>> store) {
    this.brokerClient = brokerClient;
    this.committedEnd = committedEnd;
    this.store = store;
  }

  /**
   * Stores the intent while the partitions join the transaction, which takes as long.
   *
   * @param join returns those that cannot, and so does this
   */
  <T> Map<TopicPartition, T> during(
      Set<TopicPartition> wanted, Supplier<Map<TopicPartition, T>> join) {
    Set<TopicPartition> due = new HashSet<>(wanted);
    due.removeIf(one -> covered.contains(one) || committedEnd.applyAsLong(one) == 0);
    Set<TopicPartition> hidden = leaveOutExpired(due);
    due.removeAll(hidden);
    var stored = CompletableFuture.runAsync(() -> storeAny(due), thread);
    Map<TopicPartition, T> refused = join.get();
    Futures.await("write to Kafka", stored);
    hidden.removeAll(refused.keySet());
    storeAny(hidden);
    wanted.stream().filter(one -> !refused.containsKey(one)).forEach(covered::add);
    return refused;
  }

  /**
   * Call once a commit's markers are replicated in these partitions. An empty intent records that,
   * while the commit completes. Without it the abort marker of a transaction that has written
   * nothing would directly follow the commit's, as that of a torn commit does.
   */
  void committed(Set<TopicPartition> written, Runnable complete) {
    long nowNanos = System.nanoTime();
    written.forEach(one -> committedNanos.put(one, nowNanos));
    covered.clear();
    var stored =
        written.stream().anyMatch(one -> committedEnd.applyAsLong(one) > 0)
            ? CompletableFuture.runAsync(() -> store.accept(Set.of()), thread)
            : CompletableFuture.allOf();
    complete.run();
    Futures.await("write to Kafka", stored);
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }

  /** Returns those that it could not look at. */
  private Set<TopicPartition> leaveOutExpired(Set<TopicPartition> due) {
    long nowNanos = System.nanoTime();
    committedNanos.values().removeIf(nanos -> nowNanos - nanos > RECENT_NANOS);
    Set<TopicPartition> left = new HashSet<>(due);
    left.removeAll(committedNanos.keySet());
    Retries retries = brokerClient.retries("write to Kafka");
    while (!left.isEmpty()) {
      OffsetLookup.Answer starts = OffsetLookup.START.ask(brokerClient, left);
      left.removeAll(starts.offsets().keySet());
      due.removeIf(one -> starts.offsets().getOrDefault(one, 0L) >= committedEnd.applyAsLong(one));
      if (left.isEmpty() || HIDDEN.contains(starts.error())) {
        break;
      }
      retries.failed(starts.error());
    }
    return left;
  }

  private void storeAny(Set<TopicPartition> partitions) {
    if (!partitions.isEmpty()) {
      store.accept(partitions);
    }
  }
}
