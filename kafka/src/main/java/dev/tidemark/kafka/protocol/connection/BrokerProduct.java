package dev.tidemark.kafka.protocol.connection;

import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.ApiVersionsResponse;

/**
 * Tells Apache Kafka from other servers that speak its protocol. Nothing in that protocol promises
 * that a transaction's marker shuts out plain batches of an older producer epoch, and trying it out
 * could harm a server that does not expect them.
 */
public final class BrokerProduct {
  /** The format of the log of Kafka's own controllers, which has no meaning for another server. */
  private static final String FEATURE = "metadata.version";

  /** The first level of Kafka 3.7. */
  private static final short OLDEST_LEVEL = 15;

  private BrokerProduct() {}

  public static boolean isApacheKafka(BrokerClient brokerClient) {
    Retries retries = brokerClient.retries("ask Kafka for its version");
    while (true) {
      AbstractResponse answer =
          brokerClient.call(brokerClient.anyBroker(), new ApiVersionsRequest.Builder());
      if (answer instanceof ApiVersionsResponse versions) {
        var feature = versions.data().finalizedFeatures().find(FEATURE);
        return feature != null && feature.maxVersionLevel() >= OLDEST_LEVEL;
      }
      retries.failed(Errors.NETWORK_EXCEPTION);
    }
  }
}
