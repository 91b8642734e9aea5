package dev.tidemark.cli;

import static java.util.Objects.requireNonNull;

import dev.tidemark.config.ConfigException;
import dev.tidemark.control.LiveWait;
import dev.tidemark.status.Status;
import dev.tidemark.status.StatusText;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "status", description = "Shows tables, copy progress, lag, log headroom and nodes.")
final class StatusCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ConfigOption config;

  @Option(names = "--json", description = "Prints everything as one line of JSON.")
  private boolean json;

  @Option(names = "--all", description = "Lists every table and node, not just the first few.")
  private boolean all;

  @Option(names = "--watch", description = "Repeats each second, with rates and the time left.")
  private boolean watch;

  @Option(
      names = "--wait-live",
      paramLabel = "SECONDS",
      description =
          "Exits 0 once every table is live and has caught up, or 1 if one fails or time is up.")
  private @Nullable Integer waitSeconds;

  @Override
  public Integer call() throws InterruptedException {
    if (waitSeconds != null && waitSeconds < 0) {
      throw new ConfigException("--wait-live must not be negative");
    }
    StatusText text =
        all
            ? new StatusText(Integer.MAX_VALUE, Integer.MAX_VALUE)
            : watch ? new StatusText(12, 5) : new StatusText(40, 20);
    try (LiveWait wait = new LiveWait(waitSeconds == null ? config.loadRunning() : config.load())) {
      CompletableFuture<Optional<String>> outcome = new CompletableFuture<>();
      if (waitSeconds != null) {
        Duration timeout = Duration.ofSeconds(waitSeconds);
        outcome = CompletableFuture.supplyAsync(() -> wait.await(timeout));
      } else if (!watch) {
        outcome.complete(Optional.empty());
      }
      while (true) {
        if (watch) {
          print(text, wait.reader().read());
        }
        try {
          Optional<String> obstacle = outcome.get(1, TimeUnit.SECONDS);
          Status status = wait.reader().read();
          print(text, status);
          obstacle = obstacle.or(() -> Optional.ofNullable(status.halt()));
          if (obstacle.isPresent()) {
            throw new IllegalStateException(obstacle.get());
          }
          return 0;
        } catch (TimeoutException stillWaiting) {
          // Time for the next frame.
        } catch (ExecutionException e) {
          throw new IllegalStateException(Main.oneLine(requireNonNull(e.getCause())), e);
        }
      }
    }
  }

  private void print(StatusText text, Status status) {
    PrintWriter out = spec.commandLine().getOut();
    if (json) {
      out.println(status.json());
    } else {
      String separator = Main.onTerminal() ? "\033[H\033[J" : "\n";
      out.println((watch ? separator : "") + String.join("\n", text.lines(status)));
    }
    Main.stopIfClosed(out);
  }
}
