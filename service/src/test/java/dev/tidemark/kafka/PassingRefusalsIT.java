package dev.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Slice;
import dev.tidemark.cluster.ClusterMessage;
import dev.tidemark.cluster.MailboxMessage;
import dev.tidemark.kafka.common.KafkaOptions;
import dev.tidemark.kafka.protocol.batch.EncodedBatch;
import dev.tidemark.kafka.protocol.connection.Appends;
import dev.tidemark.kafka.protocol.connection.BrokerClient;
import dev.tidemark.kafka.protocol.connection.Clients;
import dev.tidemark.kafka.protocol.connection.Fetches;
import dev.tidemark.kafka.protocol.connection.SingleRequests;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Kafka throttles or refuses a read, and later serves it. */
class PassingRefusalsIT extends OnOpenBroker implements ControlTopics.Listener {
  private final List<ClusterMessage> heard = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(strings = {"range", "copy"})
  void aFetchOverTheQuotaIsAskedAgain(String kind) throws Exception {
    TopicPartition partition = new TopicPartition(kind, 0);
    admin.createTopics(List.of(new NewTopic(kind, 1, (short) 1))).all().get();
    var reader = new ClientQuotaEntity(Map.of("client-id", "tidemark-" + kind + "-reader"));
    var limit = new ClientQuotaAlteration.Op("consumer_byte_rate", 50_000.0);
    admin.alterClientQuotas(List.of(new ClientQuotaAlteration(reader, List.of(limit)))).all().get();
    Slice value = Slice.of(new byte[100_000]);
    try (Clients clients =
            new Clients(new KafkaOptions(kind, broker.bootstrap(), Map.of(), 1, false));
        BrokerClient client = clients.brokerClient("reader")) {
      new Appends(client, null, () -> {})
          .appendUnnumbered(Map.of(partition, EncodedBatch.of(value)));

      // A new client may read ten seconds' worth at once.
      for (int read = 0; read < 7; read++) {
        assertThat(
                kind.equals("range")
                    ? new Fetches(client, () -> {}).from(partition, 0, 1).getFirst().value()
                    : SingleRequests.fetchAny(
                            client,
                            new HashMap<>(Map.of(partition, 0L)),
                            _ -> true,
                            client.retries("read"))
                        .orElseThrow())
            .isEqualTo(value);
      }
    }
  }

  @Test
  void aNodeHearsAgainOnceItMayReadTheControlTopics() {
    try (Pipeline pipeline = Observe.create(broker.bootstrap(), "p", Map.of());
        ControlTopics control = new ControlTopics(pipeline, "node")) {
      control.join(this);

      AclBinding denial = deny("p._lead", AclOperation.READ);
      Observe.await(() -> {
        control.poll(100, this);
        return control.trouble().isPresent();
      });
      assertThat(control.trouble().orElseThrow()).contains("p._lead");
      revoke(denial);

      Observe.await(() -> {
        control.say(new ClusterMessage.Ping("node", 1));
        control.poll(100, this);
        return !heard.isEmpty() && control.trouble().isEmpty();
      });
    }
  }

  @Override
  public void hear(ClusterMessage message) {
    heard.add(message);
  }

  @Override
  public void deliver(MailboxMessage letter) {
    throw new AssertionError("nobody sends mail");
  }
}
