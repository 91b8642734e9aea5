package dev.tidemark.testing;

import dev.tidemark.config.Config;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.load.Database;
import dev.tidemark.load.Load;
import dev.tidemark.load.Table;
import dev.tidemark.load.Tidewater;
import dev.tidemark.load.Traffic;
import dev.tidemark.local.Broker;
import dev.tidemark.local.Ports;
import dev.tidemark.merger.MarksOnly;
import dev.tidemark.node.Node;
import dev.tidemark.node.Sources;
import dev.tidemark.progress.TableState;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Copies one store again and again with a node in this process, by token and by marks in turns.
 * Each argument is WRITES_PER_SECOND:CHUNK_MB:RUNS.
 */
final class MarksTrial {
  private static final long LIMIT_MILLIS = 15_000;
  private static final List<Table> TABLES = new ArrayList<>(Tidewater.tables(20, 400_000));

  private MarksTrial() {}

  public static void main(String[] arguments) throws Exception {
    TABLES.addAll(Tidewater.hardCases(0.1));
    Path directory = Files.createTempDirectory("marks-trial");
    try (Broker broker = Broker.start(directory.resolve("broker"), Ports.freeAddress(), Map.of());
        TestStore store = new TestStore(directory, List.of())) {
      Load load = new Load(Database.at(store.url()), TABLES, 1);
      load.fill();
      for (String argument : arguments) {
        String[] plan = argument.split(":");
        int rate = Integer.parseInt(plan[0]);
        for (int run = 0; run < Integer.parseInt(plan[2]); run++) {
          MarksOnly.enabled = run % 2 == 1;
          Config config =
              Config.parse(
                  """
                  name = "t%d"
                  shards = 4
                  source.url = "%s"
                  kafka.bootstrap = "%s"
                  node.spill_directory = "%s"
                  copy.chunk_mb = %s
                  """
                      .formatted(
                          System.nanoTime(), store.url(), broker.bootstrap(), directory, plan[1]));
          try (Traffic traffic = rate == 0 ? null : load.start(rate)) {
            String result = copy(config);
            System.out.printf(
                "RESULT %s %s (%d/s) %s%n",
                argument,
                MarksOnly.enabled ? "marks" : "token",
                traffic == null ? 0 : traffic.report().writesPerSecond(),
                result);
          }
        }
      }
    } finally {
      Programs.delete(directory);
    }
    System.exit(0);
  }

  private static String copy(Config config) throws InterruptedException {
    MarksOnly.OFFERED.clear();
    MarksOnly.TAKEN.clear();
    try (Pipeline pipeline = Pipeline.open(config)) {
      String result;
      try (Node node = new Node(config, pipeline, Sources.open(config), null)) {
        Thread thread = Thread.ofPlatform().start(node::run);
        Programs.await("the first read", () -> node.health().rowsRead() > 0);
        long start = System.currentTimeMillis();
        Set<String> left = new TreeSet<>(TABLES.stream().map(Table::name).toList());
        while (!left.isEmpty() && System.currentTimeMillis() - start < LIMIT_MILLIS) {
          Thread.sleep(20);
          for (int shard = 0; shard < pipeline.shards(); shard++) {
            pipeline.progress().shard(shard).stream()
                .flatMap(report -> report.lanes().stream())
                .filter(lane -> lane.state() == TableState.LIVE)
                .forEach(lane -> left.remove(lane.placement().table().table()));
          }
        }
        result =
            "%d ms, rows read %d, chunks taken/offered all %s hot %s tie %s pile %s, load %.0f, %d not live %s"
                .formatted(
                    System.currentTimeMillis() - start,
                    node.health().rowsRead(),
                    chunks(""),
                    chunks("hard_hot"),
                    chunks("hard_tie"),
                    chunks("hard_duplicates"),
                    ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage(),
                    left.size(),
                    left.stream().filter(name -> name.startsWith("hard")).toList());
        node.leave();
        thread.join();
      }
      pipeline.destroy(true);
      return result;
    }
  }

  private static String chunks(String prefix) {
    return sum(MarksOnly.TAKEN, prefix) + "/" + sum(MarksOnly.OFFERED, prefix);
  }

  private static long sum(Map<String, Long> counts, String prefix) {
    return counts.entrySet().stream()
        .filter(count -> count.getKey().startsWith(prefix))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }
}
