package dev.tidemark.cli.lab;

import dev.tidemark.cli.Main;
import dev.tidemark.config.ConfigException;
import dev.tidemark.demo.Demo;
import dev.tidemark.demo.Screen;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "demo",
    description =
        "Copies and follows a busy database, kills a node, and checks the output. Exits 0 only if it is exact.")
final class DemoCommand implements Callable<Integer> {
  private static final double CORES_FOR_FULL_SIZE = 8;

  @Spec private CommandSpec spec;

  @Option(
      names = "--scale",
      description = "Of the data and the writes. Default: 1, or less with fewer than 8 cores.")
  private double scale =
      Math.min(1, Runtime.getRuntime().availableProcessors() / CORES_FOR_FULL_SIZE);

  @Option(names = "--seed", description = "Repeats a run's data. Default: new data each time.")
  private long seed = new Random().nextInt(Integer.MAX_VALUE);

  @Option(
      names = "--dir",
      description = "Where to make the run's folder. Default: the temporary folder.")
  private Path directory = Path.of(System.getProperty("java.io.tmpdir"));

  @Override
  public Integer call() {
    if (!(scale >= 0.001 && scale <= 10)) {
      throw new ConfigException("--scale must be from 0.001 to 10");
    }
    Screen screen = new Screen(spec.commandLine().getOut(), Main.onTerminal());
    return new Demo(screen, scale).run(directory, seed) ? 0 : 1;
  }
}
