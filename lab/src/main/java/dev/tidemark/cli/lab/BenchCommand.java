package dev.tidemark.cli.lab;

import dev.tidemark.bench.Bench;
import dev.tidemark.bench.Result;
import dev.tidemark.bench.Scenario;
import dev.tidemark.config.ConfigException;
import dev.tidemark.testbed.PostgresProcess;
import dev.tidemark.testbed.SourceServer;
import dev.tidemark.testbed.StoreProcess;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "bench",
    description =
        "Measures copy rate, changes/s and lag, checks the output, and prints a line of JSON for each scenario.")
final class BenchCommand implements Callable<Integer> {
  private static final List<String> USUAL = List.of("copy", "drain", "lag-shared");

  @Spec private CommandSpec spec;

  @Parameters(
      paramLabel = "SCENARIO|KEY=VALUE",
      description =
          "Scenarios to run, or all, and settings to change in each. Default: copy drain lag-shared.")
  private List<String> words = new ArrayList<>();

  @Option(names = "--list", description = "Prints the scenarios and their settings.")
  private boolean list;

  @Option(names = "--brief", description = "Prints one short line for each scenario, and no steps.")
  private boolean brief;

  @Option(
      names = "--postgres-bin",
      paramLabel = "DIR",
      description = "Starts PostgreSQL from these programs, instead of the store.")
  private @Nullable Path postgres;

  @Option(
      names = "--url",
      description = "Uses this database. The run's tables are added to it, and dropped afterwards.")
  private @Nullable String url;

  @Option(
      names = "--dir",
      description = "Where to make each run's folder. Default: the temporary folder.")
  private Path directory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--seed", description = "Repeats a run's data. Default: new data each time.")
  private @Nullable Long seed;

  @Option(
      names = "--jvm-option",
      paramLabel = "OPTION",
      description = "For each node, such as a profiler's.")
  private List<String> jvmOptions = new ArrayList<>();

  @Override
  public Integer call() {
    PrintWriter out = spec.commandLine().getOut();
    if (list) {
      Scenario.catalog().forEach(out::println);
      return 0;
    }
    List<String> overrides = words.stream().filter(word -> word.contains("=")).toList();
    List<String> names = words.stream().filter(word -> !word.contains("=")).toList();
    boolean all = names.equals(List.of("all"));
    List<Scenario> scenarios =
        (names.isEmpty() ? USUAL : all ? Scenario.names() : names)
            .stream()
                .map(name -> Scenario.of(name, overrides))
                .filter(one -> !all || canRun(one))
                .toList();
    for (Scenario scenario : scenarios) {
      if (!canRun(scenario)) {
        throw new ConfigException(scenario.name() + ": huge needs PostgreSQL as the source");
      }
    }
    boolean exact = true;
    for (Scenario scenario : scenarios) {
      long startNanos = System.nanoTime();
      Consumer<String> log =
          step ->
              spec.commandLine()
                  .getErr()
                  .printf(
                      "%s %5.1f s: %s%n",
                      scenario.name(), (System.nanoTime() - startNanos) / 1e9, step);
      Result result =
          new Bench(directory, source(), jvmOptions, brief ? _ -> {} : log)
              .run(scenario, seed != null ? seed : new Random().nextInt(Integer.MAX_VALUE));
      out.println(brief ? result.summary() : result.json());
      exact &= result.exact();
    }
    return exact ? 0 : 1;
  }

  private boolean canRun(Scenario scenario) {
    return !scenario.needsPostgres()
        || postgres != null
        || (url != null && !url.startsWith("store:"));
  }

  private Function<Path, SourceServer> source() {
    Path programs = postgres;
    String address = url;
    if (programs != null && address != null) {
      throw new ConfigException("give --postgres-bin or --url, not both");
    }
    if (programs != null && !Files.isExecutable(programs.resolve("initdb"))) {
      throw new ConfigException("--postgres-bin must be the folder that holds initdb and pg_ctl");
    }
    return programs != null
        ? folder -> new PostgresProcess(programs, folder)
        : address != null ? _ -> new SourceServer.External(address) : StoreProcess::new;
  }
}
