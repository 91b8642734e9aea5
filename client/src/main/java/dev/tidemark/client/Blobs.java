package dev.tidemark.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the large values of rows that have over 32 MiB of text. Such a row has a reference in the
 * place of each. For one thread.
 */
public final class Blobs implements AutoCloseable {
  private static final Pattern REFERENCE = Pattern.compile("\0blob:([0-9a-f]{64}):([0-9]{1,18})");
  private static final Duration POLL = Duration.ofMillis(100);

  /** These stay below the {@link PollLimit}, at which Kafka's consumer logs an error. */
  private static final int PIECES_PER_POLL = 16;

  private final Topics topics;
  private final TopicPartition partition;

  /** By hash, the offset of a blob's earliest first piece, as far as the topic has been read. */
  private final Map<String, Long> starts = new HashMap<>();

  private long readTo;

  Blobs(String pipeline, Topics topics) {
    this.topics = topics;
    partition = new TopicPartition(pipeline + "._blobs", 0);
  }

  /** {@code kafka} is as for {@link Subscription#to}. */
  public static Blobs of(String pipeline, Map<String, ?> kafka) {
    Map<String, Object> settings = new HashMap<>(kafka);
    settings.put(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, PIECES_PER_POLL);
    return new Blobs(pipeline, new KafkaTopics(pipeline, settings));
  }

  /** Whether this value of a row stands for another. No value of the source does. */
  public static boolean isReference(@Nullable Object value) {
    return value instanceof String text && REFERENCE.matcher(text).matches();
  }

  /**
   * Writes the UTF-8 text that this reference stands for, a piece at a time.
   *
   * @throws SubscriptionException if Kafka no longer has all of it. Some may have been written.
   */
  public void copy(String reference, OutputStream out) throws IOException {
    Matcher parts = REFERENCE.matcher(reference);
    if (!parts.matches()) {
      throw new IllegalArgumentException("that value is no reference to a blob");
    }
    String hash = parts.group(1);
    MessageDigest sha256 = newDigest();
    long left = Long.parseLong(parts.group(2));
    Scan scan = new Scan(starts.getOrDefault(hash, readTo));
    for (int index = 0; left > 0; index++) {
      String key = hash + ":" + index;
      byte[] piece = scan.find(key);
      if (piece == null && index == 0) {
        // The offsets that it knows may be of a topic that has since been made again.
        starts.clear();
        readTo = 0;
        scan = new Scan(0);
        piece = scan.find(key);
      }
      if (piece == null) {
        throw new SubscriptionException(
            "%s lacks the piece %s; tidemark resnapshot stores a table's blobs again"
                .formatted(partition.topic(), key));
      }
      sha256.update(piece);
      out.write(piece);
      left -= piece.length;
    }
    if (!HexFormat.of().formatHex(sha256.digest()).equals(hash)) {
      throw new SubscriptionException("the blob " + hash + " is damaged in " + partition.topic());
    }
  }

  @Override
  public void close() {
    topics.close();
  }

  /** Reads on to the end that the topic has now, which has all that any row refers to. */
  private final class Scan implements Topics.Receiver {
    private final Deque<ConsumerRecord<byte[], byte[]>> fetched = new ArrayDeque<>();
    private final long end = topics.ends(List.of(partition)).getOrDefault(partition, 0L);
    private long next;

    Scan(long offset) {
      next = offset;
      topics.read(Map.of(partition, offset));
    }

    byte @Nullable [] find(String wanted) {
      while (!fetched.isEmpty() || next < end) {
        ConsumerRecord<byte[], byte[]> record = fetched.poll();
        if (record == null) {
          topics.poll(POLL, Set.of(), this);
        } else if (key(record).equals(wanted)) {
          return record.value();
        }
      }
      return null;
    }

    @Override
    public void records(
        TopicPartition from, List<ConsumerRecord<byte[], byte[]>> records, long nextOffset) {
      for (ConsumerRecord<byte[], byte[]> record : records) {
        String key = key(record);
        if (key.endsWith(":0")) {
          starts.putIfAbsent(key.substring(0, key.length() - 2), record.offset());
        }
      }
      fetched.addAll(records);
      next = nextOffset;
      readTo = Math.max(readTo, nextOffset);
    }

    @Override
    public void trimmed(TopicPartition from, long startOffset) {
      next = startOffset;
    }
  }

  private static String key(ConsumerRecord<byte[], byte[]> record) {
    return record.key() == null ? "" : new String(record.key(), UTF_8);
  }

  private static MessageDigest newDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
