package dev.tidemark.cli;

import dev.tidemark.config.Config;
import dev.tidemark.config.Sources;
import dev.tidemark.control.Checks;
import dev.tidemark.source.Source;
import dev.tidemark.source.SourceAdmin;
import dev.tidemark.status.Units;
import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "check", description = "Tests the source and Kafka, and prints each problem's fix.")
final class CheckCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ConfigOption configOption;

  @Option(names = "--sql", description = "Prints the script that sets the source up, and its undo.")
  private boolean sql;

  @Option(names = "--all", description = "Lists each table's problem by itself, with its own fix.")
  private boolean all;

  @Override
  public Integer call() {
    Config config = configOption.load();
    Source source = Sources.open(config);
    PrintWriter out = spec.commandLine().getOut();
    if (sql) {
      out.println(source.admin().setUpScript());
      return 0;
    }
    ProblemReport report = new ProblemReport(out, !all);
    boolean sound = report.print("Source at " + source.address(), Checks.source(config));
    String kafka = "Kafka at " + config.kafka().bootstrap();
    if (Checks.embeddedBrokerIsDown(config)) {
      out.println(kafka + ": not running; tidemark up will start it");
    } else {
      List<SourceAdmin.Problem> problems = Checks.kafka(config);
      sound &= report.print(kafka, problems);
      if (problems.stream().anyMatch(SourceAdmin.Problem::fatal)) {
        return 1;
      }
      Checks.leftovers(config).forEach(note -> out.println("     note: " + Units.printable(note)));
    }
    Checks.forecast(config).ifPresent(forecast -> new ForecastReport(out, forecast).print());
    return sound ? 0 : 1;
  }
}
