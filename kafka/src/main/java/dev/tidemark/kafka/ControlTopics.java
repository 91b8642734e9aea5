package dev.tidemark.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.cluster.ClusterMessage;
import dev.tidemark.cluster.MailboxMessage;
import dev.tidemark.cluster.Membership;
import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.kafka.protocol.connection.ForeignRecords;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's end of the control topics: {@code _lead} for cluster states and elections, {@code
 * _beats}, and {@code _mail}. They are written outside transactions, so nothing can hide a record.
 * Any thread may write; one reads.
 */
public final class ControlTopics implements AutoCloseable {
  static final String LEAD = "lead";
  static final String BEATS = "beats";

  /** The header of a record, with or without a message, from a node that a quota holds back. */
  static final String THROTTLED = ForeignRecords.THROTTLED;

  private static final Duration LOOK_INTERVAL = Duration.ofSeconds(2);

  /** For how long a node still counts as throttled after it has replaced a writer that was. */
  private static final Duration THROTTLE_MEMORY = Duration.ofSeconds(30);

  private static final String MAIL = "mail";
  private static final Logger LOG = LoggerFactory.getLogger(ControlTopics.class);
  private static final int MAIL_PARTITIONS = 16;
  private static final int BACKLOG_RECORDS = 50;
  private static final Duration START_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration LEASE = Duration.ofMillis(Membership.LEASE_MILLIS);
  private static final Duration SEEK_TIMEOUT = Duration.ofMillis(150);

  /** The broker's clock stamps the records, so a node's wrong clock cannot keep them forever. */
  private static final Map<String, String> EXPIRING =
      Map.of(
          "cleanup.policy", "delete",
          "message.timestamp.type", "LogAppendTime",
          "retention.ms", "300000",
          "retention.bytes", Integer.toString(32 << 20),
          "segment.ms", "300000",
          "segment.bytes", Integer.toString(16 << 20),
          "segment.index.bytes", Integer.toString(64 << 10),
          "max.message.bytes", Integer.toString(ControlWriter.LARGEST_MESSAGE_BYTES),
          "flush.messages", Long.toString(Long.MAX_VALUE));

  private final byte[] self;
  private final TopicPartition lead;
  private final TopicPartition beats;
  private final TopicPartition mail;
  private final List<String> topics;
  private final ControlReader reader;
  private final Pipeline pipeline;

  /** When the topics may next be looked for. The maximum while that is being done. */
  private final AtomicLong lookAtNanos = new AtomicLong(System.nanoTime());

  private final Thread quotaWatch =
      Thread.ofPlatform().name("control-writer").daemon().unstarted(this::replaceSilencedWriters);

  /** How many records drew a quota's delay unawares, and have not been followed by word of it. */
  private final AtomicInteger untoldDelays = new AtomicInteger();

  private volatile ControlWriter writer;
  private volatile long throttledUntilNanos = System.nanoTime();
  private volatile boolean closed;
  private boolean readingMail;
  private long nextMailOffset;

  /** How many of the latest messages are of an earlier release. */
  private long earlierMessages;

  private @Nullable Refusal refusal;

  private record Refusal(String reason, long nanos) {}

  /** Receives what a poll brings. */
  public interface Listener {
    void hear(ClusterMessage message);

    void deliver(MailboxMessage letter);
  }

  /** Creates the topics unless they exist. */
  public ControlTopics(Pipeline pipeline, String node) {
    self = node.getBytes(UTF_8);
    this.pipeline = pipeline;
    lead = new TopicPartition(create(LEAD, 1), 0);
    beats = new TopicPartition(create(BEATS, 1), 0);
    mail = new TopicPartition(create(MAIL, MAIL_PARTITIONS), mailPartition(node));
    topics = List.of(lead.topic(), beats.topic(), mail.topic());
    writer = new ControlWriter(pipeline, topics);
    reader = new ControlReader(pipeline);
  }

