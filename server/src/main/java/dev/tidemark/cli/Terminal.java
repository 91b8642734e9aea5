package dev.tidemark.cli;

import dev.tidemark.status.Units;
import java.io.PrintWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** Where a command speaks, for use as a mixin. No name from the source can steer it. */
@Command
final class Terminal {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec spec;

  void say(String line) {
    out().println(Units.printable(line));
  }

  void complain(String line) {
    spec.commandLine().getErr().println(Units.printable(line));
  }

  /** For scripts and records, which must come out as they are. */
  PrintWriter out() {
    return spec.commandLine().getOut();
  }
}
