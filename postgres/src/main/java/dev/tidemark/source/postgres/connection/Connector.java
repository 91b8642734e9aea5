package dev.tidemark.source.postgres.connection;

import dev.tidemark.source.Source;
import dev.tidemark.source.SourceException;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Opens connections within the cluster's limit. PostgreSQL holds the role's ordinary connections to
 * all places but one; see {@code RoleLimit}. It does not count WAL senders, so the last place is
 * kept by opening one only from inside an ordinary connection, which has ended every other.
 */
public record Connector(PrimaryFinder primary, Names names, int maxConnections) {
  /** The owner of the relay's second connection, which the next relay ends. */
  static final String RIGHTS = "rights";

  /** Outlasts a backend that is on its way out, or another's turn on the spare connection. */
  private static final Duration BRIEF = Duration.ofMillis(500);

  private static final Duration LONG = Duration.ofMinutes(1);

  public Connector(PostgresUrl url, Names names, int maxConnections) {
    this(new PrimaryFinder(url), names, maxConnections);
  }

  /** For a node, which has its own ways of trying again. */
  public Database open(String owner) {
    return waiting(BRIEF, () -> connect(owner));
  }

  public Database openRightsWatch() {
    return open(RIGHTS);
  }

  public Database openCommand() {
    return waiting(
        LONG,
        () -> {
          Database database = connect(Source.COMMAND);
          return database.orClose(() -> {
            new Backends(database, names).admitCommand(maxConnections);
            return database;
          });
        });
  }

  /** {@code ordinary} must stay open until this returns, as its lock keeps other relays out. */
  public Database openReplication(Database ordinary, String owner) {
    ordinary.expireWhenIdle();
    new Backends(ordinary, names).endWalSenders();
    return reopenReplication(ordinary, owner);
  }

  /** For a relay that has closed its own. It ends no other relay's. */
  public Database reopenReplication(Database ordinary, String owner) {
    return primary.openReplication(ordinary, names.application(owner));
  }

  /** Asks once, for a caller that must not wait for a place. */
  public Database connect(String owner) {
    return primary.open(names.application(owner));
  }

  private static Database waiting(Duration patience, Supplier<Database> attempt) {
    long deadlineNanos = System.nanoTime() + patience.toNanos();
    for (long restMillis = 10; ; restMillis = Math.min(2 * restMillis, 500)) {
      try {
        return attempt.get();
      } catch (SourceException e) {
        if (!e.isCrowded()
            || System.nanoTime() - deadlineNanos > 0
            || Thread.currentThread().isInterrupted()) {
          throw e;
        }
      }
      // PostgreSQL can turn away two connections that arrive together although one would fit. A
      // random pause keeps them from arriving together again.
      LockSupport.parkNanos(
          ThreadLocalRandom.current().nextLong(Duration.ofMillis(restMillis).toNanos()));
    }
  }
}