  private String create(String suffix, int partitions) {
    String name = pipeline.topics().names().internal(suffix);
    pipeline.topics().create(name, partitions, EXPIRING);
    return name;
  }

  /** Finds the brokers, and hears the latest cluster states. It must succeed before all else. */
  public void join(Listener listener) {
    if (!quotaWatch.isAlive()) {
      quotaWatch.start();
    }
    long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    try {
      long end = reader.followFromBehind(lead, BACKLOG_RECORDS, 0, START_TIMEOUT);
      while (!writer.isReady() || reader.position(lead, START_TIMEOUT) < end) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new TimeoutException("no answer in " + START_TIMEOUT.toSeconds() + " s");
        }
        read(20, listener);
      }
      requireNoEarlierCluster(listener);
    } catch (KafkaException e) {
      throw new PipelineException("cannot read " + lead.topic() + ": " + e.getMessage(), e);
    }
  }

  /** This node's first word would end that cluster's nodes. */
  private void requireNoEarlierCluster(Listener listener) {
    long before = earlierMessages;
    long deadlineNanos = System.nanoTime() + LEASE.toNanos();
    while (earlierMessages > 0 && System.nanoTime() - deadlineNanos < 0) {
      read(20, listener);
      if (earlierMessages > before) {
        throw new IllegalStateException(
            "nodes of an earlier release are running; stop them all, and run tidemark upgrade");
      }
    }
  }

  public void say(ClusterMessage message) {
    String topic = (message instanceof ClusterMessage.Beat ? beats : lead).topic();
    send(stamped(topic, 0, null, message.encode()));
  }

  public void post(String node, MailboxMessage letter) {
    send(stamped(mail.topic(), mailPartition(node), node.getBytes(UTF_8), letter.encode()));
  }

  /**
   * The producer's own clock misses corrections, and a broker may refuse a time that is far off.
   */
  private static ProducerRecord<byte[], byte[]> stamped(
      String topic, int partition, byte @Nullable [] key, byte @Nullable [] value) {
    return new ProducerRecord<>(topic, partition, System.currentTimeMillis(), key, value);
  }

  private void send(ProducerRecord<byte[], byte[]> record) {
    ControlWriter used = writer;
    boolean aware = used.isThrottled() || System.nanoTime() - throttledUntilNanos < 0;
    if (aware) {
      record.headers().add(THROTTLED, null);
    }
    used.send(
        record,
        (_, failure) -> {
          if (failure != null) {
            lookForTopics();
          } else if (!aware && used.isThrottled() && untoldDelays.getAndIncrement() == 0) {
            Thread.ofPlatform().name("control-quota").daemon().start(this::tellOfQuota);
          }
        });
  }

  /**
   * The answer that tells a writer of a quota also silences it, for longer than Kafka remembers the
   * excess. But a broker takes the first write on any new connection.
   */
  private void tellOfQuota() {
    var word = stamped(beats.topic(), 0, null, null);
    word.headers().add(THROTTLED, null);
    for (int told = untoldDelays.get(); told > 0 && !closed; told = untoldDelays.addAndGet(-told)) {
      try (ControlWriter other = new ControlWriter(pipeline, List.of(beats.topic()))) {
        if (other.becomesReady(THROTTLE_MEMORY)) {
          other.send(word, (_, _) -> {});
          other.flush();
        }
      } catch (PipelineException | KafkaException | InterruptedException e) {
        LOG.debug("word of a quota was lost: {}", e.getMessage());
      }
    }
  }

  private void replaceSilencedWriters() {
    try {
      while (!closed) {
        Thread.sleep(LOOK_INTERVAL);
        try {
          if (writer.isSilenced()) {
            replaceWriter();
          }
        } catch (PipelineException | KafkaException | IllegalStateException e) {
          LOG.debug("the writer was not replaced: {}", e.getMessage());
        }
      }
    } catch (InterruptedException e) {
      // The node is stopping.
    }
  }

  private void replaceWriter() throws InterruptedException {
    ControlWriter unused = new ControlWriter(pipeline, topics);
    try {
      boolean ready = unused.becomesReady(LOOK_INTERVAL);
      synchronized (this) {
        if (ready && !closed) {
          ControlWriter old = writer;
          if (old.isThrottled()) {
            throttledUntilNanos = System.nanoTime() + THROTTLE_MEMORY.toNanos();
          }
          writer = unused;
          unused = old;
        }
      }
    } finally {
      unused.close();
    }
  }

  /** Without these topics there may be no coordinator, so every node sees to them. */
  private void lookForTopics() {
    long dueNanos = lookAtNanos.get();
    if (!closed
        && System.nanoTime() >= dueNanos
        && lookAtNanos.compareAndSet(dueNanos, Long.MAX_VALUE)) {
      Thread.ofPlatform()
          .name("control-topics")
          .daemon()
          .start(() -> {
            try {
              topics.forEach(pipeline.topics()::restore);
            } catch (PipelineException e) {
              LOG.debug("the control topics were not found: {}", e.getMessage());
            } finally {
              lookAtNanos.set(System.nanoTime() + LOOK_INTERVAL.toNanos());
            }
          });
    }
  }

  /** Chooses what to read besides the cluster states. A node with no role reads nothing else. */
  public void listen(boolean toBeats, boolean toMail) {
    reader.follow(beats, toBeats);
    if (toMail && !readingMail) {
      try {
        // Others may have heard of this node's new role first, and written already.
        reader.followFromBehind(mail, BACKLOG_RECORDS, nextMailOffset, SEEK_TIMEOUT);
      } catch (KafkaException e) {
        LOG.debug("earlier mail was lost: {}", e.getMessage());
      }
    }
    reader.follow(mail, toMail);
    readingMail = toMail;
  }

  /** Outlasts a refusal, such as a right that is missing for a while. See {@link #trouble}. */
  public void poll(long waitMillis, Listener listener) {
    try {
      read(waitMillis, listener);
    } catch (KafkaException e) {
      boolean isNews = trouble().isEmpty();
      refusal = new Refusal("cannot read the control topics: " + e.getMessage(), System.nanoTime());
      if (isNews) {
        trouble().ifPresent(LOG::warn);
      }
      LockSupport.parkNanos(Duration.ofMillis(waitMillis).toNanos());
    }
  }

  /** Why reading has failed in the last seconds, if it has. */
  public Optional<String> trouble() {
    return Optional.ofNullable(refusal)
        .filter(last -> System.nanoTime() - last.nanos() < LOOK_INTERVAL.toNanos())
        .map(Refusal::reason);
  }

  private void read(long waitMillis, Listener listener) {
    reader.poll(waitMillis, record -> dispatch(record, listener));
  }

  private void dispatch(ConsumerRecord<byte[], byte[]> record, Listener listener) {
    if (record.value() == null) {
      return;
    }
    if (!record.topic().equals(mail.topic())) {
      Slice sealed = Slice.of(record.value());
      earlierMessages = Envelope.version(sealed) < ClusterMessage.VERSION ? earlierMessages + 1 : 0;
      listener.hear(ClusterMessage.decode(sealed));
      return;
    }
    nextMailOffset = record.offset() + 1;
    if (Arrays.equals(record.key(), self)) {
      listener.deliver(MailboxMessage.decode(Slice.of(record.value())));
    }
  }

  /** Ends a poll's wait, from any thread. */
  public void wake() {
    reader.wake();
  }

  private static int mailPartition(String node) {
    return Math.floorMod(node.hashCode(), MAIL_PARTITIONS);
  }

  @Override
  public synchronized void close() {
    closed = true;
    quotaWatch.interrupt();
    try (reader) {
      writer.close();
    }
  }
}
