package dev.tidemark.source;

import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * A database. It holds no connection itself and is safe to share between threads. Each session and
 * each tail is exactly one connection, which never reconnects.
 */
public interface Source {
  /** The owner of each connection that a command opens. */
  String COMMAND = "command";

  /** Names the primary, where a standby has its address. */
  String PRIMARY = "primary";

  /**
   * The relay's two, the coordinator's two, the watchdog's, and a spare that nobody keeps for long.
   */
  int RESERVED_CONNECTIONS = 6;

  /** How many of the cluster's connections are for readers, and for commands that borrow one. */
  static int readerConnections(int maxConnections) {
    return Math.max(1, maxConnections - RESERVED_CONNECTIONS);
  }

  /** Host, port and database, without credentials. */
  String address();

  /** Opens a connection. {@code owner} names the node, for {@link Protection#disconnect}. */
  Session connect(String owner);

  /**
   * Follows the log from the last confirmed position, ending any other tail's connection. If that
   * position is gone, or there is none, it starts at a later one.
   */
  LogTail tail(String owner);

  /** The latest primary that this process has met or heard of. It asks no server. */
  default Optional<Primary> latestPrimary() {
    return Optional.empty();
  }

  /**
   * Tells it which primary the pipeline has on record. Connections to those that it replaces are
   * ended, and new ones refused unless the source has been restored. A repeat changes nothing.
   */
  default void expect(Primary recorded) {}

  /** For each standby that reads may go to, by its address, a way to open a watch on it. */
  default Map<String, Supplier<StandbyWatch>> standbys(String owner) {
    return Map.of();
  }

  /** What this process's reads have found that an operator should know. It asks no server. */
  default Optional<String> warning() {
    return Optional.empty();
  }

  /** Checks, set-up by hand and removal, which capture itself never needs. */
  SourceAdmin admin();
}
