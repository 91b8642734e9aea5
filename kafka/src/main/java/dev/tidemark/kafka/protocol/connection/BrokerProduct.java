package dev.tidemark.kafka.protocol.connection;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.DescribeConfigsResponse;

/**
 * Tells whether a server is known to shut out the plain batches of an older epoch. Nothing in
 * Kafka's protocol promises that a transaction's marker does so, and trying it out could harm a
 * server that does not expect them.
 */
public final class BrokerProduct {
  /** The format of the log of Kafka's own controllers, which has no meaning for another server. */
  private static final String FEATURE = "metadata.version";

  /** The first level of Kafka 4.1, before which a write cannot name its topic's id. */
  private static final short OLDEST_LEVEL = 26;

  private static final String IDLE = "connections.max.idle.ms";
  private static final List<String> SETTINGS =
      List.of(IDLE, "producer.id.expiration.ms", "transactional.id.expiration.ms");

  private BrokerProduct() {}

  /** {@code leaseMillis} is how long a replaced owner may go on sending. */
  public static boolean fencesPlainBatches(BrokerClient brokerClient, long leaseMillis) {
    Retries retries = brokerClient.retries("ask Kafka for its version");
    while (true) {
      Node broker = brokerClient.anyBroker();
      if (brokerClient.call(broker, new ApiVersionsRequest.Builder())
          instanceof ApiVersionsResponse all) {
        var feature = all.data().finalizedFeatures().find(FEATURE);
        if (feature == null || feature.maxVersionLevel() < OLDEST_LEVEL) {
          return false;
        } else if (broker != null
            && broker.id() >= 0
            && brokerClient.call(broker, settingsOf(broker))
                instanceof DescribeConfigsResponse settings) {
          return idsOutliveConnections(settings, leaseMillis);
        }
      }
      retries.failed(Errors.NETWORK_EXCEPTION);
    }
  }

  /** By Kafka's defaults they do, for which settings that are hidden are taken. */
  private static boolean idsOutliveConnections(DescribeConfigsResponse answer, long leaseMillis) {
    Map<String, Long> millis =
        answer.data().results().stream()
            .flatMap(result -> result.configs().stream())
            .filter(setting -> setting.value() != null && SETTINGS.contains(setting.name()))
            .collect(Collectors.toMap(one -> one.name(), one -> Long.valueOf(one.value())));
    Long idle = millis.remove(IDLE);
    return idle == null
        || (idle > 0 && millis.values().stream().allMatch(expiry -> expiry - leaseMillis > idle));
  }

  private static DescribeConfigsRequest.Builder settingsOf(Node broker) {
    var resource =
        new DescribeConfigsRequestData.DescribeConfigsResource()
            .setResourceType(ConfigResource.Type.BROKER.id())
            .setResourceName(broker.idString())
            .setConfigurationKeys(SETTINGS);
    return new DescribeConfigsRequest.Builder(
        new DescribeConfigsRequestData().setResources(List.of(resource)));
  }
}
