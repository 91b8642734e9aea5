package dev.tidemark.cli;

import dev.tidemark.config.Config;
import dev.tidemark.control.PurgePlan;
import dev.tidemark.control.TableChoice;
import dev.tidemark.kafka.Purge;
import dev.tidemark.model.table.Placement;
import dev.tidemark.status.StatusReader;
import dev.tidemark.status.Units;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "purge",
    description = "Lists or deletes the records that hold columns which are now excluded.")
final class PurgeCommand implements Runnable {
  @Spec private CommandSpec spec;
  @Mixin private ConfigOption configOption;

  @Parameters(paramLabel = "TABLE", description = "As schema.table. Default: every table.")
  private List<String> names = new ArrayList<>();

  @Option(names = "--yes", description = "Deletes them, with all before them in their partitions.")
  private boolean delete;

  @Option(
      names = "--keep",
      paramLabel = "TOPIC",
      description = "The topic of an ended table, which you know to hold no excluded column.")
  private List<String> kept = new ArrayList<>();

  @Override
  public void run() {
    Config config = configOption.loadRunning();
    PrintWriter out = spec.commandLine().getOut();
    try (StatusReader reader = new StatusReader(config)) {
      List<Placement> tables = TableChoice.among(config, reader.placementsEver(), names);
      PurgePlan plan = new PurgePlan(config, reader.pipeline(), tables, kept);
      Purge purge = plan.purge();
      if (delete && purge.plan().isEmpty()) {
        // A purge that was interrupted may have deleted records that a crash would bring back.
        purge.awaitEarlier(delay -> announceWait(delay, out));
        plan = new PurgePlan(config, reader.pipeline(), tables, kept);
        purge = plan.purge();
      }
      if (!purge.plan().isEmpty()) {
        carryOut(purge, out);
      } else if (plan.endedTopics().isEmpty() && plan.renamedAside().isEmpty()) {
        out.println(
            purge.leavesStaged()
                ? "Only staged chunks are left."
                : "No record holds an excluded column.");
      }
      out.flush();
      if (!plan.renamedAside().isEmpty()) {
        throw new IllegalStateException(String.join("; ", plan.renamedAside()));
      }
      if (!plan.endedTopics().isEmpty()) {
        throw new IllegalStateException(
            "the topics of ended tables may hold an excluded column under any name: %s; delete each topic, or name it with --keep"
                .formatted(String.join(", ", plan.endedTopics())));
      }
      if (delete && !purge.leavesStaged()) {
        plan.settle();
      }
      if (purge.leavesStaged() && delete) {
        throw new IllegalStateException(
            "staged chunks stay while tables are copied; purge again once all are live");
      } else if (purge.leavesStaged()) {
        out.println("Staged chunks stay while tables are copied; purge again once all are live.");
      }
    }
  }

  private static void announceWait(Duration delay, PrintWriter out) {
    out.println("Waiting " + delay.toSeconds() + " s for the brokers to save the deletion.");
    out.flush();
  }

  private void carryOut(Purge purge, PrintWriter out) {
    List<String> laggingConsumers =
        purge.laggingConsumers().stream().map(Units::printable).toList();
    if (delete && !laggingConsumers.isEmpty()) {
      throw new IllegalStateException("nothing was deleted, as " + laggingConsumers.getFirst());
    }
    if (delete) {
      purge.delete(delay -> announceWait(delay, out));
    }
    out.println(delete ? "Deleted:" : "To be deleted:");
    purge.plan().forEach(line -> out.println("  " + line));
    if (!purge.losingBlobs().isEmpty()) {
      out.println(
          Units.printable(
              "Afterwards, store the blobs of present rows again, with tidemark resnapshot "
                  + String.join(" ", purge.losingBlobs())));
    }
    if (!delete) {
      laggingConsumers.forEach(line -> out.println("In the way: " + line + "."));
      out.println("Nothing was changed. Once every consumer is past these, add --yes.");
    }
  }
}
