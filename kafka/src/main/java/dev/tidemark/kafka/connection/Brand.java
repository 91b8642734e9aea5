package dev.tidemark.kafka.connection;

import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.ApiVersionsResponse;

/**
 * Tells Apache Kafka from other servers that speak its protocol. Nothing in that protocol promises
 * that a transaction's marker shuts out plain batches of an older epoch, and trying it out could
 * harm a server that does not expect them.
 */
public final class Brand {
  /** The format of the log of Kafka's own controllers, which has no meaning for another server. */
  private static final String FEATURE = "metadata.version";

  /** The first level of Kafka 3.7. */
  private static final short OLDEST_LEVEL = 15;

  private Brand() {}

  public static boolean isApacheKafka(Link link) {
    Attempts attempts = link.attempts("ask Kafka for its version");
    while (true) {
      AbstractResponse answer = link.call(link.anyBroker(), new ApiVersionsRequest.Builder());
      if (answer instanceof ApiVersionsResponse versions) {
        var feature = versions.data().finalizedFeatures().find(FEATURE);
        return feature != null && feature.maxVersionLevel() >= OLDEST_LEVEL;
      }
      attempts.failed(Errors.NETWORK_EXCEPTION);
    }
  }
}
