package dev.tidemark.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.kafka.common.KafkaOptions;
import dev.tidemark.kafka.protocol.connection.Futures;
import dev.tidemark.merge.shard.ShardLog;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.output.Lane;
import dev.tidemark.output.OutputRow;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** A stock consumer's view of topics, and waits. */
public final class Observe {
  private Observe() {}

  public static Pipeline create(String bootstrap, String name, Map<String, String> properties) {
    Pipeline pipeline = Pipeline.open(new KafkaOptions(name, bootstrap, properties, 2, false));
    pipeline.create();
    return pipeline;
  }

  public static List<ConsumerRecord<byte[], byte[]>> committed(
      Pipeline pipeline, String topic, int index) {
    Map<String, Object> properties = pipeline.clientProperties();
    properties.put("isolation.level", "read_committed");
    properties.put("fetch.max.wait.ms", 10);
    List<TopicPartition> partition = List.of(new TopicPartition(topic, index));
    try (var consumer =
        new KafkaConsumer<>(properties, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      consumer.assign(partition);
      consumer.seekToBeginning(partition);
      long end = consumer.endOffsets(partition).get(partition.getFirst());
      List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
      while (consumer.position(partition.getFirst()) < end) {
        consumer.poll(Duration.ofMillis(20)).forEach(records::add);
      }
      return records;
    }
  }

  static String header(ConsumerRecord<byte[], byte[]> record, String name) {
    return new String(record.headers().lastHeader(name).value(), UTF_8);
  }

  static List<OutputRow> emitted(Pipeline pipeline, Lane lane, long firstSeq, long lastSeq) {
    List<OutputRow> found = new ArrayList<>();
    pipeline
        .emitted(Path.of(System.getProperty("java.io.tmpdir")))
        .read(lane, firstSeq, lastSeq, Long.MAX_VALUE, found::add);
    return found;
  }

  /** Commits shard 0 at this position, and waits until that shows. */
  public static void commit(Pipeline pipeline, ShardLog log, long pos, LaneProgress... lanes) {
    byte[] place = String.valueOf(pos).getBytes(UTF_8);
    log.commit(place, place, Fixtures.report(0, 0, pos, 0, 0, true, List.of(lanes)));
    await(() -> {
      log.poll(0);
      return pipeline.progress().pos(0) == pos;
    });
  }

  /** Leaves each of the topic's first partitions one replica, on this broker. */
  public static void moveTo(Admin admin, String topic, int partitions, int broker) {
    var inSync =
        new AlterConfigOp(new ConfigEntry("min.insync.replicas", "1"), AlterConfigOp.OpType.SET);
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    Futures.await("alter", admin.incrementalAlterConfigs(Map.of(resource, List.of(inSync))).all());
    Map<TopicPartition, Optional<NewPartitionReassignment>> moves = new HashMap<>();
    for (int index = 0; index < partitions; index++) {
      moves.put(
          new TopicPartition(topic, index),
          Optional.of(new NewPartitionReassignment(List.of(broker))));
    }
    Futures.await("move", admin.alterPartitionReassignments(moves).all());
    await(
        () -> Futures.await("look", admin.listPartitionReassignments().reassignments()).isEmpty());
  }

  /** A benchmark's trailing NAME=VALUE arguments. */
  static Map<String, String> settings(String[] arguments, int from) {
    return Arrays.stream(arguments)
        .skip(from)
        .map(setting -> setting.split("=", 2))
        .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1]));
  }

  static long cpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }

  public static void await(BooleanSupplier condition) {
    long start = System.nanoTime();
    while (!condition.getAsBoolean()) {
      assertThat(Duration.ofNanos(System.nanoTime() - start)).isLessThan(Duration.ofSeconds(90));
      LockSupport.parkNanos(2_000_000);
    }
  }
}
