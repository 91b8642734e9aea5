package dev.tidemark.cli.lab;

import dev.tidemark.bench.Result;
import dev.tidemark.bench.trial.Figures;
import dev.tidemark.bench.trial.GivenMachines;
import dev.tidemark.bench.trial.Machines;
import dev.tidemark.bench.trial.OneMachine;
import dev.tidemark.bench.trial.Trial;
import dev.tidemark.checker.Verdict;
import dev.tidemark.config.Addresses;
import dev.tidemark.config.Config;
import dev.tidemark.config.ConfigException;
import dev.tidemark.load.Table;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "trial",
    showDefaultValues = true,
    description = "Times new nodes as they copy Tidewater's tables, and checks the output.")
final class TrialCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private final TableOptions tableOptions = new TableOptions();

  @ArgGroup(exclusive = false, heading = "On this machine:%n")
  private @Nullable Local local;

  @ArgGroup(exclusive = false, heading = "On given machines:%n")
  private @Nullable Given given;

  @Option(names = "--rate", description = "Rows that writers change each second meanwhile.")
  private long rate;

  @Option(
      names = "--control-seconds",
      description = "How long writers are also timed before and after the copy.")
  private int controlSeconds = 120;

  @Option(names = "--repair", description = "Also times a repair of all tables, before the check.")
  private boolean repair;

  @Option(names = "--seed", description = "Repeats a run's data. Default: new data each time.")
  private @Nullable Long seed;

  private record Outcome(long seed, Figures figures, Verdict verdict) {}

  static final class Local {
    @Option(names = "--postgres-bin", required = true, description = "The folder with initdb.")
    private Path postgres;

    @Option(names = "--launcher", required = true, description = "The nodes' tidemark script.")
    private Path launcher;

    @Option(names = "--nodes", description = "How many nodes.")
    private int nodes = 3;

    @Option(
        names = "--source-cores",
        description = "Cores that PostgreSQL and its writers have to themselves.")
    private int sourceCores;

    @Option(names = "--dir", description = "Where to make the run's folder.")
    private Path directory = Path.of(System.getProperty("java.io.tmpdir"));

    @Option(names = "--source-dir", description = "Where to make PostgreSQL's, if on another disk.")
    private @Nullable Path sourceDirectory;
  }

  static final class Given {
    @Option(names = "--config", required = true, description = "The nodes' configuration.")
    private Path config;

    @Option(names = "--source-meter", required = true, paramLabel = "HOST:PORT")
    private String source;

    @Option(names = "--broker-meters", required = true, paramLabel = "HOST:PORT[,...]")
    private String brokers;

    @Option(names = "--node-meters", required = true, paramLabel = "HOST:PORT[,...]")
    private String nodes;
  }

  @Override
  public Integer call() throws InterruptedException {
    List<Table> tables = tableOptions.tables();
    if (tables.isEmpty() || rate < 0 || controlSeconds < 1) {
      throw new ConfigException(
          "a trial needs a table, a --rate of 0 or more, and --control-seconds above 0");
    }
    long chosenSeed = seed != null ? seed : new Random().nextInt(Integer.MAX_VALUE);
    PrintWriter err = spec.commandLine().getErr();
    try (Machines machines = machines()) {
      Trial trial = new Trial(machines, tables, chosenSeed, err::println);
      Figures figures = trial.measure(rate, Duration.ofSeconds(controlSeconds), repair);
      err.println("not checked yet: " + Result.json(figures));
      Verdict verdict = trial.check();
      spec.commandLine().getOut().println(Result.json(new Outcome(chosenSeed, figures, verdict)));
      return verdict.exact() ? 0 : 1;
    }
  }

  private Machines machines() {
    if (local != null && given == null) {
      if (local.nodes < 1 || local.sourceCores < 0) {
        throw new ConfigException("--nodes must be above 0, and --source-cores not negative");
      }
      return new OneMachine(
          local.directory,
          Objects.requireNonNullElse(local.sourceDirectory, local.directory),
          local.postgres,
          local.launcher,
          local.nodes,
          local.sourceCores);
    }
    if (given != null && local == null) {
      return new GivenMachines(
          Config.load(given.config),
          Addresses.parse("--source-meter", given.source),
          Addresses.parseAll("--broker-meters", given.brokers),
          Addresses.parseAll("--node-meters", given.nodes));
    }
    throw new ConfigException("give either --postgres-bin and --launcher, or --config and meters");
  }
}
