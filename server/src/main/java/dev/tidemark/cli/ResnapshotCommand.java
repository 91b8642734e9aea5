package dev.tidemark.cli;

import dev.tidemark.config.ConfigException;
import dev.tidemark.control.Control;
import dev.tidemark.model.table.Placement;
import dev.tidemark.status.Units;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "resnapshot", description = "Reads tables again, and emits any difference.")
final class ResnapshotCommand implements Runnable {
  @Spec private CommandSpec spec;
  @Mixin private ConfigOption config;
  @Mixin private RequestOptions request;

  @Option(names = "--all", description = "Every table.")
  private boolean all;

  @Option(names = "--fresh", description = "Emits every row again, whatever the topic still holds.")
  private boolean fresh;

  @Override
  public void run() {
    if (all != request.tables().isEmpty()) {
      throw new ConfigException("give either the tables' names or --all");
    }
    try (Control control = new Control(config.loadRunning())) {
      List<Placement> tables = control.tables(request.tables());
      control.resnapshot(tables, fresh, request.timeout());
      spec.commandLine()
          .getOut()
          .println("Reading " + Units.count(tables.size(), "table") + " again.");
    }
  }
}
