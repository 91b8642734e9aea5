package dev.tidemark.cli;

import dev.tidemark.config.Config;
import dev.tidemark.control.Checks;
import dev.tidemark.node.Sources;
import dev.tidemark.source.Source;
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

  @Override
  public Integer call() {
    Config config = configOption.load();
    Source source = Sources.open(config);
    PrintWriter out = spec.commandLine().getOut();
    if (sql) {
      out.println(source.setUpScript());
      return 0;
    }
    boolean sound = report(out, "Source at " + source.address(), Checks.source(config));
    String kafka = "Kafka at " + config.kafka().bootstrap();
    if (Checks.embeddedBrokerIsDown(config)) {
      out.println(kafka + ": not running; tidemark up will start it");
    } else {
      List<Source.Problem> problems = Checks.kafka(config);
      sound &= report(out, kafka, problems);
      if (problems.stream().noneMatch(Source.Problem::fatal)) {
        Checks.leftovers(config)
            .forEach(note -> out.println("     note: " + Units.printable(note)));
      }
    }
    return sound ? 0 : 1;
  }

  private static boolean report(PrintWriter out, String subject, List<Source.Problem> found) {
    long problems = found.stream().filter(problem -> !problem.tolerated()).count();
    out.println(subject + ": " + (problems == 0 ? "ok" : Units.count(problems, "problem")));
    for (Source.Problem problem : found) {
      String label = problem.tolerated() ? "     note: " : "  problem: ";
      out.println(label + Units.printable(problem.cause()));
      out.println("      fix: " + Units.printable(problem.remedy()));
    }
    return problems == 0;
  }
}
