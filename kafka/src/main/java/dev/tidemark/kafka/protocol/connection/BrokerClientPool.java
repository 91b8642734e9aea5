package dev.tidemark.kafka.protocol.connection;

import static java.util.Objects.requireNonNull;

import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.kafka.protocol.batch.EncodedBatch;
import java.util.Deque;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;

/** Lends a client to a thread that waits for its own requests, and keeps it for the next. */
public final class BrokerClientPool implements AutoCloseable {
  private final Supplier<BrokerClient> connect;
  private final Deque<BrokerClient> idle = new ConcurrentLinkedDeque<>();
  private volatile boolean closed;

  BrokerClientPool(Supplier<BrokerClient> connect) {
    this.connect = connect;
  }

  public <T> T use(Function<BrokerClient, T> work) {
    BrokerClient spare = idle.poll();
    BrokerClient brokerClient = spare != null ? spare : connect.get();
    try {
      T result = work.apply(brokerClient);
      brokerClient.forgetAnswers();
      idle.push(brokerClient);
      return result;
    } catch (RuntimeException e) {
      brokerClient.close(); // It may have a request in flight.
      throw PipelineException.of("use Kafka", e);
    } finally {
      if (closed) {
        close();
      }
    }
  }

  /** As {@link Appends#appendUnnumbered}. {@code ifMissing} runs if a topic stays unknown. */
  public Map<TopicPartition, Long> append(
      Map<TopicPartition, EncodedBatch> batches, Runnable ifMissing) {
    return use(client -> new Appends(client, null, ifMissing).appendUnnumbered(batches));
  }

  public long append(TopicPartition partition, EncodedBatch batch, Runnable ifMissing) {
    return requireNonNull(append(Map.of(partition, batch), ifMissing).get(partition));
  }

  public <T> T fetch(Function<Fetches, T> read, Runnable ifMissing) {
    return use(client -> read.apply(new Fetches(client, ifMissing)));
  }

  @Override
  public void close() {
    closed = true;
    for (BrokerClient brokerClient = idle.poll();
        brokerClient != null;
        brokerClient = idle.poll()) {
      brokerClient.close();
    }
  }
}
