package dev.tidemark.kafka.protocol.connection;

import dev.tidemark.kafka.common.PipelineException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.DescribeConfigsResponse;

/**
 * How much Kafka takes at once, as one {@link BrokerClient} finds out.
 *
 * <p>A broker does not refuse a request that is too large for it. It closes the connection, as it
 * does when it dies. A batch that may have been stored must be sent again whole, so only the
 * broker's word on its limit allows one to be cut.
 */
public final class SizeLimits {
  private static final String REQUEST_LIMIT = "socket.request.max.bytes";
  private static final int UNLIMITED = Integer.MAX_VALUE;
  private static final int HEADER_BYTES = 4 << 10;
  private static final int HARMLESS_BYTES = 64 << 10;
  private static final int MOST_HANG_UPS = 5;

  private final BrokerClient brokerClient;
  private final Map<Node, Integer> known = new HashMap<>();

  /** How many large requests in a row each broker has left unanswered. */
  private final Map<Node, Integer> hangUps = new HashMap<>();

  SizeLimits(BrokerClient brokerClient) {
    this.brokerClient = brokerClient;
  }

  /** The largest batch that this topic and its brokers take now, as far as this user may know. */
  public static int batchBytes(BrokerClient brokerClient, String topic) {
    SizeLimits limits = new SizeLimits(brokerClient);
    Retries retries = brokerClient.retries("read the limits of " + topic);
    while (true) {
      Node broker = brokerClient.anyBroker();
      // An address to bootstrap from has no id, by which to ask for its settings.
      if (broker != null && broker.id() >= 0) {
        OptionalInt request = limits.askBroker(broker);
        OptionalInt message =
            limits.ask(
                broker, ConfigResource.Type.TOPIC, topic, TopicConfig.MAX_MESSAGE_BYTES_CONFIG);
        if (request.isPresent() && message.isPresent()) {
          return Math.min(request.getAsInt(), message.getAsInt());
        }
      }
      retries.failed(Errors.NETWORK_EXCEPTION);
    }
  }

  /** The room for batches in a request to this broker. Empty if it does not answer. */
  OptionalInt requestBytes(Node broker) {
    if (!hangUps.containsKey(broker)) {
      return OptionalInt.of(known.getOrDefault(broker, UNLIMITED));
    }
    OptionalInt bytes = askBroker(broker);
    bytes.ifPresent(limit -> known.put(broker, limit));
    return bytes;
  }

  void answered(Node broker) {
    hangUps.remove(broker);
  }

  /** Throws if the broker keeps answering questions but not this, and its limit is hidden. */
  void unanswered(Node broker, long bytes) {
    if (bytes > HARMLESS_BYTES && hangUps.merge(broker, 1, Integer::sum) >= MOST_HANG_UPS) {
      throw new PipelineException(
          "broker %d hangs up on each request of %d bytes; raise its %s, or grant DESCRIBE_CONFIGS on the cluster so that requests are fitted to it"
              .formatted(broker.id(), bytes, REQUEST_LIMIT));
    }
  }

  private OptionalInt askBroker(Node broker) {
    return ask(broker, ConfigResource.Type.BROKER, broker.idString(), REQUEST_LIMIT).stream()
        .map(bytes -> Math.max(HARMLESS_BYTES, bytes - HEADER_BYTES))
        .findFirst();
  }

  private OptionalInt ask(Node broker, ConfigResource.Type type, String name, String setting) {
    var resource =
        new DescribeConfigsRequestData.DescribeConfigsResource()
            .setResourceType(type.id())
            .setResourceName(name)
            .setConfigurationKeys(List.of(setting));
    var request = new DescribeConfigsRequestData().setResources(List.of(resource));
    if (!(brokerClient.call(broker, new DescribeConfigsRequest.Builder(request))
        instanceof DescribeConfigsResponse answer)) {
      return OptionalInt.empty();
    }
    return OptionalInt.of(
        answer.data().results().stream()
            .flatMap(result -> result.configs().stream())
            .filter(entry -> entry.name().equals(setting) && entry.value() != null)
            .mapToInt(entry -> Integer.parseInt(entry.value()))
            .findFirst()
            .orElse(UNLIMITED));
  }
}
