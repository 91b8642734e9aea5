package dev.tidemark.cli;

import dev.tidemark.config.Config;
import dev.tidemark.config.Sources;
import dev.tidemark.control.Checks;
import dev.tidemark.kafka.ClusterWatch;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.local.LocalNodes;
import dev.tidemark.source.SourceAdmin;
import dev.tidemark.source.SourceException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "destroy",
    description = "Lists or removes what Tidemark made in the source and Kafka.")
final class DestroyCommand implements Callable<Integer> {
  @Mixin private Terminal terminal;
  @Mixin private ConfigOption configOption;

  @Option(names = "--yes", description = "Removes it all, the tables' topics included.")
  private boolean remove;

  /** One side's failure does not hold up the other: a forgotten slot can fill the source's disk. */
  @Override
  public Integer call() {
    Config config = configOption.load();
    boolean complete = true;
    // A node that has been without Kafka for a while shows neither there nor in the source.
    if (remove && LocalNodes.anyRuns(config)) {
      throw nodesAreRunning();
    }
    if (Checks.embeddedBrokerIsDown(config)) {
      terminal.say("Kafka is not running. Its topics are in the folder given to up: delete that.");
    } else {
      complete = report("Kafka", () -> destroyTopics(config));
    }
    complete &= report("the source", () -> destroySource(config));
    if (!remove) {
      terminal.say("Nothing was changed. To remove these, add --yes.");
    }
    return complete ? 0 : 1;
  }

  private List<String> destroyTopics(Config config) {
    try (Pipeline pipeline = Pipeline.open(config);
        ClusterWatch watch = ClusterWatch.open(pipeline)) {
      if (remove && !watch.view().nodes().isEmpty()) {
        throw nodesAreRunning();
      }
      // The topics hold the only record of which database has the slot.
      Optional<SourceAdmin.Problem> other = Checks.otherSource(config, pipeline);
      if (other.isPresent()) {
        throw new IllegalStateException(
            other.get().cause() + "; set source.url to the first, which has the pipeline's slot");
      }
      return pipeline.destroy(remove);
    }
  }

  private List<String> destroySource(Config config) {
    SourceAdmin source = Sources.open(config).admin();
    if (remove && source.hasNodes()) {
      throw nodesAreRunning();
    }
    return source.destroy(remove);
  }

  private static IllegalStateException nodesAreRunning() {
    return new IllegalStateException(
        "nodes are running, and would make it all again; stop them first, as with"
            + " tidemark down --keep-broker");
  }

  private boolean report(String place, Supplier<List<String>> action) {
    try {
      List<String> things = action.get();
      terminal.say(
          (remove ? "Removed from " : "In ") + place + (things.isEmpty() ? ": nothing" : ":"));
      things.forEach(thing -> terminal.say("  " + thing));
      return true;
    } catch (SourceException | PipelineException e) {
      terminal.complain("tidemark: " + Main.oneLine(e));
      return false;
    }
  }
}
