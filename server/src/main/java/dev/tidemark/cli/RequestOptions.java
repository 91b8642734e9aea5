package dev.tidemark.cli;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** What the commands that write marks share, for use as a mixin. */
final class RequestOptions {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec spec;

  @Parameters(paramLabel = "TABLE", description = "As schema.table.")
  private List<String> tables = new ArrayList<>();

  private Duration timeout = Duration.ofMinutes(2);

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long to wait for the effect. Default: 120.")
  void setTimeout(int seconds) {
    if (seconds < 0) {
      throw new ParameterException(spec.commandLine(), "--timeout must not be negative");
    }
    timeout = Duration.ofSeconds(seconds);
  }

  List<String> tables() {
    return tables;
  }

  Duration timeout() {
    return timeout;
  }
}
