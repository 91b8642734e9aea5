package dev.tidemark.cli;

import dev.tidemark.local.LocalCluster;
import dev.tidemark.status.Units;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "down", description = "Stops what up started. Keeps the data.")
final class DownCommand implements Runnable {
  @Mixin private Terminal terminal;

  @Option(names = "--dir", required = true, description = "The folder that was given to up.")
  private Path directory;

  @Option(names = "--keep-broker", description = "Stops only the nodes.")
  private boolean keepBroker;

  @Override
  public void run() {
    int stopped = new LocalCluster(directory).down(keepBroker);
    terminal.say(
        stopped == 0
            ? "Nothing was running in " + directory + "."
            : "Stopped " + Units.count(stopped) + (stopped == 1 ? " process." : " processes."));
  }
}
