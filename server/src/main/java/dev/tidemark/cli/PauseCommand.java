package dev.tidemark.cli;

import dev.tidemark.control.Control;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "pause",
    description = "Pauses the copying of some tables or all. Following goes on.")
final class PauseCommand implements Runnable {
  @Mixin private Terminal terminal;
  @Mixin private ConfigOption config;
  @Mixin private RequestOptions request;

  @Override
  public void run() {
    try (Control control = new Control(config.loadRunning())) {
      String tables = control.setPaused(request.tables(), true, request.timeout());
      terminal.say("Paused copying " + tables + ".");
    }
  }
}
