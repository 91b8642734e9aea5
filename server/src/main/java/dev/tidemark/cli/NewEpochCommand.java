package dev.tidemark.cli;

import dev.tidemark.config.Config;
import dev.tidemark.config.ConfigException;
import dev.tidemark.config.Sources;
import dev.tidemark.control.Allowance;
import dev.tidemark.follow.journal.Catalog.Binding;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.model.table.TableName;
import dev.tidemark.recovery.KafkaFate;
import dev.tidemark.recovery.NewEpoch;
import dev.tidemark.recovery.Prospect;
import dev.tidemark.source.Session;
import dev.tidemark.source.Source;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.gate.Gates;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "new-epoch",
    description = "After a lost history, lists the tables to copy again, or starts that.")
final class NewEpochCommand implements Runnable {
  private static final int MOST_TRIES = 3;

  @Mixin private Terminal terminal;
  @Mixin private ConfigOption configOption;

  @Option(names = "--yes", description = "Empties those tables downstream, and copies them again.")
  private boolean confirmed;

  @Option(
      names = "--accept-gap",
      description = "Repairs the tables instead, if the slot is gone and nothing was restored.")
  private boolean acceptsGap;

  @Option(names = "--kafka-restored", description = "Says that Kafka may have lost records too.")
  private boolean restored;

  @Option(
      names = "--emptied",
      description =
          "With --kafka-restored: confirms that every debezium sink has been emptied or moved aside.")
  private boolean emptied;

  @Option(
      names = "--kafka-intact",
      description = "Says that Kafka has lost none, if the command asks.")
  private boolean intact;

  @Override
  public void run() {
    if (restored && (intact || acceptsGap)) {
      throw new ConfigException(
          "--kafka-restored goes with neither --kafka-intact nor --accept-gap");
    }
    if (emptied && !restored) {
      throw new ConfigException("--emptied goes only with --kafka-restored");
    }
    Config config = configOption.loadRunning();
    try (Pipeline pipeline = Pipeline.open(config)) {
      boolean lost = pipeline.catalogLoss().isPresent();
      if (!lost && pipeline.binding().isEmpty()) {
        throw new IllegalStateException("no node has read the source's log yet; start one");
      }
      // The key of marks is in the catalog. Without one, no mark needs to be written.
      Source source = lost ? Sources.open(config) : Sources.open(config, pipeline.catalog());
      pipeline.binding().ifPresent(bound -> source.expect(bound.primary()));
      if (confirmed) {
        pipeline.create();
      }
      try (Session session = source.connect(Source.COMMAND)) {
        describeRestricted(config, session, pipeline);
        runUntilSettled(
            pipeline,
            new NewEpoch(config, pipeline, session, source.address(), System::currentTimeMillis));
      }
    }
  }

  /** Roles that are still finding the loss can get in before the command's first write. */
  private void runUntilSettled(Pipeline pipeline, NewEpoch epoch) {
    for (int tries = 1; ; tries++) {
      Binding before = pipeline.binding().orElse(null);
      try {
        run(epoch);
        return;
      } catch (SourceException e) {
        if (tries == MOST_TRIES
            || before == null
            || pipeline.binding().filter(now -> isLaterInTheSameStop(now, before)).isEmpty()) {
          throw e;
        }
        terminal.say("Nothing was changed yet, as nodes have found more meanwhile.");
      }
    }
  }

  private static boolean isLaterInTheSameStop(Binding now, Binding before) {
    return now.halt().isPresent()
        && now.revision() > before.revision()
        && now.epoch() == before.epoch()
        && now.history().seqBase() == before.history().seqBase();
  }

  private void run(NewEpoch epoch) {
    Prospect prospect = epoch.prospect(kafkaFate());
    if (acceptsGap) {
      var _ = prospect.unproved();
      terminal.say("Every table gets a gap, and is repaired.");
    } else {
      describe(prospect);
    }
    if (!confirmed) {
      terminal.say("Nothing was changed. To go on, add --yes.");
      return;
    }
    if (acceptsGap) {
      epoch.acceptGap(prospect);
    } else {
      epoch.begin(prospect);
    }
    terminal.say("Done. To see the tables go live, run tidemark status --wait-live.");
  }

  private KafkaFate kafkaFate() {
    if (restored) {
      return emptied ? KafkaFate.RESTORED_AND_EMPTIED : KafkaFate.RESTORED;
    }
    return intact ? KafkaFate.INTACT : KafkaFate.UNSAID;
  }

  /** Only names cross an epoch, so the operator must see that they still mean what they did. */
  private void describeRestricted(Config config, Session session, Pipeline pipeline) {
    Gates gates =
        pipeline.catalogLoss().isEmpty() ? config.gates().in(pipeline.catalog()) : config.gates();
    Allowance.restricted(gates, session).forEach(terminal::say);
  }

  private void describe(Prospect prospect) {
    terminal.say(
        prospect
            .halt()
            .map(halt -> "Stopped, as " + halt.reason() + ".")
            .orElse("The pipeline has not stopped, and needs this only if you know of a loss."));
    if (!prospect.shards().isEmpty()) {
      terminal.say("Only the tables of the shards " + prospect.shards() + " are concerned.");
    }
    if (prospect.wentBack() && !prospect.shards().isEmpty()) {
      terminal.say(
          "Sinks may hold keys that Kafka has lost. So each of those tables that is in the debezium format stops until its sinks are emptied, unless it gets truncate events.");
    }
    if (!confirmed) {
      prospect.question().ifPresent(why -> terminal.say("It needs an answer, as " + why + "."));
    }
    list("Emptied downstream, and copied again:", prospect.copied());
    list(
        "Not copied, as they have only an events topic, which gets a gap record. Keep their sinks:",
        prospect.streaming());
    list("Gone from the source, and emptied downstream:", prospect.dropped());
    list(
        "No longer included, or gone under on_drop = \"ignore\", and left as they are:",
        prospect.absent());
    list(
        "Stopped until resnapshot --fresh deletes the rows that an earlier table of the name has left:",
        prospect.closed());
    list("Set to stop at a change of schema, and copied with other columns:", prospect.reshaped());
  }

  private void list(String heading, List<TableName> tables) {
    if (!tables.isEmpty()) {
      terminal.say(heading);
      tables.forEach(table -> terminal.say("  " + table.toString()));
    }
  }
}
