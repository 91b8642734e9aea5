package dev.tidemark.cli;

import dev.tidemark.control.Control;
import dev.tidemark.mark.Mark;
import dev.tidemark.progress.LaneProgress;
import dev.tidemark.status.Units;
import dev.tidemark.table.Placement;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(name = "resume", description = "Resumes the copying of some tables or all.")
final class ResumeCommand implements Runnable {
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
              ? List.of(new Mark.PauseAll(false))
              : tables.stream().map(table -> new Mark.Pause(table, false)).toList(),
          request.timeout());
      if (!all && tables.stream().anyMatch(table -> control.anyLane(table, LaneProgress::paused))) {
        throw new IllegalStateException("all copying is paused; run tidemark resume with no table");
      }
      spec.commandLine()
          .getOut()
          .println(
              "Resumed copying "
                  + (all ? "all tables" : Units.count(tables.size(), "table"))
                  + ".");
    }
  }
}
