package dev.tidemark.cli;

import dev.tidemark.config.Config;
import dev.tidemark.control.Allowance;
import dev.tidemark.control.Control;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "allow", description = "Lets in a table or column that waits behind an exclusion.")
final class AllowCommand implements Runnable {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @Mixin private Terminal terminal;
  @Mixin private ConfigOption configOption;

  @Parameters(
      index = "0",
      paramLabel = "TABLE",
      description = "As schema.table. A partitioned table stands for its partitions.")
  private String table = "";

  @Parameters(
      index = "1..*",
      paramLabel = "COLUMN",
      description = "Default: those for which the table waits, and none that is excluded.")
  private List<String> columns = new ArrayList<>();

  @Override
  public void run() {
    Config config = configOption.loadRunning();
    try (Control control = new Control(config)) {
      Set<String> allowed =
          new Allowance(config, control).allow(table, Set.copyOf(columns), TIMEOUT);
      terminal.say(
          allowed.isEmpty()
              ? "Nothing of " + table + " was waiting."
              : "Let in " + String.join(", ", allowed) + " of " + table + ".");
    }
  }
}
