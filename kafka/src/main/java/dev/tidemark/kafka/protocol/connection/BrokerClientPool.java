package dev.tidemark.kafka.protocol.connection;

import dev.tidemark.kafka.common.PipelineException;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Function;
import java.util.function.Supplier;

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
