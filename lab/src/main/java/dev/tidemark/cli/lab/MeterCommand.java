package dev.tidemark.cli.lab;

import dev.tidemark.bench.trial.Meter;
import dev.tidemark.config.Addresses;
import dev.tidemark.config.ConfigException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "meter",
    description = "Tells a trial one process's CPU time and its machine's network bytes.")
final class MeterCommand implements Runnable {
  @Option(
      names = "--listen",
      required = true,
      paramLabel = "HOST:PORT",
      description = "An address of the interface whose bytes are counted.")
  private String listen = "";

  @Option(names = "--pid", required = true, description = "The process. The meter ends with it.")
  private long pid;

  @Override
  public void run() {
    Meter.serve(
        Addresses.parse("--listen", listen),
        ProcessHandle.of(pid).orElseThrow(() -> new ConfigException("no process has id " + pid)));
  }
}
