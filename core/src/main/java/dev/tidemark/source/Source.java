package dev.tidemark.source;

import dev.tidemark.model.table.TableName;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A database. It holds no connection itself and is safe to share between threads. Each session and
 * each tail is exactly one connection, which never reconnects.
 */
public interface Source {
  /** The owner of each connection that a command opens. */
  String COMMAND = "command";

  /** The relay's, the coordinator's two, the watchdog's, and a spare that nobody keeps for long. */
  int RESERVED_CONNECTIONS = 5;

  /** How many of the cluster's connections are for readers, and for commands that borrow one. */
  static int readerConnections(int maxConnections) {
    return Math.max(1, maxConnections - RESERVED_CONNECTIONS);
  }

  /** Host, port and database, without credentials. */
  String address();

  /** Opens a connection. {@code owner} names the node, for {@link Session#disconnect}. */
  Session connect(String owner);

  /**
   * Follows the log from the last confirmed position, ending any other tail's connection. If that
   * position is gone, or there is none, it starts at a later one.
   */
  LogTail tail(String owner);

  /** Looks for problems and changes nothing. */
  List<Problem> check();

  /** What the configuration may exclude though no session lists it, such as a partitioned table. */
  default List<TableName> otherNames() {
    return List.of();
  }

  /** What this process's reads have found that an operator should know. It asks no server. */
  default Optional<String> warning() {
    return Optional.empty();
  }

  /** A script that sets the source up by hand, followed by its undo. */
  String setUpScript();

  /** Lists what Tidemark made in the source and, if {@code remove}, removes it. */
  List<String> destroy(boolean remove);

  /**
   * Something wrong with the source. A fatal problem stops all capture. One that is tolerated is
   * only worth a mention, as the user has accepted it or may have meant it.
   *
   * @param scripted whether the {@link #setUpScript} fixes it
   * @param group how to word it if several tables have it
   */
  record Problem(
      String cause,
      String remedy,
      boolean fatal,
      boolean tolerated,
      boolean scripted,
      @Nullable Group group) {
    public Problem(String cause, String remedy, boolean fatal, boolean tolerated) {
      this(cause, remedy, fatal, tolerated, false, null);
    }

    public Problem(String cause, String remedy, boolean fatal) {
      this(cause, remedy, fatal, false);
    }

    public static Problem note(String cause, String remedy) {
      return new Problem(cause, remedy, false, true);
    }

    public Problem fixedByScript() {
      return new Problem(cause, remedy, fatal, tolerated, true, group);
    }

    /** {@code cause} follows a number, as in "3 tables are unlogged". */
    public Problem grouped(Object member, String cause, String remedy) {
      Group joined = new Group(cause, remedy, member.toString());
      return new Problem(this.cause, this.remedy, fatal, tolerated, scripted, joined);
    }

    public record Group(String cause, String remedy, String member) {}
  }
}
