package dev.tidemark.kafka.protocol.connection;

import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.requests.ProduceRequest;

/**
 * Asks whether this Kafka user is over its quota for writes, which each broker counts for itself.
 */
public final class QuotaProbe {
  private QuotaProbe() {}

  /** It writes nothing, as a broker also tells in its answer to a request without records. */
  public static boolean isExceeded(BrokerClient brokerClient, List<TopicPartition> partitions) {
    var empty = ProduceRequest.builder(new ProduceRequestData().setAcks((short) 1), true);
    return brokerClient.callLeaders(brokerClient.leaders(partitions), _ -> empty).stream()
        .anyMatch(answer -> answer.throttleTimeMs() > 0);
  }
}
