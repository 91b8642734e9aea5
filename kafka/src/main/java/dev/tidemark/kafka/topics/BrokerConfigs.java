package dev.tidemark.kafka.topics;

import static dev.tidemark.kafka.common.BrokerCapacity.ADVISED_FETCHERS;
import static dev.tidemark.kafka.common.BrokerCapacity.AMPLE_WINDOW_BYTES;
import static dev.tidemark.kafka.topics.TopicSettings.value;
import static java.util.Objects.requireNonNull;

import dev.tidemark.kafka.common.BrokerCapacity;
import dev.tidemark.kafka.protocol.connection.Clients;
import dev.tidemark.kafka.protocol.connection.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.AuthorizationException;

/** The brokers' own settings, and what follows from them. */
public record BrokerConfigs(Clients clients, Topics topics) {
  /** A follower gets no more in a round trip than its own buffer and its leader's hold. */
  private static final String RECEIVE_BUFFER = "replica.socket.receive.buffer.bytes";

  private static final String SEND_BUFFER = "socket.send.buffer.bytes";

  /** The same for what a node sends to a leader. */
  private static final String PRODUCE_BUFFER = "socket.receive.buffer.bytes";

  /** Nor does a fetch bring more than this of a partition, or that of all, but for one batch. */
  private static final String PARTITION_FETCH = "replica.fetch.max.bytes";

  private static final String WHOLE_FETCH = "replica.fetch.response.max.bytes";
  private static final long ADVISED_PARTITION_FETCH_BYTES = 16 << 20;
  private static final long ADVISED_WHOLE_FETCH_BYTES = 64 << 20;
  private static final long STOCK_PARTITION_FETCH_BYTES = 1 << 20;
  private static final long STOCK_RECEIVE_BUFFER_BYTES = 64 << 10;
  private static final long STOCK_SEND_BUFFER_BYTES = 100 << 10;
  private static final String FETCHERS = "num.replica.fetchers";
  private static final String SAVE_INTERVAL = "log.flush.start.offset.checkpoint.interval.ms";

  /** Kafka's defaults, for a broker that hides its settings. */
  private static final long SAVE_INTERVAL_MILLIS = 60_000;

  private static final long FIRST_SAVE_MILLIS = 30_000;

  /** For the write itself. */
  private static final long SLACK_MILLIS = 2_000;

  /** What they have to carry a copy with. Advises nothing on a setting that it may not read. */
  public BrokerCapacity capacity() {
    Config broker = ofAny().orElse(new Config(List.of()));
    List<String> advice = new ArrayList<>();
    if (topics.replicas() > 1) {
      Stream.of(RECEIVE_BUFFER, SEND_BUFFER, PRODUCE_BUFFER)
          .filter(name -> windowBytes(broker, name, -1) < AMPLE_WINDOW_BYTES)
          .forEach(name -> advice.add(name + "=-1"));
      if (value(broker, FETCHERS).equals("1")) {
        advice.add(FETCHERS + "=" + ADVISED_FETCHERS);
      }
      adviseAtLeast(broker, PARTITION_FETCH, ADVISED_PARTITION_FETCH_BYTES).ifPresent(advice::add);
      adviseAtLeast(broker, WHOLE_FETCH, ADVISED_WHOLE_FETCH_BYTES).ifPresent(advice::add);
    }
    return new BrokerCapacity(
        topics.brokers().size(),
        topics.replicas(),
        (int) number(broker, FETCHERS, 1),
        Math.min(
            number(broker, PARTITION_FETCH, STOCK_PARTITION_FETCH_BYTES),
            Math.min(
                windowBytes(broker, RECEIVE_BUFFER, STOCK_RECEIVE_BUFFER_BYTES),
                windowBytes(broker, SEND_BUFFER, STOCK_SEND_BUFFER_BYTES))),
        RoundTrip.to(topics.brokers()),
        List.copyOf(advice));
  }

  private static Optional<String> adviseAtLeast(Config broker, String name, long least) {
    return number(broker, name, least) < least ? Optional.of(name + "=" + least) : Optional.empty();
  }

  /** Linux gives a socket twice the buffer that it asks for. */
  private static long windowBytes(Config broker, String name, long otherwise) {
    long bufferBytes = number(broker, name, otherwise);
    return bufferBytes <= 0 ? AMPLE_WINDOW_BYTES : Math.min(2 * bufferBytes, AMPLE_WINDOW_BYTES);
  }

  /**
   * How long a deletion of records takes to outlast a crash, on the slowest broker, which may have
   * only just started. A broker confirms it at once, but saves its partitions' first offsets only
   * on a timer, and no request shows that it has.
   */
  public Duration deletionDelay() {
    long millis = 0;
    for (Node node : topics.brokers()) {
      Config broker = of(node).orElse(new Config(List.of()));
      millis = Math.max(millis, number(broker, SAVE_INTERVAL, SAVE_INTERVAL_MILLIS));
      millis = Math.max(millis, number(broker, "log.initial.task.delay.ms", FIRST_SAVE_MILLIS));
    }
    return Duration.ofMillis(millis + SLACK_MILLIS);
  }

  /** Those of any one broker; empty if they may not be read. */
  Optional<Config> ofAny() {
    return of(topics.brokers().iterator().next());
  }

  private Optional<Config> of(Node broker) {
    ConfigResource resource = new ConfigResource(ConfigResource.Type.BROKER, broker.idString());
    var answer = clients.admin().describeConfigs(List.of(resource)).all();
    return Futures.failsWith(AuthorizationException.class, "read Kafka's settings", answer)
        ? Optional.empty()
        : Optional.of(requireNonNull(Futures.await("read Kafka's settings", answer).get(resource)));
  }

  private static long number(Config broker, String name, long otherwise) {
    return TopicSettings.number(value(broker, name), otherwise);
  }
}
