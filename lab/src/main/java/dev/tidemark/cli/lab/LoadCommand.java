package dev.tidemark.cli.lab;

import dev.tidemark.load.Database;
import dev.tidemark.load.Load;
import dev.tidemark.load.Report;
import dev.tidemark.load.Table;
import dev.tidemark.load.Tidewater;
import dev.tidemark.load.Traffic;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import tools.jackson.databind.json.JsonMapper;

@Command(
    name = "load",
    showDefaultValues = true,
    description = "Creates Tidewater's tables in the store or PostgreSQL, and writes to them.")
final class LoadCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(
      names = "--url",
      paramLabel = "URL",
      required = true,
      description = "The database, as in source.url.")
  private String url;

  @Mixin private final TableOptions tableOptions = new TableOptions();

  @Option(names = "--giants", description = "Tables whose starting rows the store generates.")
  private int giants;

  @Option(names = "--giant-rows", description = "Rows in all giants together; 200 bytes each.")
  private long giantRows = 100_000_000;

  @Option(names = "--rate", description = "Rows changed each second; 0 only fills the tables.")
  private long rate = 60_000;

  @Option(names = "--seconds", description = "How long to write; 0 is until stopped.")
  private long seconds;

  @Option(names = "--seed", description = "Decides every row and transaction.")
  private long seed = 1;

  @Override
  public Integer call() throws InterruptedException {
    if (giants < 0 || giantRows < 0 || rate < 0 || seconds < 0) {
      throw new ParameterException(
          spec.commandLine(), "sizes, --rate and --seconds must not be negative");
    }
    List<Table> tables = new ArrayList<>(tableOptions.tables());
    if (giants > 0 && !url.startsWith("store://")) {
      throw new ParameterException(spec.commandLine(), "--giants needs a store:// source");
    }
    tables.addAll(Tidewater.giants(giants, giantRows));
    if (tables.isEmpty()) {
      throw new ParameterException(
          spec.commandLine(), "--tables, --hard-cases and --giants cannot all be 0");
    }
    PrintWriter err = spec.commandLine().getErr();
    Load load = new Load(database(), tables, seed);
    long startNanos = System.nanoTime();
    load.fill();
    err.printf(
        "%,d tables ready; added %,d rows in %.1f s%n",
        tables.size(), load.filledRows(), (System.nanoTime() - startNanos) / 1e9);
    if (rate == 0) {
      return 0;
    }
    Traffic traffic = load.start((double) rate);
    try (traffic) {
      long before = 0;
      for (long second = 1; seconds == 0 || second <= seconds; second++) {
        Thread.sleep(Duration.ofSeconds(1));
        Report report = traffic.report();
        err.printf(
            "%5d s %,9d writes/s   p99 so far %,.1f ms%s%n",
            second,
            report.writes() - before,
            report.latency().p99Millis(),
            report.writes() == before && report.lastProblem() != null
                ? "   " + report.lastProblem()
                : "");
        before = report.writes();
      }
    }
    spec.commandLine().getOut().println(new JsonMapper().writeValueAsString(traffic.report()));
    return traffic.writes() > 0 ? 0 : 1;
  }

  private Database database() {
    try {
      return Database.at(url);
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), "--url: " + e.getMessage(), e);
    }
  }
}
