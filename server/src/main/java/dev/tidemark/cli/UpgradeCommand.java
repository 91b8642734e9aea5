package dev.tidemark.cli;

import dev.tidemark.config.Config;
import dev.tidemark.control.Checks;
import dev.tidemark.kafka.ClusterWatch;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.kafka.upgrade.KafkaOldStore;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.status.Units;
import dev.tidemark.upgrade.RefusedException;
import dev.tidemark.upgrade.Upgrade;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "upgrade",
    description = "Migrates what an earlier release has stored. Stop its nodes first.")
final class UpgradeCommand implements Runnable {
  @Mixin private Terminal terminal;
  @Mixin private ConfigOption configOption;

  @Option(names = "--dir", description = "As for up. Starts its embedded broker, if that is down.")
  private @Nullable Path directory;

  @Option(names = "--yes", description = "Confirms what an earlier run has asked you to check.")
  private boolean confirmed;

  @Override
  public void run() {
    Config config = configOption.load();
    if (directory != null) {
      new LocalCluster(directory).startStoredBroker(config);
    }
    if (Checks.embeddedBrokerIsDown(config)) {
      throw new IllegalStateException(
          "the embedded broker is not running; add --dir with the folder that you give to up");
    }
    try (Pipeline pipeline = Pipeline.open(config);
        KafkaOldStore store = new KafkaOldStore(config)) {
      if (!pipeline.exists()) {
        throw new IllegalStateException(
            "Kafka at %s has no pipeline named %s"
                .formatted(config.kafka().bootstrap(), config.name()));
      }
      requireStopped(pipeline);
      if (Upgrade.isNeeded(store)) {
        carryOut(new Upgrade(config, store));
        pipeline.compareCatalog();
      } else {
        terminal.say(config.name() + " needs no upgrade.");
      }
    }
  }

  private void carryOut(Upgrade upgrade) {
    upgrade.rehearse();
    if (!confirmed && !upgrade.risks().isEmpty()) {
      upgrade.risks().forEach(terminal::say);
      throw new RefusedException("nothing was changed; make sure of the above, and add --yes");
    }
    upgrade.write();
    upgrade.notes().forEach(terminal::say);
    terminal.say(
        "Upgraded. On PostgreSQL, run the script that tidemark check --sql prints. Then start the nodes.");
  }

  private static void requireStopped(Pipeline pipeline) {
    try (ClusterWatch watch = ClusterWatch.open(pipeline)) {
      int running = watch.view().nodes().size();
      if (running > 0) {
        throw new RefusedException(
            "the pipeline has %s running; stop them all, and upgrade again"
                .formatted(Units.count(running, "node")));
      }
    }
  }
}
