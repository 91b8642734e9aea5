package dev.tidemark.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.load.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A rig's topics, through Kafka's stock clients. */
public record TopicAccess(Rig rig) {
  public static String of(Table table) {
    return Rig.NAME + "." + table.tableName();
  }

  /** The committed JSON records that the topic holds now. */
  public List<JsonNode> read(String topic) {
    List<JsonNode> records = new ArrayList<>();
    forEach(topic, records::add);
    return records;
  }

  public void forEach(String topic, Consumer<JsonNode> records) {
    forEachRecord(topic, record -> records.accept(JsonMapper.shared().readTree(record.value())));
  }

  public void forEachRecord(String topic, Consumer<ConsumerRecord<String, String>> records) {
    Map<String, Object> properties =
        Map.of("bootstrap.servers", rig.bootstrap(), "isolation.level", "read_committed");
    try (var consumer =
        new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer())) {
      List<TopicPartition> partitions =
          consumer.partitionsFor(topic).stream()
              .map(info -> new TopicPartition(topic, info.partition()))
              .toList();
      consumer.assign(partitions);
      consumer.seekToBeginning(partitions);
      Map<TopicPartition, Long> ends = consumer.endOffsets(partitions);
      while (partitions.stream().anyMatch(at -> consumer.position(at) < ends.get(at))) {
        consumer.poll(Duration.ofMillis(100)).forEach(records);
      }
    }
  }

  public void delete(String topic) {
    try (Admin admin = admin()) {
      admin.deleteTopics(List.of(topic)).all().get();
    } catch (ExecutionException | InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Drops every record, as retention would. */
  public void empty(String topic) {
    empty(topic, _ -> true);
  }

  public void empty(String topic, IntPredicate partitions) {
    try (Admin admin = admin()) {
      var description = admin.describeTopics(List.of(topic)).allTopicNames().get().get(topic);
      for (var info :
          description.partitions().stream()
              .filter(one -> partitions.test(one.partition()))
              .toList()) {
        TopicPartition partition = new TopicPartition(topic, info.partition());
        long end =
            admin
                .listOffsets(Map.of(partition, OffsetSpec.latest()))
                .all()
                .get()
                .get(partition)
                .offset();
        admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(end))).all().get();
      }
    } catch (ExecutionException | InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Makes the broker refuse every write to the topic, or take them again. */
  public void refuseWrites(String topic, boolean refuse) {
    // The markers that end a transaction take 78 bytes, and must still fit.
    ConfigEntry limit = new ConfigEntry("max.message.bytes", refuse ? "90" : "100000000");
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    try (Admin admin = admin()) {
      var change = List.of(new AlterConfigOp(limit, AlterConfigOp.OpType.SET));
      admin.incrementalAlterConfigs(Map.of(resource, change)).all().get();
      // The controller answers before the broker has heard of the change.
      Programs.await(
          "the broker has the limit",
          () -> {
            var settings = admin.describeConfigs(List.of(resource)).values().get(resource);
            return settings
                .toCompletionStage()
                .toCompletableFuture()
                .join()
                .get(limit.name())
                .value()
                .equals(limit.value());
          });
    } catch (ExecutionException | InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Writes a record to a table's topic, as a program that should not would. */
  public void forge(Table table, JsonNode value) {
    var record = new ProducerRecord<String, String>(of(table), value.toString());
    record.headers().add("table", table.tableName().toString().getBytes(UTF_8));
    for (String name : List.of("seq", "pos")) {
      record.headers().add(name, value.get(name).toString().getBytes(UTF_8));
    }
    send(record);
  }

  public void send(ProducerRecord<String, String> record) {
    try (var producer =
        new KafkaProducer<>(
            Map.<String, Object>of("bootstrap.servers", rig.bootstrap()),
            new StringSerializer(),
            new StringSerializer())) {
      producer.send(record).get();
    } catch (ExecutionException | InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Waits until another broker may die: every replica of every topic is in sync. */
  public void awaitAllInSync() {
    try (Admin admin = admin()) {
      try {
        Programs.await("all replicas are in sync", () -> outOfSync(admin).isEmpty());
      } catch (AssertionError e) {
        throw new AssertionError(e.getMessage() + "\n" + String.join("\n", outOfSync(admin)), e);
      }
    }
  }

  private static List<String> outOfSync(Admin admin) {
    try {
      var names = admin.listTopics(new ListTopicsOptions().listInternal(true)).names().get();
      return admin.describeTopics(names).allTopicNames().get().values().stream()
          .flatMap(topic ->
              topic.partitions().stream()
                  .filter(partition -> partition.isr().size() < partition.replicas().size())
                  .map(partition -> topic.name() + " " + partition))
          .toList();
    } catch (ExecutionException | InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private Admin admin() {
    return Admin.create(Map.of("bootstrap.servers", rig.bootstrap()));
  }
}
