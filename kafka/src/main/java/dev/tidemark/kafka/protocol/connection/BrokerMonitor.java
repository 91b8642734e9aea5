package dev.tidemark.kafka.protocol.connection;

import static java.util.Objects.requireNonNull;

import dev.tidemark.kafka.common.PipelineException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the {@link BrokerViews} of all of a process's clients. Safe to share between threads.
 *
 * <p>No client can find out by itself that Kafka has given up a broker. A dead machine closes no
 * connection, and a broker that is cut off from its peers answers every request from its old view.
 * So a thread asks each broker once a second, over connections of its own. It takes them in turn,
 * so the more brokers there are, the sooner it hears of a loss.
 */
final class BrokerMonitor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BrokerMonitor.class);
  private static final long ROUND_MILLIS = 1000;

  private final BrokerViews views = new BrokerViews();
  private final Thread thread;

  /** When each broker that has a question open was asked it. */
  private final Map<Node, Long> askedMillis = new HashMap<>();

  private boolean closed;

  /** {@code connect} gives a client that also calls lost brokers. */
  BrokerMonitor(Supplier<BrokerClient> connect) {
    thread = Thread.ofPlatform().name("broker-monitor").daemon().unstarted(() -> watch(connect));
  }

  /** Does nothing after the first call. */
  synchronized void start() {
    if (!closed && thread.getState() == Thread.State.NEW) {
      thread.start();
    }
  }

  BrokerViews views() {
    return views;
  }

  private void watch(Supplier<BrokerClient> connect) {
    try {
      while (true) {
        // A short command has ended by then, and a failure is not repeated at once.
        Thread.sleep(ROUND_MILLIS);
        try (BrokerClient brokerClient = connect.get()) {
          askForEver(brokerClient);
        } catch (PipelineException | KafkaException | IllegalStateException e) {
          LOG.debug("the brokers could not be asked: {}", e.getMessage());
          views.forget();
          askedMillis.clear();
        }
      }
    } catch (InterruptedException e) {
      // The process is stopping.
    }
  }

  private void askForEver(BrokerClient brokerClient) {
    Calls calls = brokerClient.calls();
    for (long turn = 0; ; turn++) {
      List<Node> listed = views.listed();
      if (listed.isEmpty()) {
        brokerClient.findBrokers().forEach(broker -> ask(calls, broker));
      } else {
        ask(calls, listed.get((int) (turn % listed.size())));
      }
      long untilMillis = now() + ROUND_MILLIS / Math.max(1, listed.size());
      for (long left = untilMillis - now(); left > 0; left = untilMillis - now()) {
        if (calls.isEmpty()) {
          brokerClient.pause(left);
        } else {
          calls.awaitAny(left).forEach((broker, answer) -> hear(calls, broker, answer));
        }
      }
    }
  }

  private void ask(Calls calls, Node broker) {
    if (askedMillis.putIfAbsent(broker, now()) == null) {
      calls.start(broker, new MetadataRequest.Builder(List.of(), false));
    }
  }

  private void hear(Calls calls, Node broker, Optional<AbstractResponse> answer) {
    long askedAtMillis = requireNonNull(askedMillis.remove(broker));
    if (answer.isEmpty()) {
      views.wasSilent(broker.id(), askedAtMillis);
    } else if (views.answered(broker.id(), ((MetadataResponse) answer.get()).brokers())) {
      // A broker that is back counts as lost until every list has it.
      views.listed().forEach(other -> ask(calls, other));
    }
  }

  private static long now() {
    return MonotonicTime.CLOCK.milliseconds();
  }

  @Override
  public synchronized void close() {
    closed = true;
    thread.interrupt();
  }
}
