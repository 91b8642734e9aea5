package dev.tidemark.kafka.protocol.connection;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.internals.LogContext;
import org.junit.jupiter.api.Test;

class MetadataCacheTest {
  private static final TopicPartition PARTITION = new TopicPartition("t", 0);

  private final MetadataCache map = new MetadataCache(300_000, new LogContext());

  /** A fence passes over the partitions of missing topics, and so over what is open in them. */
  @Test
  void aTopicIsMissingOnlyWhenABrokerHasSaidSo() {
    map.want(List.of(PARTITION));
    // The answer to a request that left before the topic was wanted.
    hear(map, brokers(0, 1), 1);
    assertThat(map.absence(PARTITION)).isEqualTo(Errors.NETWORK_EXCEPTION);

    MetadataResponseData denial = brokers(0, 1);
    denial
        .topics()
        .add(
            new MetadataResponseTopic()
                .setName("t")
                .setErrorCode(Errors.UNKNOWN_TOPIC_OR_PARTITION.code()));
    hear(map, denial, 2);
    assertThat(map.absence(PARTITION)).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
  }

  @Test
  void aTopicThatWasForgottenInAnOutageIsNotMissing() {
    map.want(List.of(PARTITION));
    hear(map, ledBy(1, brokers(0, 1)), 1);
    map.bootstrap(List.of(InetSocketAddress.createUnresolved("b0", 9092)));

    assertThat(map.absence(PARTITION)).isEqualTo(Errors.NETWORK_EXCEPTION);
  }

  /** Kafka's client throws once it knows no broker, and could never ask again. */
  @Test
  void aLoneBrokerThatIsFencedAndListsNobodyIsRemembered() {
    hear(map, brokers(0), 1);
    hear(map, brokers(), 2);

    assertThat(map.fetch().nodes()).map(Node::id).containsExactly(0);
  }

  @Test
  void ofAWideTopicItKeepsWhatIsWantedAndCallsNoOtherMissing() {
    MetadataResponseData wide = ledBy(0, brokers(0));
    wide.topics()
        .find("t")
        .setPartitions(
            IntStream.range(0, 128)
                .mapToObj(index -> new MetadataResponsePartition().setPartitionIndex(index))
                .toList());
    TopicPartition own = new TopicPartition("t", 70);
    TopicPartition other = new TopicPartition("t", 127);
    map.want(List.of(own));
    hear(map, wide, 1);
    assertThat(map.fetch().partitionsForTopic("t")).hasSize(2);
    assertThat(map.fetch().leaderFor(own)).isNotNull();
    assertThat(map.absence(other)).isEqualTo(Errors.LEADER_NOT_AVAILABLE);
    assertThat(map.absence(new TopicPartition("t", 128)))
        .isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);

    assertThat(map.want(List.of(own))).isFalse();
    assertThat(map.want(List.of(other))).isTrue();
    hear(map, wide, 2);
    assertThat(map.fetch().leaderFor(other)).isNotNull();

    assertThat(
            map.want(
                IntStream.range(0, 9).mapToObj(index -> new TopicPartition("t", index)).toList()))
        .isTrue();
    hear(map, wide, 3);
    assertThat(map.fetch().partitionsForTopic("t")).hasSize(128);
  }

  private static void hear(MetadataCache listener, MetadataResponseData answer, long nowMillis) {
    listener.updateWithCurrentRequestVersion(
        new MetadataResponse(answer, ApiKeys.METADATA.latestVersion()), false, nowMillis);
  }

  private static MetadataResponseData brokers(int... ids) {
    MetadataResponseData answer = new MetadataResponseData().setClusterId("c");
    for (int id : ids) {
      answer
          .brokers()
          .add(new MetadataResponseBroker().setNodeId(id).setHost("b" + id).setPort(9092));
    }
    return answer;
  }

  private static MetadataResponseData ledBy(int leader, MetadataResponseData answer) {
    answer
        .topics()
        .add(
            new MetadataResponseTopic()
                .setName("t")
                .setPartitions(List.of(new MetadataResponsePartition().setLeaderId(leader))));
    return answer;
  }
}
