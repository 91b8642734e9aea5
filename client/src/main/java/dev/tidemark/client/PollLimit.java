package dev.tidemark.client;

import org.apache.kafka.common.errors.SerializationException;
import org.apache.kafka.common.serialization.Deserializer;

/**
 * Ends a poll once its records take enough memory. Kafka's consumer limits only the compressed
 * bytes of a fetch and the number of records, and repeated text shrinks to a thousandth. When a
 * deserializer refuses a record, the consumer returns those before it, and offers it again in the
 * next poll.
 */
final class PollLimit implements Deserializer<byte[]> {
  private static final long POLL_BYTES = 32 << 20;

  private long openedBytes;

  /** Call before each poll. */
  void renew() {
    openedBytes = 0;
  }

  @Override
  public byte[] deserialize(String topic, byte[] bytes) {
    if (openedBytes >= POLL_BYTES) {
      throw new SerializationException(toString());
    }
    openedBytes += bytes == null ? 0 : bytes.length;
    return bytes;
  }

  /** The consumer logs this with each refusal. */
  @Override
  public String toString() {
    return "no fault: Tidemark's client leaves the rest of a large fetch for the next poll";
  }
}
