package dev.tidemark.testing;

import dev.tidemark.checker.Checker;
import dev.tidemark.cluster.Assignment;
import dev.tidemark.cluster.ClusterView;
import dev.tidemark.config.Config;
import dev.tidemark.kafka.ClusterWatch;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.load.Database;
import dev.tidemark.load.Load;
import dev.tidemark.load.Table;
import dev.tidemark.load.Tidewater;
import dev.tidemark.load.Traffic;
import dev.tidemark.local.JavaProcess;
import dev.tidemark.progress.TableState;
import dev.tidemark.testbed.PostgresProcess;
import dev.tidemark.testbed.SourceServer;
import dev.tidemark.testbed.StoreProcess;
import dev.tidemark.testbed.Testbed;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The worst lag that a consumer of the shared topic sees while one process fails under load.
 *
 * <pre>
 * FailoverBenchmark FOLDER (store | POSTGRES_PROGRAMS) TABLES WRITES_PER_SECOND FAULT...
 * FAULT = (kill | freeze | stop | cut) - (relay | coordinator | merger), or freeze-broker0 to 2
 * </pre>
 *
 * A frozen broker stands for one whose machine has died: it closes no connection.
 */
final class FailoverBenchmark {
  private static final int NODES = 4;
  private static final int HEAP_MEGABYTES = 1024;
  private static final int SHARDS = 8;
  private static final Duration SETTLE = Duration.ofSeconds(2);

  private final Testbed testbed;
  private final List<TestNode> nodes;
  private final ClusterWatch cluster;
  private final WorstLag lag;

  private FailoverBenchmark(
      Testbed testbed, List<TestNode> nodes, ClusterWatch cluster, WorstLag lag) {
    this.testbed = testbed;
    this.nodes = nodes;
    this.cluster = cluster;
    this.lag = lag;
  }

  public static void main(String[] arguments) {
    List<String> faults = List.of(arguments).subList(4, arguments.length);
    try (Testbed testbed = new Testbed(Path.of(arguments[0]), "failover")) {
      SourceServer source =
          testbed.start(folder ->
              arguments[1].equals("store")
                  ? new StoreProcess(folder)
                  : new PostgresProcess(Path.of(arguments[1]), folder));
      if (faults.stream().anyMatch(fault -> fault.contains("broker"))) {
        testbed.replicate(3, Map.of());
      }
      Config config =
          testbed.configure(
              "failover",
              "source.url = \"%s\"\noutput.topics = \"shared\"".formatted(source.url()));
      List<Table> tables = Tidewater.tables(Integer.parseInt(arguments[2]), 400_000);
      Load load = new Load(Database.at(source.url()), tables, 1);
      testbed.startBrokerDuring(config, load::fill);
      List<TestNode> nodes =
          IntStream.range(0, NODES).mapToObj(index -> startNode(testbed, config, index)).toList();
      try (Pipeline pipeline = Pipeline.open(config)) {
        Programs.await("every table is live", () -> liveTables(pipeline) == tables.size());
        try (ClusterWatch cluster = ClusterWatch.open(pipeline);
            WorstLag lag = new WorstLag(pipeline, "failover.tables", SHARDS);
            Traffic traffic = load.start(Integer.parseInt(arguments[3]))) {
          FailoverBenchmark benchmark = new FailoverBenchmark(testbed, nodes, cluster, lag);
          Programs.sleep(SETTLE.multipliedBy(4));
          lag.take();
          Programs.sleep(SETTLE);
          System.out.println("no fault: " + lag.take());
          faults.forEach(benchmark::strike);
          System.out.printf("%d writes/s%n", traffic.report().writesPerSecond());
        }
      }
      try (Checker checker =
          Checker.start(config, testbed.directory().resolve("checker"), Checker.Mode.DIGEST)) {
        System.out.println(checker.check(Programs.PATIENCE).summary());
      }
    }
  }

  private static TestNode startNode(Testbed testbed, Config config, int index) {
    String url = config.source().url();
    int port = URI.create(url).getPort();
    TcpProxy proxy = new TcpProxy(port);
    String toml =
        """
        name = "failover"
        source.url = "%s"
        kafka.bootstrap = "%s"
        output.topics = "shared"
        """
            .formatted(url.replace(":" + port, ":" + proxy.port()), config.kafka().bootstrap());
    TestNode node =
        new TestNode(
            testbed.directory().resolve("node-" + index), HEAP_MEGABYTES, proxy, null, _ -> toml);
    testbed.undo(node::close);
    node.start();
    return node;
  }

  private static long liveTables(Pipeline pipeline) {
    return !pipeline.exists()
        ? 0
        : IntStream.range(0, SHARDS)
            .boxed()
            .flatMap(shard -> pipeline.progress().shard(shard).stream())
            .flatMap(report -> report.lanes().stream())
            .filter(lane -> lane.state() == TableState.LIVE)
            .count();
  }

  private void strike(String fault) {
    String how = fault.substring(0, fault.indexOf('-'));
    String whom = fault.substring(how.length() + 1);
    if (whom.startsWith("broker")) {
      JavaProcess broker = testbed.brokers().toList().get(Integer.parseInt(whom.substring(6)));
      measure(fault, List.of(), () -> Programs.signal(broker.pid(), "STOP"));
      measure("  its return", List.of(), () -> Programs.signal(broker.pid(), "CONT"));
      Programs.sleep(SETTLE.multipliedBy(5));
      return;
    }
    ClusterView view = cluster.view();
    Assignment roles = view.assignment().orElseThrow();
    String id =
        switch (whom) {
          case "relay" -> roles.relay();
          case "coordinator" -> roles.coordinator();
          default ->
              roles.mergers().stream()
                  .filter(node -> !node.equals(roles.relay()) && !node.equals(roles.coordinator()))
                  .findFirst()
                  .orElseThrow();
        };
    long pid =
        view.nodes().stream().filter(node -> node.id().equals(id)).findFirst().orElseThrow().pid();
    TestNode node =
        nodes.stream().filter(one -> one.process().pid() == pid).findFirst().orElseThrow();
    List<Integer> spared = new ArrayList<>(IntStream.range(0, SHARDS).boxed().toList());
    spared.removeIf(shard -> id.equals(roles.relay()) || id.equals(roles.mergers().get(shard)));
    measure(
        fault,
        spared,
        switch (how) {
          case "kill" -> node::kill;
          case "freeze" -> node::freeze;
          case "stop" -> node::beginStop;
          default -> () -> node.toSource().cut(TcpProxy.Cut.BOTH);
        });
    measure("  its return", List.of(), () -> heal(how, node));
  }

  private void heal(String how, TestNode node) {
    switch (how) {
      case "freeze" -> node.wake();
      case "cut" -> node.toSource().cut(TcpProxy.Cut.NONE);
      default -> {
        node.close();
        node.start();
      }
    }
    Programs.await("all nodes have joined", () -> cluster.view().nodes().size() == NODES);
  }

  /** {@code spared} are the shards that do not depend on the victim. */
  private void measure(String what, List<Integer> spared, Runnable action) {
    lag.take();
    LocalTime began = LocalTime.now(ZoneOffset.UTC);
    action.run();
    Programs.sleep(SETTLE);
    Programs.await("every shard has caught up", lag::isCaughtUp);
    List<Long> worst = lag.take();
    System.out.printf(
        "%s at %s: worst %d ms, spared shards %s, all %s%n",
        what,
        began,
        worst.stream().max(Long::compare).orElseThrow(),
        spared.stream()
            .map(worst::get)
            .max(Long::compare)
            .map(millis -> millis + " ms")
            .orElse("none"),
        worst);
  }
}
