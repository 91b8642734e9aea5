package dev.tidemark.cli;

import dev.tidemark.config.Config;
import dev.tidemark.config.ConfigException;
import dev.tidemark.control.TableChoice;
import dev.tidemark.kafka.TableTail;
import dev.tidemark.model.table.Placement;
import dev.tidemark.status.StatusReader;
import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "tail", description = "Prints a table's records, one to a line.")
final class TailCommand implements Callable<Integer> {
  private static final int BATCH_CHARACTERS = 1 << 16;

  @Spec private CommandSpec spec;
  @Mixin private ConfigOption config;

  @Parameters(paramLabel = "TABLE", description = "As schema.table.")
  private String table;

  @Option(
      names = {"-n", "--last"},
      paramLabel = "N",
      description = "Only the last N records of each partition. Default: all.")
  private @Nullable Integer last;

  @Option(
      names = {"-f", "--follow"},
      description = "Waits for more instead of exiting.")
  private boolean follow;

  private final StringBuilder batch = new StringBuilder();

  @Override
  public Integer call() throws InterruptedException {
    if (last != null && last < 0) {
      throw new ConfigException("--last must not be negative");
    }
    Config loaded = config.loadRunning();
    try (StatusReader reader = new StatusReader(loaded)) {
      List<Placement> chosen = TableChoice.among(loaded, reader.placementsEver(), List.of(table));
      TableTail tail = reader.pipeline().tail(chosen);
      if (last == null) {
        tail.extend();
      } else {
        tail.keepLast(last);
      }

      while (follow) {
        tail.follow(reader.pipeline().catalog()::tables, this::print);
        flush();
        Thread.sleep(100);
      }
      tail.read(this::print);
      flush();
      return 0;
    }
  }

  private void print(String line) {
    if (batch.append(line).append('\n').length() > BATCH_CHARACTERS) {
      flush();
    }
  }

  private void flush() {
    PrintWriter out = spec.commandLine().getOut();
    out.print(batch);
    batch.setLength(0);
    Main.stopIfClosed(out);
  }
}
