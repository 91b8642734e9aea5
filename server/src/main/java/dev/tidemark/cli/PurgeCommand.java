package dev.tidemark.cli;

import dev.tidemark.config.Config;
import dev.tidemark.control.ExcludedColumnCheck;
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

  @Override
  public void run() {
    Config config = configOption.loadRunning();
    PrintWriter out = spec.commandLine().getOut();
    try (StatusReader reader = new StatusReader(config)) {
      List<Placement> tables = TableChoice.among(config, reader.placementsEver(), names);
      Purge purge = new ExcludedColumnCheck(config, reader.pipeline(), tables).purge();
      if (delete && purge.plan().isEmpty()) {
        // A purge that was interrupted may have deleted records that a crash would bring back.
        purge.awaitEarlier(delay -> announceWait(delay, out));
        purge = new ExcludedColumnCheck(config, reader.pipeline(), tables).purge();
      }
      if (!purge.plan().isEmpty()) {
        carryOut(purge, out);
      } else if (purge.doubts().isEmpty()) {
        out.println(
            purge.leavesStaged()
                ? "Only staged chunks are left."
                : "No record holds an excluded column.");
      }
      if (!purge.doubts().isEmpty()) {
        out.flush();
        throw new IllegalStateException(
            "an excluded column may remain under a former name in %s; if so, delete those records yourself, and purge again"
                .formatted(String.join(", and in ", purge.doubts())));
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
    if (!delete) {
      laggingConsumers.forEach(line -> out.println("In the way: " + line + "."));
      out.println("Nothing was changed. Once every consumer is past these, add --yes.");
    }
  }
}
