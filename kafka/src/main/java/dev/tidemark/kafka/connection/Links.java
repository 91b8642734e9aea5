package dev.tidemark.kafka.connection;

import dev.tidemark.kafka.common.PipelineException;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Function;
import java.util.function.Supplier;

/** Lends a link to a thread that waits for its own requests, and keeps it for the next. */
public final class Links implements AutoCloseable {
  private final Supplier<Link> connect;
  private final Deque<Link> idle = new ConcurrentLinkedDeque<>();
  private volatile boolean closed;

  Links(Supplier<Link> connect) {
    this.connect = connect;
  }

  public <T> T use(Function<Link, T> work) {
    Link spare = idle.poll();
    Link link = spare != null ? spare : connect.get();
    try {
      T result = work.apply(link);
      link.forgetAnswers();
      idle.push(link);
      return result;
    } catch (RuntimeException e) {
      link.close(); // It may have a request in flight.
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
    for (Link link = idle.poll(); link != null; link = idle.poll()) {
      link.close();
    }
  }
}
