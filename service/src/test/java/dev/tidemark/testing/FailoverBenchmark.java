package dev.tidemark.testing;

import dev.tidemark.audit.Checkers;
import dev.tidemark.checker.Checker;
import dev.tidemark.config.Config;
import dev.tidemark.kafka.ClusterWatch;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.load.Database;
import dev.tidemark.load.Load;
import dev.tidemark.load.Table;
import dev.tidemark.load.Tidewater;
import dev.tidemark.load.Traffic;
import dev.tidemark.local.Broker;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import dev.tidemark.testbed.PostgresProcess;
import dev.tidemark.testbed.SourceServer;
import dev.tidemark.testbed.StoreProcess;
import dev.tidemark.testbed.Testbed;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The worst lag that a consumer sees while one process after another fails under load.
 *
 * <pre>
 * FailoverBenchmark FOLDER (store | POSTGRES_PROGRAMS) TABLES WRITES_PER_SECOND [copy] FAULT...
 * </pre>
 *
 * {@link Strikes} names the faults. With {@code copy}, which is for the store, they come while two
 * endless tables with a lane in every shard are copied. Each table then has a topic of its own, so
 * that the consumer need not read the copy.
 */
final class FailoverBenchmark {
  private static final int NODES = 4;
  private static final int HEAP_MEGABYTES = 1024;
  private static final int SHARDS = 8;
  private static final long ENDLESS_ROWS = 2_000_000_000L;
  private static final Duration WARM_UP = Duration.ofSeconds(8);

  /** As the {@code tidemark} script starts a node. */
  private static final String JAVA_OPTIONS = "-XX:+UseParallelGC -XX:+UseCompactObjectHeaders";

  private final Testbed testbed;
  private final SourceServer source;
  private final List<String> faults;
  private final boolean copying;
  private final RigKafka kafka;
  private final List<Broker> brokers;

  private FailoverBenchmark(Testbed testbed, String sourceKind, List<String> words) {
    this.testbed = testbed;
    faults = words.stream().filter(word -> !word.equals("copy")).toList();
    copying = words.contains("copy");
    source =
        testbed.start(folder ->
            sourceKind.equals("store")
                ? new StoreProcess(folder)
                : new PostgresProcess(Path.of(sourceKind), folder));
    kafka =
        new RigKafka(
            mentions("broker") ? 3 : 1, mentions("isolate") || mentions("deafen") ? NODES : 0);
    testbed.undo(kafka::close);
    brokers = kafka.start(testbed.directory(), Map.of());
    brokers.forEach(broker -> testbed.undo(broker::close));
  }

  public static void main(String[] arguments) {
    try (Testbed testbed = new Testbed(Path.of(arguments[0]), "failover")) {
      new FailoverBenchmark(testbed, arguments[1], List.of(arguments).subList(4, arguments.length))
          .run(Integer.parseInt(arguments[2]), Integer.parseInt(arguments[3]));
    }
  }

  private void run(int smallTables, int writesPerSecond) {
    List<Table> tables = new ArrayList<>(Tidewater.tables(smallTables, 400_000));
    tables.addAll(Tidewater.giants(copying ? 2 : 0, ENDLESS_ROWS));
    Load load = new Load(Database.at(source.url()), tables, 1);
    load.fill();
    Config config = Config.parse(toml(source.url(), brokers.getFirst().bootstrap()));
    List<TestNode> nodes = IntStream.range(0, NODES).mapToObj(this::startNode).toList();
    try (Pipeline pipeline = Pipeline.open(config)) {
      Programs.await("every small table is live", () -> live(pipeline).size() == smallTables);
      try (ClusterWatch cluster = ClusterWatch.open(pipeline);
          WorstLag lag = new WorstLag(pipeline, live(pipeline), copying ? 1000 : 400);
          Traffic traffic = load.start(writesPerSecond)) {
        Programs.sleep(WARM_UP);
        Strikes strikes = new Strikes(nodes, brokers, cluster, lag, () -> copiedBytes(pipeline));
        strikes.measure("no fault", List.of(), () -> {});
        faults.forEach(strikes::strike);
        System.out.printf("%d writes/s%n", traffic.report().writesPerSecond());
      }
    }
    if (!copying) {
      try (Checker checker =
          Checkers.start(config, testbed.directory().resolve("checker"), Checker.Mode.DIGEST)) {
        System.out.println(checker.check(Programs.PATIENCE).summary());
      }
    }
  }

  private boolean mentions(String word) {
    return faults.stream().anyMatch(fault -> fault.contains(word));
  }

  private String toml(String sourceUrl, String bootstrap) {
    return """
    name = "failover"
    source.url = "%s"
    kafka.bootstrap = "%s"
    output.topics = "%s"
    tables."public.giant_*" = { partitions = %d, format = "arrow" }
    """
        .formatted(sourceUrl, bootstrap, copying ? "per-table" : "shared", SHARDS);
  }

  private TestNode startNode(int index) {
    int port = URI.create(source.url()).getPort();
    // A proxy empties its socket at once, which halves what PostgreSQL can send.
    boolean proxied = mentions("cut") || mentions("mute");
    TcpProxy toSource = new TcpProxy(port);
    TcpProxy toKafka = kafka.proxyOf(index);
    String toml =
        toml(
            proxied ? source.url().replace(":" + port, ":" + toSource.port()) : source.url(),
            toKafka == null ? brokers.getFirst().bootstrap() : "127.0.0.1:" + toKafka.port());
    TestNode node =
        new TestNode(
            testbed.directory().resolve("node-" + index),
            HEAP_MEGABYTES,
            toSource,
            toKafka,
            _ -> toml);
    node.setEnvironment(Map.of("JDK_JAVA_OPTIONS", JAVA_OPTIONS));
    testbed.undo(node::close);
    node.start();
    return node;
  }

  private static List<Placement> live(Pipeline pipeline) {
    return !pipeline.exists()
        ? List.of()
        : lanes(pipeline)
            .filter(lane -> lane.state() == TableState.LIVE)
            .map(LaneProgress::placement)
            .toList();
  }

  private static long copiedBytes(Pipeline pipeline) {
    return lanes(pipeline).mapToLong(LaneProgress::copiedBytes).sum();
  }

  private static Stream<LaneProgress> lanes(Pipeline pipeline) {
    return IntStream.range(0, SHARDS)
        .boxed()
        .flatMap(shard -> pipeline.progress().shard(shard).stream())
        .flatMap(report -> report.lanes().stream());
  }
}
