package dev.tidemark.acceptance.trial;

import dev.tidemark.acceptance.history.History;
import dev.tidemark.acceptance.history.Setup;
import dev.tidemark.acceptance.history.Step;
import dev.tidemark.acceptance.history.Table;
import dev.tidemark.acceptance.history.Trait;
import dev.tidemark.acceptance.process.Installation;
import dev.tidemark.acceptance.process.Time;
import dev.tidemark.acceptance.promises.Assessment;
import dev.tidemark.acceptance.source.Database;
import dev.tidemark.acceptance.source.Postgres;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/**
 * A trial whose source, brokers and nodes run elsewhere, and whose faults are someone else's work.
 * It writes, records and judges. So that faults meet copies as well as live tables, it also changes
 * definitions and asks for repairs.
 */
@Command(name = "RemoteTrial", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class RemoteTrial implements Callable<Integer> {
  private static final long ROUND_MILLIS = 10_000;
  private static final List<List<Table>> REPAIRS =
      List.of(
          List.of(Table.PARCELS, Table.HEAP),
          List.of(Table.TIES, Table.IDLE),
          List.of(Table.PINGS, Table.PEOPLE));

  @Option(
      names = "--source",
      required = true,
      description = "An administrator's URL of an empty PostgreSQL server or store.")
  String sourceUrl;

  @Option(names = "--bootstrap", required = true, description = "The brokers.")
  String bootstrap;

  @Option(names = "--dir", required = true, description = "A new folder, for node.toml.")
  Path folder;

  @Option(names = "--name", description = "A pipeline's name that is new to the brokers.")
  String pipeline = "trial";

  @Option(names = "--format", description = "json, debezium, arrow or mixed.")
  String format = "mixed";

  @Option(names = "--topics", description = "per-table, shared or named.")
  String topics = "per-table";

  @Option(names = "--seconds", description = "From the first node's start to the last fault's end.")
  long faultSeconds = 300;

  @Option(names = "--source-crashes", description = "How often the source will be crashed.")
  int sourceCrashes;

  @Option(names = "--read-cap", description = "source.max_read_mb_s, which stretches the copy.")
  double readCapMbS = 0.04;

  @Option(
      names = "--with",
      split = ",",
      description = "BULKY, WHOLE_TABLES, DEFAULTS or COMPACTED.")
  Set<Trait> traits = new HashSet<>();

  @Option(
      names = "--standby",
      description =
          "An administrator's URL of a standby of PostgreSQL, which serves the reads and may be promoted.")
  String standbyUrl;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new RemoteTrial()).execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    Setup setup =
        new Setup(
            pipeline,
            sourceUrl.startsWith("store:") ? "store" : "postgres",
            format,
            topics,
            4,
            traits);
    History history = new History(setup);
    Installation installation = Installation.in(Files.createDirectories(folder.toAbsolutePath()));
    try (Database database = open(setup);
        Writers writers = new Writers(database, setup)) {
      Operator operator =
          new Operator(installation, history, database.url(), replicaUrls(), bootstrap);
      operator.configure(readCapMbS);
      database.prepare(installation, Operator.COMMAND_CONFIG);
      Time.await("the brokers", () -> operator.run("check").exit() == 0);
      try (Observation observation = new Observation(operator, database, writers)) {
        System.out.println("Start the nodes with " + folder.resolve(Operator.NODE_CONFIG));
        Time.await(
            "a node",
            () -> operator.status().filter(status -> !status.get("nodes").isEmpty()).isPresent());
        stir(operator, writers);
        System.out.println("The faults must be over now.");
        operator.awaitLive();
        observation.finish(sourceCrashes);
        observation.misuse();
      }
    }
    Assessment verdict = Assessment.of(history);
    System.out.println(
        setup + (verdict.brokenPromises().isEmpty() ? " passed " : " FAILED ") + verdict);
    return verdict.brokenPromises().isEmpty() ? 0 : 1;
  }

  private Database open(Setup setup) throws Exception {
    Database database = Database.at(sourceUrl, setup);
    if (standbyUrl != null) {
      ((Postgres) database).witnessOn(standbyUrl);
    }
    return database;
  }

  private List<String> replicaUrls() {
    return standbyUrl == null ? List.of() : List.of(Postgres.captureUrlOf(standbyUrl));
  }

  /** A command or DDL may meet a fault here, so its failure means nothing. */
  private void stir(Operator operator, Writers writers) throws Exception {
    long endMillis = System.currentTimeMillis() + faultSeconds * 1_000;
    int turn = 0;
    for (; System.currentTimeMillis() < endMillis; Time.sleepMillis(ROUND_MILLIS)) {
      Optional<JsonNode> status = operator.status();
      if (status.isEmpty()) {
        continue;
      }
      Operator.announce(
          operator.history().setup, status.get().get("nodes").size() + " nodes", status.get());
      if (Operator.states(status.get()).filter("live"::equals).count()
          < Table.values().length - 2) {
        continue;
      }
      // The source may be down, so its position is taken from the output, which is never ahead.
      long pos = Operator.reachedPos(status.get());
      Step step =
          switch (turn % 3) {
            case 0 -> new Step.AddColumn(Table.RESHAPED, "added_" + turn, null);
            case 1 -> new Step.Truncate(Table.EMPTIED);
            default -> new Step.AddColumn(Table.RESHAPED, "added_" + turn, "filled");
          };
      List<Table> repaired = REPAIRS.get(turn++ % REPAIRS.size());
      operator.history().disturb(pos, step.table());
      operator.history().disturb(pos, repaired.toArray(Table[]::new));
      writers.define(step);
      operator.run(Operator.resnapshot(repaired.toArray(Table[]::new)));
    }
  }
}
