package dev.tidemark.node;

import dev.tidemark.kafka.Pipeline;
import dev.tidemark.kafka.common.PipelineException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats a step of a node's start while Kafka is there but cannot serve it, as when one broker is
 * out. If Kafka says no, or no broker answers at all, the config may be wrong, and the node exits
 * with the reason.
 */
final class KafkaWait {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaWait.class);

  private final Pipeline pipeline;

  KafkaWait(Pipeline pipeline) {
    this.pipeline = pipeline;
  }

  void run(Runnable step) {
    get(() -> {
      step.run();
      return step;
    });
  }

  <T> T get(Supplier<T> step) {
    while (true) {
      try {
        return step.get();
      } catch (PipelineException e) {
        if (!e.isPassing() || !pipeline.isReachable()) {
          throw e;
        }
        LOG.warn("the node waits for Kafka: {}", e.getMessage());
        LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
      }
    }
  }
}
