package dev.tidemark.kafka.protocol.connection;

import dev.tidemark.kafka.common.PipelineException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds a broker that this process cannot reach, though it reaches others and those count it as
 * alive. Kafka moves no partition away from such a broker, so the work has to leave this node. Safe
 * to share between threads.
 *
 * <p>It asks each broker a small question over a connection of its own. So a role that is only
 * busy, or waits for a slow answer, is never taken for one that is cut off.
 */
final class BrokerReach implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BrokerReach.class);
  private static final long INTERVAL_MILLIS = 1000;

  /** Longer than the 9 s after which Kafka gives up a broker that has really died. */
  private static final long SILENCE_MILLIS = 10_000;

  private final Thread thread;
  private final Map<Node, Long> silentSinceMillis = new HashMap<>();
  private volatile @Nullable Node unreached;

  BrokerReach(Supplier<BrokerClient> connect) {
    thread = Thread.ofPlatform().name("broker-reach").daemon().unstarted(() -> watch(connect));
  }

  /** The first call starts the watch. */
  synchronized Optional<Node> unreached() {
    if (thread.getState() == Thread.State.NEW) {
      thread.start();
    }
    return Optional.ofNullable(unreached);
  }

  private void watch(Supplier<BrokerClient> connect) {
    try {
      while (true) {
        try (BrokerClient brokerClient = connect.get()) {
          askForEver(brokerClient);
        } catch (PipelineException | KafkaException | IllegalStateException e) {
          LOG.debug("the brokers could not be asked: {}", e.getMessage());
          judge(Set.of(), 0);
        }
        Thread.sleep(INTERVAL_MILLIS);
      }
    } catch (InterruptedException e) {
      // The process is stopping.
    }
  }

  private void askForEver(BrokerClient brokerClient) {
    Set<Node> living = Set.of();
    while (true) {
      long askedMillis = MonotonicTime.CLOCK.milliseconds();
      Map<Node, AbstractRequest.Builder<?>> questions = new HashMap<>();
      Node any = living.isEmpty() ? brokerClient.anyBroker() : null;
      for (Node broker : any == null ? living : Set.of(any)) {
        questions.put(broker, new MetadataRequest.Builder(List.of(), false));
      }
      Map<Node, AbstractResponse> answers = brokerClient.call(questions);
      living = listedByAll(answers);
      Set<Node> silent = new HashSet<>(questions.keySet());
      silent.retainAll(living);
      silent.removeAll(answers.keySet());
      judge(silent, askedMillis);
      brokerClient.pause(
          Math.max(1, askedMillis + INTERVAL_MILLIS - MonotonicTime.CLOCK.milliseconds()));
    }
  }

  private static Set<Node> listedByAll(Map<Node, AbstractResponse> answers) {
    List<Set<Node>> lists =
        answers.values().stream()
            .map(answer -> Set.copyOf(((MetadataResponse) answer).brokers()))
            .toList();
    Set<Node> listed = new HashSet<>(lists.isEmpty() ? Set.of() : lists.getFirst());
    lists.forEach(listed::retainAll);
    return listed;
  }

  private void judge(Set<Node> silent, long askedMillis) {
    silentSinceMillis.keySet().retainAll(silent);
    silent.forEach(broker -> silentSinceMillis.putIfAbsent(broker, askedMillis));
    unreached =
        silentSinceMillis.entrySet().stream()
            .filter(since -> askedMillis - since.getValue() >= SILENCE_MILLIS)
            .map(Map.Entry::getKey)
            .min(Comparator.comparingInt(Node::id))
            .orElse(null);
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
