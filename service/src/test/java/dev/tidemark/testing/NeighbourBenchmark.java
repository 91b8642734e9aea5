package dev.tidemark.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.config.Config;
import dev.tidemark.config.Sources;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.load.Database;
import dev.tidemark.load.Layout;
import dev.tidemark.load.Load;
import dev.tidemark.load.RowShape;
import dev.tidemark.load.Table;
import dev.tidemark.load.Traffic;
import dev.tidemark.local.Broker;
import dev.tidemark.local.Ports;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import dev.tidemark.node.Node;
import dev.tidemark.testbed.Brokers;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * The lag of small tables while a giant is copied, while it is idle and while it is hot, for those
 * in its shard and those in the other. One node in this process merges both shards.
 *
 * <pre>
 * NeighbourBenchmark GIANT_ROWS HOT_WRITES_PER_SECOND RUNS
 * </pre>
 */
final class NeighbourBenchmark {
  private static final int SMALL_WRITES_PER_SECOND = 2_000;
  private static final long PHASE_MILLIS = 5_000;
  private static final String COMMIT_TIME = ",\"ts\":";
  private static final List<Table> SMALL =
      IntStream.range(0, 12)
          .mapToObj(index -> new Table("small" + index, RowShape.ORDER, Layout.KEYED, 1_000, 1))
          .toList();

  private final Pipeline pipeline;
  private final Table giant;

  private NeighbourBenchmark(Pipeline pipeline, Table giant) {
    this.pipeline = pipeline;
    this.giant = giant;
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Table giant = new Table("giant", RowShape.ORDER, Layout.KEYED, Long.parseLong(arguments[0]), 1);
    Path directory = Files.createTempDirectory("tidemark-neighbours-");
    try (Broker broker = Brokers.start(directory.resolve("broker"), Ports.freeAddress(), Map.of());
        TestStore store = new TestStore(directory, List.of())) {
      Load small = new Load(Database.at(store.url()), SMALL, 1);
      Load hot = new Load(Database.at(store.url()), List.of(giant), 1);
      small.fill();
      hot.fill();
      for (int run = 0; run < Integer.parseInt(arguments[2]); run++) {
        Config config =
            Config.parse(
                """
                name = "run%d"
                shards = 2
                source.url = "%s"
                kafka.bootstrap = "%s"
                node.spill_directory = "%s"
                """
                    .formatted(run, store.url(), broker.bootstrap(), directory));
        try (Traffic _ = small.start(SMALL_WRITES_PER_SECOND);
            Pipeline pipeline = Pipeline.open(config)) {
          try (Node node = new Node(config, pipeline, Sources.open(config), null)) {
            NeighbourBenchmark benchmark = new NeighbourBenchmark(pipeline, giant);
            benchmark.placeByTurns();
            Thread thread = Thread.ofPlatform().daemon().start(node::run);
            benchmark.measurePhases(hot, Integer.parseInt(arguments[1]));
            node.leave();
            thread.join();
          }
          pipeline.destroy(true);
        }
      }
    } finally {
      Programs.delete(directory);
    }
  }

  /** The coordinator would give the giant a shard to itself. */
  private void placeByTurns() {
    List<Placement> placements = SMALL.stream().map(this::placement).toList();
    pipeline.catalog().add(placements.stream().map(one -> new Catalog.Route(-1, one)).toList());
    pipeline.catalog().add(List.of(new Catalog.Route(-1, placement(giant))));
  }

  private Placement placement(Table table) {
    int shard = table.equals(giant) ? 0 : SMALL.indexOf(table) % 2;
    return new Placement(
        table.tableName(), pipeline.name() + "." + table.tableName(), false, List.of(shard));
  }

  private void measurePhases(Load hot, int hotWritesPerSecond) {
    Programs.await("the small tables are live", () -> SMALL.stream().allMatch(this::isLive));
    measure("copied", () -> isLive(giant));
    Programs.sleep(Duration.ofSeconds(1));
    measure("idle", afterAPhase());
    try (Traffic traffic = hot.start(hotWritesPerSecond)) {
      measure("hot", afterAPhase());
      System.out.println("it took " + traffic.report().writesPerSecond() + " writes/s");
    }
  }

  private static BooleanSupplier afterAPhase() {
    long endMillis = System.currentTimeMillis() + PHASE_MILLIS;
    return () -> System.currentTimeMillis() > endMillis;
  }

  private boolean isLive(Table table) {
    return pipeline.progress().lanes(placement(table)).stream()
        .anyMatch(lane -> lane.state() == TableState.LIVE);
  }

  /** Counts every change committed until {@code ended}, however late it comes. */
  private void measure(String phase, BooleanSupplier ended) {
    Map<TopicPartition, Integer> shards = new HashMap<>();
    for (Table table : SMALL) {
      Placement placement = placement(table);
      shards.put(new TopicPartition(placement.topic(), 0), placement.shards().getFirst());
    }
    Map<String, Object> properties = pipeline.clientProperties();
    properties.put("isolation.level", "read_committed");
    Histogram[] lagMicros = {new Histogram(2), new Histogram(2)};
    long[] seenMicros = new long[2];
    try (var consumer =
        new KafkaConsumer<>(properties, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      consumer.assign(shards.keySet());
      consumer.endOffsets(shards.keySet()).forEach(consumer::seek);
      long fromMicros = nowMicros();
      long toMicros = Long.MAX_VALUE;
      while (Math.min(seenMicros[0], seenMicros[1]) < toMicros) {
        var records = consumer.poll(Duration.ofMillis(20));
        long arrivalMicros = nowMicros();
        toMicros = ended.getAsBoolean() ? Math.min(toMicros, arrivalMicros) : toMicros;
        for (var record : records) {
          int shard = shards.get(new TopicPartition(record.topic(), 0));
          seenMicros[shard] = commitMicros(new String(record.value(), UTF_8));
          if (seenMicros[shard] >= fromMicros && seenMicros[shard] <= toMicros) {
            lagMicros[shard].recordValue(Math.max(0, arrivalMicros - seenMicros[shard]));
          }
        }
      }
      System.out.printf(
          "giant %s for %.1f s: its shard %s; the other %s; load average %.0f%n",
          phase,
          (toMicros - fromMicros) / 1e6,
          describe(lagMicros[0]),
          describe(lagMicros[1]),
          ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage());
    }
  }

  private static String describe(Histogram micros) {
    return "p50 %d ms, p99 %d ms"
        .formatted(micros.getValueAtPercentile(50) / 1000, micros.getValueAtPercentile(99) / 1000);
  }

  private static long commitMicros(String json) {
    int start = json.lastIndexOf(COMMIT_TIME);
    return start < 0
        ? 0
        : Long.parseLong(json.substring(start + COMMIT_TIME.length()).split("\\D", 2)[0]);
  }

  private static long nowMicros() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }
}
