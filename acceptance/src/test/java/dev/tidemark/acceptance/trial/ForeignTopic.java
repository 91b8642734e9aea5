package dev.tidemark.acceptance.trial;

import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringSerializer;

/** Another program's topic, under the name that a new table's would have. */
final class ForeignTopic {
  static final String TABLE = "public.lodger";
  private static final String RETENTION_MILLIS = "86400000";

  private ForeignTopic() {}

  static String name(Operator operator) {
    return operator.history().setup.ownTopic("lodger");
  }

  static void create(Operator operator) throws Exception {
    try (Admin admin = operator.kafka();
        KafkaProducer<String, String> producer =
            new KafkaProducer<>(
                Map.of("bootstrap.servers", operator.bootstrap()),
                new StringSerializer(),
                new StringSerializer())) {
      NewTopic topic =
          new NewTopic(name(operator), 1, (short) 1)
              .configs(Map.of("retention.ms", RETENTION_MILLIS));
      admin.createTopics(List.of(topic)).all().get();
      producer.send(new ProducerRecord<>(name(operator), "theirs")).get();
    }
  }

  static void noteHarm(Operator operator) throws Exception {
    try (Admin admin = operator.kafka()) {
      if (!admin.listTopics().names().get().contains(name(operator))) {
        operator.history().harms.add("another program's topic was deleted");
        return;
      }
      TopicPartition partition = new TopicPartition(name(operator), 0);
      long end =
          admin
              .listOffsets(Map.of(partition, OffsetSpec.latest()))
              .partitionResult(partition)
              .get()
              .offset();
      ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, name(operator));
      String retention =
          admin.describeConfigs(List.of(topic)).all().get().get(topic).get("retention.ms").value();
      if (end != 1 || !retention.equals(RETENTION_MILLIS)) {
        operator
            .history()
            .harms
            .add(
                "another program's topic now ends at %d and has a retention of %s"
                    .formatted(end, retention));
      }
    }
  }
}
