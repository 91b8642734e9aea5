package dev.tidemark.kafka.protocol.connection;

import dev.tidemark.kafka.common.PipelineException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Knows, for all of a process's clients, which brokers Kafka has given up. Safe to share between
 * threads.
 *
 * <p>A broker whose machine has died closes no connection. A {@link BrokerClient} that waits cannot
 * ask about that itself: its connections to the living brokers may all be taken, and the dead one's
 * is then the only one that seems free. So while any client waits, a thread asks over one of its
 * own.
 */
final class BrokerMonitor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BrokerMonitor.class);
  private static final long WATCH_MILLIS = 2000;
  private static final long INTERVAL_MILLIS = 100;

  private final Supplier<BrokerClient> connect;
  private final Set<String> lost = new HashSet<>();
  private Set<String> living = Set.of();
  private @Nullable Thread thread;
  private long watchUntilMillis;
  private boolean closed;
  private volatile @Nullable Loss loss;

  /** The first answer that lacked a broker, less its topics, and when it came. */
  record Loss(MetadataResponse brokersOnly, long millis) {}

  BrokerMonitor(Supplier<BrokerClient> connect) {
    this.connect = connect;
  }

  /** Takes note of any broker's list of brokers. */
  synchronized void hear(MetadataResponse answer, long nowMillis) {
    Set<String> listed =
        answer.brokers().stream()
            .map(broker -> Utils.formatAddress(broker.host(), broker.port()))
            .collect(Collectors.toSet());
    if (!listed.containsAll(living)) {
      var brokersOnly =
          new MetadataResponseData()
              .setBrokers(answer.data().brokers())
              .setClusterId(answer.clusterId())
              .setControllerId(answer.data().controllerId());
      loss =
          new Loss(new MetadataResponse(brokersOnly, ApiKeys.METADATA.latestVersion()), nowMillis);
    }
    lost.addAll(living);
    lost.removeAll(listed);
    living = listed;
  }

  /** The latest one. */
  @Nullable Loss loss() {
    return loss;
  }

  /** These addresses without those of lost brokers, unless none would be left. */
  synchronized String withoutLost(String bootstrap) {
    List<String> left =
        Stream.of(bootstrap.split(",", -1)).filter(one -> !lost.contains(one.strip())).toList();
    return left.stream().allMatch(String::isBlank) ? bootstrap : String.join(",", left);
  }

  /** Keeps asking for a while from now. Does not wait. */
  synchronized void watch(long nowMillis) {
    watchUntilMillis = nowMillis + WATCH_MILLIS;
    // With one broker there is nobody else to ask.
    if (!closed && living.size() + lost.size() > 1 && (thread == null || !thread.isAlive())) {
      thread = Thread.ofPlatform().name("broker-monitor").daemon().start(this::ask);
    }
  }

  private void ask() {
    try (BrokerClient brokerClient = connect.get()) {
      while (isWanted()) {
        brokerClient.refresh();
        brokerClient.pause(INTERVAL_MILLIS);
      }
    } catch (PipelineException | KafkaException e) {
      LOG.debug("the lookout has stopped", e);
    }
  }

  private synchronized boolean isWanted() {
    return !closed && MonotonicTime.CLOCK.milliseconds() < watchUntilMillis;
  }

  @Override
  public synchronized void close() {
    closed = true;
    if (thread != null) {
      thread.interrupt();
    }
  }
}
