package dev.tidemark.checker.consumer;

import dev.tidemark.checker.evidence.Deadline;
import dev.tidemark.checker.evidence.Hold;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;

/** A stock consumer on a thread of its own. It reads each matching topic from its beginning. */
public final class Subscription implements AutoCloseable {
  private static final Duration CALL = Duration.ofSeconds(2);
  private static final long LISTING_NANOS = 1_000_000_000;

  private final Map<String, Object> connection;
  private final Map<String, Object> properties;
  private final Predicate<String> topics;
  private volatile Predicate<TopicPartition> share = _ -> true;
  private final Consumer<List<ConsumerRecord<byte[], byte[]>>> sink;
  private volatile Consumer<TopicPartition> skipped = _ -> {};
  private final Thread thread = Thread.ofPlatform().name("checker-kafka").unstarted(this::run);
  private final ReentrantLock sinkLock = new ReentrantLock(true);
  private final Map<TopicPartition, Long> awaited = new ConcurrentHashMap<>();
  private final ExecutorService sinkThread =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("checker-sink").daemon().factory());

  /** The sink works on one batch while the next is fetched. */
  private CompletableFuture<Void> sinking = CompletableFuture.completedFuture(null);

  private volatile boolean closed;
  private volatile @Nullable RuntimeException failure;

  public Subscription(
      Map<String, Object> connection,
      boolean committed,
      Predicate<String> topics,
      Consumer<List<ConsumerRecord<byte[], byte[]>>> sink) {
    this.connection = connection;
    properties = new HashMap<>(connection);
    properties.put("isolation.level", committed ? "read_committed" : "read_uncommitted");
    properties.put("auto.offset.reset", "earliest");
    properties.put("allow.auto.create.topics", false);
    properties.put("max.poll.records", 10_000);
    properties.put("fetch.max.bytes", 8 << 20);
    properties.put("receive.buffer.bytes", -1);
    // Otherwise the broker answers each consumer after every write, at a cost to the pipeline under
    // test.
    properties.put("fetch.min.bytes", 256 << 10);
    properties.put("fetch.max.wait.ms", 100);
    this.topics = topics;
    this.sink = sink;
    thread.setDaemon(true);
  }

  /** Reads a pipeline's reports, and tells {@code progress} of any that are deleted unread. */
  public static Subscription toReports(
      Map<String, Object> connection, String pipeline, Progress progress) {
    Subscription reports =
        new Subscription(
            connection,
            true,
            (pipeline + ".progress")::equals,
            batch -> batch.forEach(record -> progress.add(record.value())));
    reports.properties.put("auto.offset.reset", "none");
    reports.skipped = partition -> progress.skipped(partition.partition());
    return reports;
  }

  /** Leaves the other partitions to other consumers. Call it before {@link #start}. */
  public Subscription only(Predicate<TopicPartition> partitions) {
    share = partitions;
    return this;
  }

  public void start() {
    if (thread.getState() == Thread.State.NEW) {
      thread.start();
    }
  }

  /** Waits until the sink has had all that the topics hold now. */
  public void readToEnd(Deadline deadline) throws TimeoutException {
    awaited.putAll(deadline.retry(() -> TopicEnds.of(connection, topics, share)));
    while (!awaited.isEmpty()) {
      requireAlive();
      deadline.pause(
          () -> "cannot read to the end of " + awaited.keySet().stream().limit(3).toList());
    }
  }

  public void requireAlive() {
    if (failure != null) {
      throw new IllegalStateException("the checker's consumer failed", failure);
    }
  }

  /** Keeps records from the sink until the result is closed. */
  public Hold hold() {
    sinkLock.lock();
    return sinkLock::unlock;
  }

  private void run() {
    KafkaConsumer<byte[], byte[]> consumer = null;
    try {
      consumer =
          new KafkaConsumer<>(properties, new ByteArrayDeserializer(), new ByteArrayDeserializer());
      long listAtNanos = System.nanoTime();
      while (!closed) {
        try {
          if (System.nanoTime() - listAtNanos >= 0) {
            listAtNanos = System.nanoTime() + LISTING_NANOS;
            assign(consumer);
          }
          poll(consumer);
        } catch (OffsetOutOfRangeException gone) {
          consumer.seekToBeginning(gone.partitions());
          handOver(() -> gone.partitions().forEach(skipped));
        } catch (RetriableException passing) {
          Deadline.nap();
        }
      }
    } catch (RuntimeException e) {
      failure = e;
    } finally {
      if (consumer != null) {
        consumer.close(CloseOptions.timeout(Duration.ZERO));
      }
    }
  }

  /** A partition is never given up, as a broker that is starting may not list it. */
  private void assign(KafkaConsumer<byte[], byte[]> consumer) {
    Set<TopicPartition> partitions = new HashSet<>(consumer.assignment());
    consumer
        .listTopics(CALL)
        .forEach((topic, infos) -> {
          if (topics.test(topic)) {
            infos.forEach(info -> partitions.add(new TopicPartition(topic, info.partition())));
          }
        });
    partitions.removeIf(share.negate());
    Set<TopicPartition> added = new HashSet<>(partitions);
    added.removeAll(consumer.assignment());
    if (!added.isEmpty()) {
      consumer.assign(partitions);
      consumer.seekToBeginning(added);
    }
  }

  private void poll(KafkaConsumer<byte[], byte[]> consumer) {
    Set<TopicPartition> assigned = consumer.assignment();
    if (assigned.isEmpty()) {
      Deadline.nap();
      return;
    }
    List<ConsumerRecord<byte[], byte[]>> batch = new ArrayList<>();
    consumer.poll(Duration.ofMillis(50)).forEach(batch::add);
    // First, as asking for a position can time out.
    handOver(() -> sink.accept(batch));
    Map<TopicPartition, Long> reached = new HashMap<>(awaited);
    reached
        .entrySet()
        .removeIf(end ->
            !assigned.contains(end.getKey())
                || consumer.position(end.getKey(), CALL) < end.getValue());
    if (!reached.isEmpty()) {
      handOver(() -> reached.forEach(awaited::remove));
    }
  }

  private void handOver(Runnable delivery) {
    sinking.join();
    sinking =
        CompletableFuture.runAsync(
            () -> {
              try (Hold _ = hold()) {
                delivery.run();
              }
            },
            sinkThread);
  }

  @Override
  public void close() {
    closed = true;
    Deadline.join(thread);
    sinkThread.close();
  }
}
