package dev.tidemark.kafka.protocol.send;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.kafka.ByHand;
import dev.tidemark.kafka.Observe;
import dev.tidemark.kafka.OnOpenBroker;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.kafka.common.KafkaOptions;
import dev.tidemark.kafka.common.Topic;
import dev.tidemark.kafka.common.TopicNames;
import dev.tidemark.kafka.protocol.batch.EncodedBatch;
import dev.tidemark.kafka.protocol.connection.Appends;
import dev.tidemark.kafka.protocol.connection.BrokerClient;
import dev.tidemark.kafka.protocol.connection.Clients;
import dev.tidemark.merge.shard.ShardLog;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.output.Lane;
import dev.tidemark.output.RecordFlags;
import dev.tidemark.output.Samples;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;

/**
 * A transaction ends, and a table's partition gets no marker. Here that is because the coordinator
 * was never told of the partition.
 */
class DeniedMarkerIT extends OnOpenBroker {
  @Test
  void anAbortedRecordStaysHidden() {
    assertThat(valuesAfterATakeover("open", "another")).hasSize(2).doesNotContain("aborted");
  }

  @Test
  void anAbortedRecordStaysHiddenIfItsTopicIsDeniedDuringTheTakeover() {
    assertThat(valuesAfterATakeover("denied", "denied.public.t")).doesNotContain("aborted");
  }

  @Test
  void aCommittedRecordIsShown() {
    assertThat(valuesAfterATakeover("committed", "committed.public.t", true, 0))
        .contains("committed");
  }

  @Test
  void anOutcomeThatAnEarlierTakeoverHasErasedIsNotGuessed() {
    assertThatThrownBy(() -> valuesAfterATakeover("erased", "erased.public.t", false, 2))
        .hasMessageContaining("left a transaction open in erased.public.t-0");
  }

  private static List<String> valuesAfterATakeover(String name, String deniedTopic) {
    return valuesAfterATakeover(name, deniedTopic, false, 0);
  }

  private static List<String> valuesAfterATakeover(
      String name, String deniedTopic, boolean commits, int earlierTakeovers) {
    KafkaOptions options = new KafkaOptions(name, broker.bootstrap(), Map.of(), 1, false);
    try (Pipeline pipeline = Pipeline.open(options)) {
      pipeline.create();
      Placement table = Samples.placement(name, "t", 0);
      pipeline.catalog().add(List.of(new Catalog.Route(1, table)));
      ByHand.createTopics(pipeline, List.of(table));
      try (ShardLog log = pipeline.openShard(0, "first")) {
        log.recover();
        log.takeOver(List.of(table));
        commitChange(pipeline, log, table, 1);
      }
      leaveOpen(options, new TopicPartition(table.topic(), 0), commits);

      AclBinding denial = deny(deniedTopic, AclOperation.ALL);
      for (int done = 0; done < earlierTakeovers; done++) {
        pipeline.openShard(0, "between").close();
      }
      try (ShardLog log = pipeline.openShard(0, "successor")) {
        log.recover();
        log.takeOver(List.of(table));
        revoke(denial);
        commitChange(pipeline, log, table, 2);
      }
      return values(pipeline, table);
    }
  }

  private static void leaveOpen(KafkaOptions options, TopicPartition partition, boolean commits) {
    TopicNames names = new TopicNames(options.name());
    String id = names.transactionalId(0);
    try (Clients clients = new Clients(options);
        BrokerClient client = clients.brokerClient("test")) {
      Transactions owner =
          new Transactions(client, id, 900_000, new ProducerFencer.Past(Set::of, Assertions::fail));
      owner.join(List.of(names.partition(Topic.CHECKPOINTS, 0)), () -> {});
      var batch =
          owner.number(partition, EncodedBatch.of(Slice.utf8(commits ? "committed" : "aborted")));
      new Appends(client, id, () -> {}).append(Map.of(partition, batch));
      if (commits) {
        owner.commit(Map.of());
        owner.awaitCompletion();
      }
    }
  }

  private static void commitChange(Pipeline pipeline, ShardLog log, Placement table, int seq) {
    Lane lane = new Lane(Samples.capture(table, Format.JSON), 0);
    log.output().change(lane, Samples.insert(seq, 10L * seq, Samples.image("1")), RecordFlags.LAST);
    Observe.commit(pipeline, log, 10L * seq);
    Observe.await(
        () -> values(pipeline, table).stream().anyMatch(one -> one.startsWith("{\"seq\":" + seq)));
  }

  private static List<String> values(Pipeline pipeline, Placement table) {
    return Observe.committed(pipeline, table.topic(), 0).stream()
        .map(record -> new String(record.value(), UTF_8))
        .toList();
  }
}
