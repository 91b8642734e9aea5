package dev.tidemark.cli;

import dev.tidemark.local.Broker;
import dev.tidemark.testbed.Brokers;
import dev.tidemark.testing.Programs;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Brokers that enforce ACLs, and make a topic with one replica for any client that asks. */
final class GuardedKafka implements AutoCloseable {
  static final String ADMIN = "admin";

  /** Has the rights that the docs give a node. */
  static final String NODE = "node";

  private static final String LOGIN =
      "org.apache.kafka.common.security.plain.PlainLoginModule required username='%s' password='p'";

  final List<Broker> brokers;
  final Admin admin;

  GuardedKafka(Path directory, int size, Map<String, String> more) {
    Map<String, String> settings = new HashMap<>();
    settings.put("listener.security.protocol.map", "CLIENT:SASL_PLAINTEXT,CONTROLLER:PLAINTEXT");
    settings.put("sasl.enabled.mechanisms", "PLAIN");
    settings.put("sasl.mechanism.inter.broker.protocol", "PLAIN");
    settings.put(
        "listener.name.client.plain.sasl.jaas.config",
        LOGIN.formatted(ADMIN) + " user_admin='p' user_node='p';");
    settings.put(
        "authorizer.class.name", "org.apache.kafka.metadata.authorizer.StandardAuthorizer");
    settings.put("super.users", "User:admin;User:ANONYMOUS");
    settings.put("auto.create.topics.enable", "true");
    settings.put("default.replication.factor", "1");
    settings.put("group.initial.rebalance.delay.ms", "0");
    settings.putAll(more);
    brokers = Brokers.startCluster(directory, size, settings);
    admin = Admin.create(client(ADMIN));
  }

  Map<String, Object> client(String user) {
    return new HashMap<>(
        Map.of(
            "bootstrap.servers",
            brokers.getFirst().bootstrap(),
            "security.protocol",
            "SASL_PLAINTEXT",
            "sasl.mechanism",
            "PLAIN",
            "sasl.jaas.config",
            LOGIN.formatted(user) + ";"));
  }

  /** The config of a pipeline with two shards. It ends in [kafka.properties]. */
  String config(String name, String url, String user) {
    for (ResourceType type : List.of(ResourceType.TOPIC, ResourceType.TRANSACTIONAL_ID)) {
      allow(new ResourcePattern(type, name + ".", PatternType.PREFIXED), AclOperation.ALL);
    }
    return """
    name = "%s"
    shards = 2
    source.url = "%s"
    [kafka]
    bootstrap = "%s"
    [kafka.properties]
    security.protocol = "SASL_PLAINTEXT"
    sasl.mechanism = "PLAIN"
    sasl.jaas.config = "%s;"
    """
        .formatted(name, url, brokers.getFirst().bootstrap(), LOGIN.formatted(user));
  }

  AclBinding allow(ResourcePattern resource, AclOperation operation) {
    return rule(resource, operation, AclPermissionType.ALLOW);
  }

  AclBinding deny(String topic, AclOperation operation) {
    return rule(
        new ResourcePattern(ResourceType.TOPIC, topic, PatternType.LITERAL),
        operation,
        AclPermissionType.DENY);
  }

  private AclBinding rule(
      ResourcePattern resource, AclOperation operation, AclPermissionType type) {
    var rule =
        new AclBinding(resource, new AccessControlEntry("User:" + NODE, "*", operation, type));
    get(admin.createAcls(List.of(rule)).all());
    Programs.await(
        "the rule holds", () -> !get(admin.describeAcls(rule.toFilter()).values()).isEmpty());
    return rule;
  }

  void revoke(AclBinding rule) {
    get(admin.deleteAcls(List.of(rule.toFilter())).all());
  }

  void create(String topic, int partitions, int replicas, Map<String, String> settings) {
    get(
        admin
            .createTopics(
                List.of(new NewTopic(topic, partitions, (short) replicas).configs(settings)))
            .all());
    Programs.await(topic + " exists", () -> topics().contains(topic));
  }

  void delete(String topic) {
    get(admin.deleteTopics(List.of(topic)).all());
  }

  void write(String topic, String... headers) {
    var record = new ProducerRecord<>(topic, 0, "key", "{}");
    List.of(headers).forEach(name -> record.headers().add(name, new byte[] {'1'}));
    var text = new StringSerializer();
    try (var producer = new KafkaProducer<>(client(ADMIN), text, text)) {
      get(producer.send(record));
    }
  }

  /** Drops every record, as retention would. */
  void expire(String topic) {
    expire(topic, -1);
  }

  void expire(String topic, long belowOffset) {
    get(
        admin
            .deleteRecords(
                Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(belowOffset)))
            .all());
  }

  /** The committed records that it holds. */
  List<ConsumerRecord<String, String>> read(String topic) {
    Map<String, Object> settings = client(ADMIN);
    settings.putAll(Map.of("isolation.level", "read_committed", "auto.offset.reset", "earliest"));
    TopicPartition first = new TopicPartition(topic, 0);
    List<ConsumerRecord<String, String>> records = new ArrayList<>();
    try (var consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(List.of(first));
      for (long end = end(topic); consumer.position(first) < end; ) {
        consumer.poll(Duration.ofMillis(20)).forEach(records::add);
      }
    }
    return records;
  }

  Set<String> topics() {
    return get(admin.listTopics().names());
  }

  long end(String topic) {
    TopicPartition first = new TopicPartition(topic, 0);
    return get(admin.listOffsets(Map.of(first, OffsetSpec.latest())).partitionResult(first))
        .offset();
  }

  /** Zero if there is no such topic. */
  int replicas(String topic) {
    return !topics().contains(topic)
        ? 0
        : get(admin.describeTopics(List.of(topic)).allTopicNames()).get(topic).partitions().stream()
            .mapToInt(partition -> partition.replicas().size())
            .min()
            .orElseThrow();
  }

  String setting(String topic, String name) {
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    Config config = get(admin.describeConfigs(List.of(resource)).all()).get(resource);
    return config.get(name).value();
  }

  void set(String topic, String name, String value) {
    var change = new AlterConfigOp(new ConfigEntry(name, value), AlterConfigOp.OpType.SET);
    get(
        admin
            .incrementalAlterConfigs(
                Map.of(new ConfigResource(ConfigResource.Type.TOPIC, topic), List.of(change)))
            .all());
    Programs.await(topic + " has its setting", () -> setting(topic, name).equals(value));
  }

  static <T> T get(Future<T> result) {
    try {
      return result.get();
    } catch (ExecutionException | InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public void close() {
    admin.close();
    brokers.forEach(Broker::close);
  }
}
