package dev.tidemark.bench;

import dev.tidemark.audit.Checkers;
import dev.tidemark.checker.Checker;
import dev.tidemark.checker.Verdict;
import dev.tidemark.config.Config;
import dev.tidemark.config.Sources;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.load.Database;
import dev.tidemark.load.Table;
import dev.tidemark.local.BrokerSettings;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.testbed.SourceServer;
import dev.tidemark.testbed.Testbed;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.config.ConfigResource;
import tools.jackson.databind.json.JsonMapper;

/**
 * Runs scenarios, each on an installation of its own.
 *
 * @param source starts the database, given the run's folder
 * @param jvmOptions added to each node's
 * @param log is told each step as it begins
 */
public record Bench(
    Path parent,
    Function<Path, SourceServer> source,
    List<String> jvmOptions,
    Consumer<String> log) {
  private static final Duration CHECK_TIMEOUT = Duration.ofMinutes(10);

  public Result run(Scenario scenario, long seed) {
    try (NodeCores cores =
            NodeCores.reserve(scenario.number("nodes"), scenario.number("node_cores"));
        Testbed testbed = new Testbed(parent, "bench")) {
      log.accept("setting up in " + testbed.directory());
      SourceServer server = testbed.start(source);
      Data data = new Data(Database.at(server.url()), scenario, seed);
      if (scenario.number("brokers") > 1) {
        Map<String, String> settings =
            new HashMap<>(scenario.text("stock").equals("on") ? BrokerSettings.STOCK : Map.of());
        settings.put("num.replica.fetchers", scenario.text("fetchers"));
        testbed.replicate(scenario.number("brokers"), settings, scenario.network());
      }
      Config config =
          testbed.configure(data.prefix() + "bench", toml(scenario, server.url(), data));
      if (server.process().isEmpty()) {
        testbed.undo(data::drop);
        testbed.undo(() -> Sources.open(config).admin().destroy(true));
      }
      testbed.startBrokerDuring(config, data::fill);
      data.big().tables().forEach(table -> scenario.wear().apply(server.url(), table));
      if (server.process().isPresent()) {
        data.settle();
      }
      log.accept("measuring");
      Measurement.Figures figures;
      Verdict verdict;
      if (scenario.measure() == Scenario.Measure.ROOFLINE) {
        try (Roofline roofline = new Roofline(config, scenario, data)) {
          figures = roofline.run(() -> Cpu.used(testbed, server.process()));
          log.accept("checking the output");
          verdict = roofline.check();
        }
      } else {
        figures = measure(scenario, testbed, config, server, data, cores);
        log.accept("checking the output");
        try (Checker checker =
            Checkers.start(config, testbed.directory().resolve("checker"), Checker.Mode.DIGEST)) {
          verdict = checker.check(CHECK_TIMEOUT);
        }
      }
      log.accept(verdict.summary());
      if (verdict.exact()) {
        testbed.succeed();
      }
      return Result.of(
          scenario, server.url().substring(0, server.url().indexOf(':')), seed, figures, verdict);
    }
  }

  private Measurement.Figures measure(
      Scenario scenario,
      Testbed testbed,
      Config config,
      SourceServer server,
      Data data,
      NodeCores cores) {
    LocalCluster cluster = testbed.cluster();
    Runnable startNodes =
        () -> {
          cluster.up(
              testbed.configFile(),
              scenario.number("nodes"),
              scenario.number("heap_mb"),
              cores.jvmOptions(jvmOptions));
          cores.confine(cluster.nodes());
          if (scenario.text("flush").equals("none")) {
            stopSyncingStaging(config);
          }
        };
    try (Watch watch = new Watch(config, cluster, log);
        Measurement measurement =
            new Measurement(
                scenario,
                data,
                testbed,
                watch,
                startNodes,
                () -> Cpu.used(testbed, server.process()))) {
      return measurement.run();
    }
  }

  /** Tidemark has no setting for this, as a power loss would then cost tables a new copy. */
  private static void stopSyncingStaging(Config config) {
    var topic = new ConfigResource(ConfigResource.Type.TOPIC, config.name() + "._staging");
    var never = new ConfigEntry("flush.messages", String.valueOf(Long.MAX_VALUE));
    try (Pipeline pipeline = Pipeline.open(config);
        Admin admin = Admin.create(pipeline.clientProperties())) {
      admin
          .incrementalAlterConfigs(
              Map.of(topic, List.of(new AlterConfigOp(never, AlterConfigOp.OpType.SET))))
          .all()
          .toCompletionStage()
          .toCompletableFuture()
          .join();
    }
  }

  private static String toml(Scenario scenario, String url, Data data) {
    StringBuilder toml =
        new StringBuilder(
            """
            [source]
            url = %2$s
            include = ["public.%1$s*"]
            max_connections = %3$s
            max_slowdown_percent = 0
            [output]
            format = "%4$s"
            topics = "%5$s"
            """
                .formatted(
                    data.prefix(),
                    new JsonMapper().writeValueAsString(url),
                    scenario.number("connections"),
                    scenario.text("format"),
                    scenario.text("topics")));
    if (scenario.number("shards") > 0) {
      toml.insert(0, "shards = " + scenario.number("shards") + "\n");
    }
    if (scenario.number("partitions") > 0) {
      for (Table table : data.bigTables()) {
        toml.append(
            "[tables.\"%s\"]\npartitions = %s\n"
                .formatted(table.tableName(), scenario.number("partitions")));
      }
    }
    if (scenario.number("chunk_mb") > 0) {
      toml.append("[copy]\nchunk_mb = " + scenario.number("chunk_mb") + "\n");
    }
    toml.append("[kafka.properties]\n");
    toml.append("\"compression.type\" = \"" + scenario.text("compression") + "\"\n");
    if (!scenario.text("flush").equals("on")) {
      toml.append("\"topic.flush.messages\" = \"" + Long.MAX_VALUE + "\"\n");
    }
    return toml.toString();
  }
}
