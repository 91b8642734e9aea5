package dev.tidemark.cli;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** What the commands that write marks share, for use as a mixin. */
final class RequestOptions {
  @Parameters(paramLabel = "TABLE", description = "As schema.table.")
  private List<String> tables = new ArrayList<>();

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      defaultValue = "120",
      description = "How long to wait for the effect. Default: ${DEFAULT-VALUE}.")
  private int timeoutSeconds;

  List<String> tables() {
    return tables;
  }

  Duration timeout() {
    return Duration.ofSeconds(timeoutSeconds);
  }
}
