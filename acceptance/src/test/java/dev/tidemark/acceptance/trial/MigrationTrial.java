package dev.tidemark.acceptance.trial;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.acceptance.history.History;
import dev.tidemark.acceptance.history.Setup;
import dev.tidemark.acceptance.process.Installation;
import dev.tidemark.acceptance.process.Time;
import dev.tidemark.acceptance.source.Change;
import dev.tidemark.acceptance.source.Migrator;
import dev.tidemark.acceptance.source.Server;
import dev.tidemark.checker.Checker;
import dev.tidemark.checker.Pipeline;
import dev.tidemark.checker.Verdict;
import dev.tidemark.checker.evidence.Causes;
import dev.tidemark.checker.evidence.Evidence;
import dev.tidemark.checker.source.Migration;
import dev.tidemark.checker.source.PostgresLog;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Every {@link Change} under writes, judged at every position and by a sink that goes by key. */
public final class MigrationTrial {
  /** How the nodes fare during the migrations. */
  public enum Nodes {
    /** Every table is live and judged before its next step. */
    CAUGHT_UP,
    /** All are killed after each round of steps, while they deal with it. */
    KILLED,
    /** None runs until the last step is over. */
    STOPPED
  }

  private static final int ROUNDS =
      Stream.of(Change.values()).mapToInt(change -> change.steps().size()).max().orElseThrow();

  private static final Pattern DEPARTURE =
      Pattern.compile("(?:DROP TABLE|DETACH PARTITION) (\\w+)");

  private final Setup setup;
  private final int lanes;
  private final Causes causes = Causes.unknown();
  private final Map<String, Evidence.Output> outputs = new ConcurrentHashMap<>();

  public MigrationTrial(String format, int lanes) {
    setup = new Setup("postgres", format, "named", 4);
    this.lanes = lanes;
  }

  public void run(Nodes nodes, Path folder) throws Exception {
    Installation installation = Installation.in(folder);
    try (Server server = Server.start(setup, installation);
        Migrator migrator = new Migrator(server.url());
        Cluster cluster =
            new Cluster(
                new Operator(
                    installation,
                    new History(setup),
                    server.url(),
                    List.of(),
                    Brokers.freeAddresses(setup)))) {
      Files.writeString(folder.resolve(Operator.NODE_CONFIG), config(cluster.operator));
      Files.writeString(folder.resolve(Operator.COMMAND_CONFIG), config(cluster.operator));
      migrator.runScript(cluster.operator.run("check", "--sql").output());
      cluster.awaitBroker();
      try (Checker checker =
          Checker.start(pipeline(cluster.operator), folder, Checker.Mode.EVERY_POSITION)) {
        checker.sinkByKey();
        checker.followOutput();
        migrator.startWriting();
        cluster.startNodes();
        judge(checker, migrator);
        causes.witnessDdlFrom(migrator.position());
        migrate(nodes, cluster, checker, migrator);
        judge(checker, migrator);
        Installation.Result verify = cluster.operator.run("verify");
        assertThat(verify.exit()).as("%s", verify).isZero();
      }
    }
  }

  private void migrate(Nodes nodes, Cluster cluster, Checker checker, Migrator migrator)
      throws Exception {
    if (nodes == Nodes.STOPPED) {
      cluster.whileDead(() -> {
        for (int round = 0; round < ROUNDS; round++) {
          runRound(round, nodes, migrator);
        }
      });
      return;
    }
    for (int round = 0; round < ROUNDS; round++) {
      runRound(round, nodes, migrator);
      if (nodes == Nodes.KILLED) {
        cluster.whileDead(() -> {});
        cluster.awaitNodes();
      } else {
        judge(checker, migrator);
      }
    }
  }

  private void runRound(int round, Nodes nodes, Migrator migrator) throws Exception {
    for (Change change : Change.values()) {
      if (round < change.steps().size()) {
        Migration step = change.steps().get(round);
        long fromPos = migrator.position();
        migrator.migrate(step);
        Matcher departure = DEPARTURE.matcher(step.sql());
        while (departure.find()) {
          String table = "public." + departure.group(1);
          if (change == Change.ARCHIVE && ignoresDrops()) {
            causes.excuse(Causes.Kind.IGNORED, table, fromPos, migrator.position());
          } else if (nodes == Nodes.CAUGHT_UP) {
            causes.excuse(Causes.Kind.DROPPED_LIVE, table, fromPos, migrator.position());
          }
        }
        // Lets writes fall between the steps.
        Time.sleepMillis(200);
      }
    }
  }

  private boolean ignoresDrops() {
    return setup.format().equals("debezium");
  }

  private void judge(Checker checker, Migrator migrator) throws Exception {
    migrator
        .roots()
        .forEach((table, root) ->
            outputs.put(
                "public." + table, new Evidence.Output(topicOf(root), setup.format(), false)));
    Verdict verdict = checker.check(Time.PATIENCE);
    System.out.println(setup + " is " + verdict.summary() + " " + verdict.findings());
    assertThat(verdict.findings()).isEmpty();
    assertThat(verdict.gaps()).as("tables with a gap, though no log was lost").isZero();
  }

  private Pipeline pipeline(Operator operator) {
    return new Pipeline(
        setup.pipeline(),
        Map.of("bootstrap.servers", operator.bootstrap()),
        () -> new PostgresLog(operator.sourceUrl(), Migrator.SCOPE),
        causes,
        outputs,
        Stream.of(Change.values())
            .filter(Change::partitioned)
            .map(change -> topicOf(change.table()))
            .collect(Collectors.toSet()),
        Operator.chunkBytes(setup));
  }

  private String topicOf(String root) {
    return setup.namedTopic("public." + root);
  }

  private String config(Operator operator) {
    return """
    name = "%s"
    shards = %d
    source.url = "%s"
    source.include = ["public.*"]
    kafka.bootstrap = "%s"
    output.format = "%s"
    output.topic = "%s"
    output.tombstones = true
    node.spill_directory = "."
    tables."public.*".partitions = %d
    tables."public.%s".on_drop = "%s"
    """
        .formatted(
            setup.pipeline(),
            setup.shards(),
            operator.sourceUrl(),
            operator.bootstrap(),
            setup.format(),
            setup.namedTopic("{root}"),
            lanes,
            Change.ARCHIVE.table(),
            ignoresDrops() ? "ignore" : "delete");
  }
}
