package dev.tidemark.cli;

import dev.tidemark.config.Config;
import dev.tidemark.config.ConfigException;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.access.LocalUserAccess;
import dev.tidemark.status.Units;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "up", description = "Starts nodes on this machine, or restarts the missing ones.")
final class UpCommand implements Runnable {
  private static final int MAX_NODES = 10_000;

  @Mixin private Terminal terminal;
  @Mixin private ConfigOption config;

  @Option(names = "--dir", required = true, description = "Holds logs, spills and process ids.")
  private Path directory;

  @Option(names = "--nodes", paramLabel = "N", description = "Default: as many as before, or 3.")
  private @Nullable Integer nodes;

  @Option(
      names = "--heap-mb",
      paramLabel = "MB",
      description = "Each node's heap. Default: a share of the machine's memory, 512 to 8192.")
  private int heapMegabytes;

  @Option(names = "--jvm-option", paramLabel = "OPTION", description = "For each node's JVM.")
  private List<String> jvmOptions = new ArrayList<>();

  @Override
  public void run() {
    LocalCluster cluster = new LocalCluster(directory);
    int wanted = nodes != null ? nodes : cluster.size() > 0 ? cluster.size() : 3;
    if (wanted < 1 || wanted > MAX_NODES) {
      throw new ConfigException("--nodes must be from 1 to " + MAX_NODES);
    }
    if (heapMegabytes != 0 && heapMegabytes < 32) {
      throw new ConfigException("--heap-mb must be at least 32");
    }
    LocalCluster.Started started = cluster.up(config.file(), wanted, heapMegabytes, jvmOptions);
    Config.Kafka kafka = config.load().kafka();
    if (kafka.embedded()) {
      LocalUserAccess.whyOpen(kafka.address())
          .ifPresent(why -> terminal.complain("warning: " + why));
    }
    if (!started.problems().isEmpty()) {
      terminal.complain(
          "warning: %s; tidemark check lists %s, with fixes"
              .formatted(
                  started.problems().getFirst().cause(),
                  Units.count(started.problems().size(), "problem")));
    }
    String running = Units.count(cluster.nodes().size());
    terminal.say(
        "Started %s; %s running, with logs in %s."
            .formatted(Units.count(started.nodes(), "node"), running, directory));
    terminal.say("Watch them: tidemark status --config " + config.file() + " --watch");
  }
}
