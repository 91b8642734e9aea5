package dev.tidemark.store.server;

import dev.tidemark.store.client.StoreUrl;
import dev.tidemark.store.log.Retention;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How a store runs.
 *
 * @param secret empty for none, which only a loopback address allows
 * @param visibilityDelay the longest that a logged commit is kept invisible on purpose
 * @param primary the store to follow, if this is a replica
 */
public record StoreOptions(
    Path directory,
    InetSocketAddress listen,
    String secret,
    Retention retention,
    Duration visibilityDelay,
    @Nullable StoreUrl primary) {

  public static final Retention DEFAULT_RETENTION = new Retention(4L << 30, Duration.ofDays(1));

  public StoreOptions {
    if (listen.isUnresolved()) {
      throw new IllegalArgumentException("unknown host " + listen.getHostString());
    }
    if (!listen.getAddress().isLoopbackAddress() && secret.isEmpty()) {
      throw new IllegalArgumentException(
          "the store needs a secret to listen beyond loopback; set TIDEMARK_STORE_SECRET");
    }
  }

  /** A primary on a free loopback port. */
  public static StoreOptions of(Path directory) {
    return new StoreOptions(
        directory,
        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
        "",
        DEFAULT_RETENTION,
        Duration.ZERO,
        null);
  }

  public StoreOptions withListen(InetSocketAddress address, String newSecret) {
    return new StoreOptions(directory, address, newSecret, retention, visibilityDelay, primary);
  }

  public StoreOptions withRetention(long bytes, Duration age) {
    Retention limits = new Retention(bytes, age);
    return new StoreOptions(directory, listen, secret, limits, visibilityDelay, primary);
  }

  public StoreOptions withVisibilityDelay(Duration delay) {
    return new StoreOptions(directory, listen, secret, retention, delay, primary);
  }

  public StoreOptions asReplicaOf(StoreUrl url) {
    return new StoreOptions(directory, listen, secret, retention, visibilityDelay, url);
  }

  /** Leaves out the secret. */
  @Override
  public String toString() {
    return "StoreOptions[" + directory + "]";
  }
}
