package dev.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.local.Broker;
import dev.tidemark.testbed.Brokers;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LastRecordsIT {
  private static final List<TopicPartition> PARTITION = List.of(new TopicPartition("t", 0));

  @Test
  void onlyACommittedRecordEndsTheWaitForATornCommit(@TempDir Path directory) throws Exception {
    try (Broker broker =
            Brokers.startCluster(directory, 1, Map.of("auto.create.topics.enable", "true"))
                .getFirst();
        var topics = new KafkaTopics("p", Map.of("bootstrap.servers", broker.bootstrap()));
        var producer =
            new KafkaProducer<>(
                Map.<String, Object>of(
                    "bootstrap.servers", broker.bootstrap(), "transactional.id", "id"),
                new StringSerializer(),
                new StringSerializer())) {
      producer.initTransactions();
      for (boolean commits : List.of(false, true, false)) {
        producer.beginTransaction();
        long offset = producer.send(new ProducerRecord<>("t", 0, null, "row")).get().offset();
        assertThat(topics.endCommitted(topics.ends(PARTITION))).isFalse();

        if (commits) {
          producer.commitTransaction();
        } else {
          producer.abortTransaction();
        }
        while (topics.ends(PARTITION).containsValue(offset + 1)) {
          Thread.sleep(10);
        }
        assertThat(topics.endCommitted(topics.ends(PARTITION))).isEqualTo(commits);
      }
    }
  }
}
