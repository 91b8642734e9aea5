package dev.tidemark.cli;

import dev.tidemark.control.Control;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "resume", description = "Resumes the copying of some tables or all.")
final class ResumeCommand implements Runnable {
  @Mixin private Terminal terminal;
  @Mixin private ConfigOption config;
  @Mixin private RequestOptions request;

  @Override
  public void run() {
    try (Control control = new Control(config.loadRunning())) {
      String tables = control.setPaused(request.tables(), false, request.timeout());
      terminal.say("Resumed copying " + tables + ".");
    }
  }
}
