package dev.tidemark.kafka;

import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.kafka.common.KafkaOptions;
import dev.tidemark.load.OrderRows;
import dev.tidemark.merge.shard.ShardLog;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.output.Change;
import dev.tidemark.output.Lane;
import dev.tidemark.output.RecordFlags;
import dev.tidemark.output.Samples;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * The time from a merger's change to a read_committed consumer, for 16 shards that commit every 20
 * ms, with Zipf traffic over the tables.
 *
 * <pre>
 * CommitBenchmark BOOTSTRAP (shared | per-table) TABLES CHANGES_PER_SECOND SECONDS [NAME=VALUE...]
 * </pre>
 */
final class CommitBenchmark {
  private static final int SHARDS = 16;
  private static final long COMMIT_NANOS = 20_000_000;
  private static final long WARM_NANOS = 5_000_000_000L;

  private CommitBenchmark() {}

  public static void main(String[] arguments) throws InterruptedException {
    boolean shared = arguments[1].equals("shared");
    int tables = Integer.parseInt(arguments[2]);
    var options =
        new KafkaOptions(
            "lag" + System.nanoTime(), arguments[0], Observe.settings(arguments, 5), SHARDS, false);
    try (Pipeline pipeline = Pipeline.open(options)) {
      long startNanos = System.nanoTime();
      List<Lane> lanes = create(pipeline, tables, shared);
      System.out.printf(
          "created %d tables in %.1f s%n", tables, (System.nanoTime() - startNanos) / 1e9);
      List<ShardLog> logs =
          IntStream.range(0, SHARDS)
              .mapToObj(shard -> pipeline.openShard(shard, "benchmark"))
              .toList();
      long measureNanos = System.nanoTime() + WARM_NANOS;
      long endNanos = measureNanos + Long.parseLong(arguments[4]) * 1_000_000_000;
      Thread writer =
          Thread.ofPlatform()
              .start(() -> write(lanes, logs, Long.parseLong(arguments[3]), endNanos));
      Histogram micros = read(pipeline, lanes, measureNanos, endNanos);
      writer.join();
      System.out.printf(
          "%s: %d records, p50 %d ms, p99 %d ms%n",
          String.join(" ", Arrays.asList(arguments).subList(1, arguments.length)),
          micros.getTotalCount(),
          micros.getValueAtPercentile(50) / 1_000,
          micros.getValueAtPercentile(99) / 1_000);
      logs.forEach(ShardLog::close);
      pipeline.destroy(true);
    }
  }

  private static List<Lane> create(Pipeline pipeline, int tables, boolean shared) {
    List<Placement> placements = new ArrayList<>();
    for (int index = 0; index < tables; index++) {
      TableName table = new TableName("public", "t" + index);
      placements.add(
          new Placement(
              table,
              pipeline.name() + "." + (shared ? "tables" : table),
              shared,
              List.of(index % SHARDS)));
    }
    pipeline.create();
    pipeline.catalog().add(placements.stream().map(one -> new Catalog.Route(1, one)).toList());
    ByHand.createTopics(pipeline, placements);
    return placements.stream()
        .map(one -> new Lane(OrderRows.capture(one, Format.JSON), 0))
        .toList();
  }

  /** A change's position is the time at which it was due, so falling behind counts as lag. */
  private static void write(List<Lane> lanes, List<ShardLog> logs, long perSecond, long endNanos) {
    List<Slice> images = OrderRows.images(10_000);
    Random random = new Random(1);
    long seq = 0;
    for (long due = System.nanoTime(); due < endNanos; due += COMMIT_NANOS) {
      LockSupport.parkNanos(due + COMMIT_NANOS - System.nanoTime());
      for (long at = due; at < due + COMMIT_NANOS; at += 1_000_000_000 / perSecond) {
        int table = (int) Math.pow(lanes.size() + 1, random.nextDouble()) - 1;
        Change change = Samples.insert(++seq, at, images.get(random.nextInt(images.size())));
        logs.get(table % SHARDS).output().change(lanes.get(table), change, RecordFlags.EXACT);
      }
      logs.forEach(log -> log.commit(new byte[40], null, null));
    }
  }

  private static Histogram read(
      Pipeline pipeline, List<Lane> lanes, long fromNanos, long endNanos) {
    Map<String, Object> properties = pipeline.clientProperties();
    properties.putAll(
        Map.of(
            "isolation.level",
            "read_committed",
            "auto.offset.reset",
            "earliest",
            "max.poll.records",
            50_000));
    Histogram micros = new Histogram(2);
    try (var consumer =
        new KafkaConsumer<>(properties, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      consumer.assign(
          lanes.stream()
              .map(lane -> lane.capture().placement())
              .map(placement -> new TopicPartition(placement.topic(), placement.partition(0)))
              .collect(Collectors.toSet()));
      long seenNanos = endNanos;
      while (System.nanoTime() < seenNanos + 3_000_000_000L) {
        for (var record : consumer.poll(Duration.ofMillis(100))) {
          long due = Long.parseLong(Observe.header(record, "pos"));
          long now = System.nanoTime();
          seenNanos = Math.max(endNanos, now);
          if (due >= fromNanos) {
            micros.recordValue((now - due) / 1_000);
          }
        }
      }
    }
    return micros;
  }
}
