package dev.tidemark.kafka.protocol.connection;

import dev.tidemark.bytes.LargeRowLock;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.memory.MemoryPool;

/**
 * Has a client acquire the {@link LargeRowLock} before it receives a large answer. A broker sends a
 * record whole, whatever limit a fetch names, and only here is its size known before it is in
 * memory. Kafka's clients have no setting for their pool, so it is put in by reflection.
 */
public final class FetchMemoryPool implements MemoryPool {
  /** Above any answer of a broker, and below the length that a TLS alert or HTTP seems to have. */
  private static final int LARGEST_ANSWER_BYTES = 320 << 20;

  private FetchMemoryPool() {}

  /** Before its first connection. */
  static void budget(NetworkClient client) {
    ClientFields.set(ClientFields.get(client, "selector"), "memoryPool", new FetchMemoryPool());
    limitAnswers(client);
  }

  /** Has a client close a connection that does not speak Kafka's protocol, and allocate nothing. */
  static void limitAnswers(NetworkClient client) {
    ClientFields.set(ClientFields.get(client, "selector"), "maxReceiveSize", LARGEST_ANSWER_BYTES);
  }

  /** A consumer keeps its last answer until the next, which may have to wait for the lock again. */
  public static void letGoIfLarge(KafkaConsumer<?, ?> consumer, TopicPartition partition) {
    if (LargeRowLock.isHeld()) {
      long position = consumer.position(partition);
      consumer.unsubscribe();
      consumer.assign(List.of(partition));
      consumer.seek(partition, position);
    }
  }

  @Override
  public ByteBuffer tryAllocate(int bytes) {
    LargeRowLock.acquireIfLarge(bytes);
    return ByteBuffer.allocate(bytes);
  }

  @Override
  public void release(ByteBuffer buffer) {}

  @Override
  public long size() {
    return Long.MAX_VALUE;
  }

  @Override
  public long availableMemory() {
    return Long.MAX_VALUE;
  }

  @Override
  public boolean isOutOfMemory() {
    return false;
  }
}
