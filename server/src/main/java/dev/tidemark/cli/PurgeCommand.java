package dev.tidemark.cli;

import dev.tidemark.config.Config;
import dev.tidemark.config.ConfigException;
import dev.tidemark.control.PurgePlan;
import dev.tidemark.control.TableChoice;
import dev.tidemark.kafka.Purge;
import dev.tidemark.model.table.Placement;
import dev.tidemark.status.StatusReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "purge",
    description = "Lists or deletes the records that hold columns which are now excluded.")
final class PurgeCommand implements Runnable {
  @Mixin private Terminal terminal;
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

  @Option(
      names = "--discard",
      paramLabel = "TOPIC",
      description = "A topic whose ended tables' records may go, with any rows that they left.")
  private List<String> discarded = new ArrayList<>();

  @Override
  public void run() {
    if (!Collections.disjoint(kept, discarded)) {
      throw new ConfigException("name a topic with --keep or with --discard, and not with both");
    }
    Config config = configOption.loadRunning();
    try (StatusReader reader = new StatusReader(config)) {
      List<Placement> tables = TableChoice.among(config, reader.placementsEver(), names);
      PurgePlan plan = new PurgePlan(config, reader.pipeline(), tables, kept, discarded);
      Purge purge = purgeOf(plan);
      if (delete && purge.plan().isEmpty()) {
        // A purge that was interrupted may have deleted records that a crash would bring back.
        purge.awaitEarlier(this::announceWait);
        plan = new PurgePlan(config, reader.pipeline(), tables, kept, discarded);
        purge = purgeOf(plan);
      }
      if (!purge.plan().isEmpty()) {
        carryOut(purge);
      } else if (doubts(plan).isEmpty()) {
        terminal.say(
            purge.leavesStaged()
                ? "Only staged chunks are left."
                : "No record holds an excluded column.");
      }
      terminal.out().flush();
      if (!doubts(plan).isEmpty()) {
        throw new IllegalStateException(String.join("; ", doubts(plan)));
      }
      if (delete && !purge.leavesStaged()) {
        plan.settle();
      }
      if (purge.leavesStaged() && delete) {
        throw new IllegalStateException(
            "staged chunks stay while tables are copied; purge again once all are live");
      } else if (purge.leavesStaged()) {
        terminal.say("Staged chunks stay while tables are copied; purge again once all are live.");
      }
    }
  }

  /** A refusal names the doubts too, as settling one can put more tables in the way. */
  private static Purge purgeOf(PurgePlan plan) {
    try {
      return plan.purge();
    } catch (IllegalStateException refusal) {
      List<String> all = new ArrayList<>(doubts(plan));
      all.add(refusal.getMessage());
      throw new IllegalStateException(String.join("; ", all), refusal);
    }
  }

  /** What only the operator can settle. */
  private static List<String> doubts(PurgePlan plan) {
    List<String> doubts = new ArrayList<>(plan.renamedAside());
    if (!plan.mixedTopics().isEmpty()) {
      doubts.add(
          "topics that are in use have records of tables that have left them, which may hold an excluded column under any name: %s; name each with --keep or --discard"
              .formatted(String.join(", ", plan.mixedTopics())));
    }
    if (!plan.endedTopics().isEmpty()) {
      doubts.add(
          "the topics of ended tables may hold an excluded column under any name: %s; delete each topic, or name it with --keep or --discard"
              .formatted(String.join(", ", plan.endedTopics())));
    }
    return doubts;
  }

  private void announceWait(Duration delay) {
    terminal.say("Waiting " + delay.toSeconds() + " s for the brokers to save the deletion.");
    terminal.out().flush();
  }

  private void carryOut(Purge purge) {
    List<String> laggingConsumers = purge.laggingConsumers();
    if (delete && !laggingConsumers.isEmpty()) {
      throw new IllegalStateException("nothing was deleted, as " + laggingConsumers.getFirst());
    }
    if (delete) {
      purge.delete(this::announceWait);
    }
    terminal.say(delete ? "Deleted:" : "To be deleted:");
    purge.plan().forEach(line -> terminal.say("  " + line));
    if (!delete) {
      laggingConsumers.forEach(line -> terminal.say("In the way: " + line + "."));
      terminal.say("Nothing was changed. Once every consumer is past these, add --yes.");
    }
  }
}
