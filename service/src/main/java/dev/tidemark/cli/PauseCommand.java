package dev.tidemark.cli;

import dev.tidemark.control.Control;
import dev.tidemark.mark.Mark;
import dev.tidemark.status.Units;
import dev.tidemark.table.Placement;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
    name = "pause",
    description = "Pauses the copying of some tables or all. Following goes on.")
final class PauseCommand implements Runnable {
  @Spec private CommandSpec spec;
  @Mixin private ConfigOption config;
  @Mixin private RequestOptions request;

  @Override
  public void run() {
    try (Control control = new Control(config.loadRunning())) {
      List<Placement> tables = control.tables(request.tables());
      boolean all = request.tables().isEmpty();
      control.apply(
          all
              ? List.of(new Mark.PauseAll(true))
              : tables.stream().map(table -> new Mark.Pause(table, true)).toList(),
          request.timeout());
      spec.commandLine()
          .getOut()
          .println(
              "Paused copying " + (all ? "all tables" : Units.count(tables.size(), "table")) + ".");
    }
  }
}
