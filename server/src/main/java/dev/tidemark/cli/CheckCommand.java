package dev.tidemark.cli;

import dev.tidemark.config.Config;
import dev.tidemark.config.ConfigException;
import dev.tidemark.config.Sources;
import dev.tidemark.control.Checks;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.source.Source;
import dev.tidemark.source.SourceAdmin;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "check", description = "Tests the source and Kafka, and prints each problem's fix.")
final class CheckCommand implements Callable<Integer> {
  @Mixin private Terminal terminal;
  @Mixin private ConfigOption configOption;

  @Option(names = "--sql", description = "Prints the script that sets the source up, and its undo.")
  private boolean sql;

  @Option(
      names = "--fixed-part",
      paramLabel = "FILE",
      description =
          "With --sql, writes the script's long fixed part to this file, and prints the rest.")
  private @Nullable Path fixedPart;

  @Option(names = "--all", description = "Lists each table's problem by itself, with its own fix.")
  private boolean all;

  @Override
  public Integer call() {
    Config config = configOption.load();
    Source source = Sources.open(config);
    if (fixedPart != null && !sql) {
      throw new ConfigException("--fixed-part needs --sql");
    }
    if (sql) {
      if (source.admin().isOfEarlierRelease()) {
        requireUpgraded(config);
      }
      terminal
          .out()
          .println(
              fixedPart == null
                  ? source.admin().setUpScript()
                  : source.admin().setUpScript(include(fixedPart)));
      return 0;
    }
    ProblemReport report = new ProblemReport(terminal, !all);
    boolean sound = report.print("Source at " + source.address(), Checks.source(config));
    String kafka = "Kafka at " + config.kafka().bootstrap();
    if (Checks.embeddedBrokerIsDown(config)) {
      terminal.say(kafka + ": not running; tidemark up will start it");
    } else {
      List<SourceAdmin.Problem> problems = Checks.kafka(config);
      sound &= report.print(kafka, problems);
      if (problems.stream().anyMatch(SourceAdmin.Problem::fatal)) {
        return 1;
      }
      Checks.leftovers(config).forEach(note -> terminal.say("     note: " + note));
    }
    Checks.forecast(config).ifPresent(forecast -> new ForecastReport(terminal, forecast).print());
    return sound ? 0 : 1;
  }

  private static SourceAdmin.Include include(Path file) {
    return new SourceAdmin.Include(
        String.valueOf(file.getFileName()),
        text -> {
          try {
            Files.writeString(file, text);
          } catch (IOException e) {
            throw new ConfigException("--fixed-part: cannot write " + file + ": " + e);
          }
        });
  }

  /** The script shuts the old nodes out, and they are the remedy if the upgrade refuses. */
  private static void requireUpgraded(Config config) {
    if (Checks.embeddedBrokerIsDown(config)) {
      throw new IllegalStateException(
          "an earlier release has set this database up; first run tidemark upgrade --dir, which"
              + " starts the broker, or tidemark destroy if that pipeline has ended");
    }
    try (Pipeline pipeline = Pipeline.open(config)) {
      if (pipeline.exists()) {
        // An earlier release's catalog cannot be read, and the error names the command.
        var _ = pipeline.binding();
      }
    }
  }
}
