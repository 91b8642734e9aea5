package dev.tidemark.cli.lab;

import dev.tidemark.cli.Main;
import dev.tidemark.config.Addresses;
import dev.tidemark.config.ConfigException;
import dev.tidemark.local.access.SocketOwner;
import dev.tidemark.store.client.StoreUrl;
import dev.tidemark.store.server.StoreOptions;
import dev.tidemark.store.server.StoreServer;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs the stand-in database in the foreground. Any way of ending it is safe. */
@Command(name = "store", description = "Runs the stand-in database, or a read replica of it.")
final class StoreCommand implements Callable<Integer> {
  private static final String SECRET_VARIABLE = "TIDEMARK_STORE_SECRET";

  @Spec private CommandSpec spec;

  @Option(names = "--dir", required = true, paramLabel = "DIR", description = "The data folder.")
  private Path directory;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      defaultValue = "127.0.0.1:" + StoreUrl.DEFAULT_PORT,
      description =
          "Default: ${DEFAULT-VALUE}. Beyond loopback, set a secret in " + SECRET_VARIABLE + ".")
  private String listen;

  @Option(
      names = "--retain-bytes",
      paramLabel = "N",
      description = "The log expires beyond this size, read or not. Default: ${DEFAULT-VALUE}.")
  private long retainBytes = StoreOptions.DEFAULT_RETENTION.bytes();

  @Option(
      names = "--retain-seconds",
      paramLabel = "N",
      description = "The log expires at this age, read or not. Default: ${DEFAULT-VALUE}.")
  private int retainSeconds = (int) StoreOptions.DEFAULT_RETENTION.age().toSeconds();

  @Option(
      names = "--visibility-delay-millis",
      paramLabel = "N",
      description = "Keeps each logged commit invisible for a random time up to this.")
  private int visibilityDelayMillis;

  @Option(
      names = "--replica-of",
      paramLabel = "URL",
      description = "Follows this store and serves reads. It uses the same secret.")
  private @Nullable String primary;

  @Override
  public Integer call() {
    StoreOptions options = options();
    Optional<Predicate<Socket>> trusted = SocketOwner.ownOrRoot();
    if (trusted.isEmpty() && options.secret().isEmpty()) {
      spec.commandLine()
          .getErr()
          .println(
              "warning: on this system, every local user can use the store unless "
                  + SECRET_VARIABLE
                  + " is set");
    }
    try (StoreServer server = StoreServer.start(options, trusted.orElse(_ -> true))) {
      spec.commandLine().getOut().println("The store is ready at " + server.url());
      Throwable failure = server.awaitFailure();
      throw new IllegalStateException("the store stopped: " + Main.oneLine(failure), failure);
    }
  }

  private StoreOptions options() {
    if (retainBytes < 1 || retainSeconds < 1 || visibilityDelayMillis < 0) {
      throw new ConfigException("retention must be above zero, and the delay must not be negative");
    }
    InetSocketAddress named = Addresses.parse("--listen", listen);
    String secret = Objects.requireNonNullElse(System.getenv(SECRET_VARIABLE), "");
    try {
      StoreOptions options =
          StoreOptions.of(directory)
              .withListen(new InetSocketAddress(named.getHostString(), named.getPort()), secret)
              .withRetention(retainBytes, Duration.ofSeconds(retainSeconds))
              .withVisibilityDelay(Duration.ofMillis(visibilityDelayMillis));
      if (primary == null) {
        return options;
      }
      StoreUrl url = StoreUrl.parse(primary);
      return options.asReplicaOf(
          url.secret().isEmpty() ? new StoreUrl(url.address(), secret, List.of()) : url);
    } catch (IllegalArgumentException e) {
      throw new ConfigException(String.valueOf(e.getMessage()));
    }
  }
}
