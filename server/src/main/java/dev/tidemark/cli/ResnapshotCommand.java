package dev.tidemark.cli;

import dev.tidemark.config.ConfigException;
import dev.tidemark.control.Control;
import dev.tidemark.kafka.Pipeline;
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

  @Option(
      names = "--restore-catalog",
      description = "Every table, after Kafka has lost the catalog.")
  private boolean restoreCatalog;

  @Override
  public void run() {
    if ((all || restoreCatalog) != request.tables().isEmpty()) {
      throw new ConfigException("give either the tables' names or --all");
    }
    if (restoreCatalog) {
      restore();
      return;
    }
    try (Control control = new Control(config.loadRunning())) {
      List<Placement> tables = control.tables(request.tables());
      control.resnapshot(tables, fresh, request.timeout());
      spec.commandLine()
          .getOut()
          .println("Reading " + Units.count(tables.size(), "table") + " again.");
    }
  }

  private void restore() {
    try (Pipeline pipeline = Pipeline.open(config.loadRunning())) {
      if (!(pipeline.exists() || pipeline.hasStartedTables()) || !pipeline.isCatalogLost()) {
        throw new IllegalStateException("the catalog has not been lost");
      }
      pipeline.restoreCatalog();
      spec.commandLine().getOut().println("Restored the catalog. Every table is read again.");
    }
  }
}
