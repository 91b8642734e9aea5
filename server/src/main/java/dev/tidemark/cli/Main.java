package dev.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.config.ConfigException;
import dev.tidemark.config.Spelling;
import java.io.Console;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintWriter;
import java.util.HashSet;
import java.util.ServiceLoader;
import java.util.Set;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The {@code tidemark} program. Exits 0 on success, 1 on failure, 2 on bad usage or config. */
@Command(
    name = "tidemark",
    description = "Copies a live database into Kafka and follows it, with exact row counts.",
    mixinStandardHelpOptions = true,
    versionProvider = Version.class,
    scope = ScopeType.INHERIT,
    subcommands = {
      CheckCommand.class,
      UpCommand.class,
      DownCommand.class,
      NodeCommand.class,
      StatusCommand.class,
      TailCommand.class,
      VerifyCommand.class,
      MirrorCommand.class,
      ResnapshotCommand.class,
      NewEpochCommand.class,
      PauseCommand.class,
      ResumeCommand.class,
      AllowCommand.class,
      PurgeCommand.class,
      UpgradeCommand.class,
      DestroyCommand.class,
      BrokerCommand.class,
      CompletionCommand.class,
      CommandLine.HelpCommand.class,
    })
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    // System.out swallows write errors, so a command such as tail would not notice a closed pipe.
    System.exit(
        run(
            new PrintWriter(new FileOutputStream(FileDescriptor.out), true, UTF_8),
            new PrintWriter(System.err, true, UTF_8),
            arguments));
  }

  /** Runs one command, and returns its exit code. */
  public static int run(PrintWriter out, PrintWriter err, String... arguments) {
    CommandLine line = new CommandLine(new Main());
    for (ExtraCommands extra : ServiceLoader.load(ExtraCommands.class)) {
      extra.commands().forEach(line::addSubcommand);
    }
    line.setOut(out)
        .setErr(err)
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setParameterExceptionHandler((problem, _) -> badUsage(problem))
        .setExecutionExceptionHandler((failure, command, _) -> failed(failure, command));
    if (arguments.length == 0) {
      line.usage(err);
      return ExitCode.USAGE;
    }
    return line.execute(arguments);
  }

  @SuppressWarnings("SystemConsoleNull") // From Java 25 it is null again without a terminal.
  public static boolean onTerminal() {
    Console console = System.console();
    return console != null && console.isTerminal();
  }

  private static int badUsage(ParameterException problem) {
    CommandLine command = problem.getCommandLine();
    String hint = "; see " + command.getCommandSpec().qualifiedName() + " --help";
    if (problem instanceof UnmatchedArgumentException unmatched) {
      Set<String> known = new HashSet<>(command.getSubcommands().keySet());
      known.addAll(command.getCommandSpec().optionsMap().keySet());
      String suggestion = Spelling.suggestion(unmatched.getUnmatched().getFirst(), known);
      hint = suggestion.isEmpty() ? hint : suggestion;
    }
    command.getErr().println("tidemark: " + problem.getMessage() + hint);
    return ExitCode.USAGE;
  }

  private static int failed(Exception failure, CommandLine command) {
    if (failure instanceof OutputClosedException) {
      return ExitCode.SOFTWARE;
    }
    command.getErr().println("tidemark: " + oneLine(failure));
    if (System.getenv("TIDEMARK_DEBUG") != null) {
      failure.printStackTrace(command.getErr());
    }
    return failure instanceof ConfigException ? ExitCode.USAGE : ExitCode.SOFTWARE;
  }

  /**
   * Flushes, and quietly fails the command if its output goes nowhere, as in {@code tail | head}.
   */
  static void stopIfClosed(PrintWriter out) {
    if (out.checkError()) {
      throw new OutputClosedException();
    }
  }

  private static final class OutputClosedException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  public static String oneLine(Throwable failure) {
    String message = failure.getMessage();
    return (message == null ? failure.toString() : message).strip().replaceAll("\\s*\\R\\s*", " ");
  }
}
