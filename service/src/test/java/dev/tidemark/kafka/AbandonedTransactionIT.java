package dev.tidemark.kafka;

import static dev.tidemark.kafka.Observe.commit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.kafka.common.TopicNames;
import dev.tidemark.merge.shard.ShardLog;
import dev.tidemark.model.table.Format;
import dev.tidemark.output.Lane;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;

/** What must precede a takeover cannot wait for the transaction that a dead merger left open. */
class AbandonedTransactionIT extends OnOneBroker {
  @Test
  void aLostCatalogIsRebuilt() throws Exception {
    try (ShardLog log = pipeline.openShard(0, "a")) {
      log.output().schema(lane("orders", Format.JSON), 1, 1);
      commit(pipeline, log, 1);
    }
    var catalog = new TopicPartition(name + "._catalog", 0);
    admin.deleteRecords(Map.of(catalog, RecordsToDelete.beforeOffset(-1))).all().get();
    assertThat(pipeline.isCatalogLost()).isTrue();

    whileOpen("progress", 1, () -> pipeline.rebuildCatalog(Fixtures.binding("a", "x", 1)));

    assertThat(pipeline.isCatalogLost()).isFalse();
  }

  @Test
  void anUpgradeFindsTheLastSchemas() throws Exception {
    Lane lane = lane("orders", Format.JSON);
    try (ShardLog log = pipeline.openShard(0, "a")) {
      log.output().schema(lane, 1, 1);
      commit(pipeline, log, 1);
    }

    whileOpen(
        "schemas",
        0,
        () -> assertThat(pipeline.lastShapes()).containsOnlyKeys(lane.capture().shape().name()));
  }

  private void whileOpen(String topic, int shard, Runnable action) throws Exception {
    Map<String, Object> settings = new HashMap<>(pipeline.clientProperties());
    settings.put(
        ProducerConfig.TRANSACTIONAL_ID_CONFIG, new TopicNames(name).transactionalId(shard));
    settings.put(ProducerConfig.TRANSACTION_TIMEOUT_CONFIG, 900_000);
    var bytes = new ByteArraySerializer();
    try (var producer = new KafkaProducer<>(settings, bytes, bytes)) {
      producer.initTransactions();
      producer.beginTransaction();
      producer
          .send(new ProducerRecord<>(name + "." + topic, shard, new byte[1], new byte[1]))
          .get();
      action.run();
      producer.abortTransaction();
    }
  }
}
