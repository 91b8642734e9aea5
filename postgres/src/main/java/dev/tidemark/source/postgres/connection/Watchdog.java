package dev.tidemark.source.postgres.connection;

import dev.tidemark.failure.Polling;
import dev.tidemark.source.SourceException;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * Keeps watchdog.sql running in the server: a loop that ends each of Tidemark's reads that a writer
 * is waiting for.
 *
 * <p>A frozen reader cannot give way, and whichever process might end its read may be frozen or
 * dead too. So the loop has no client. Whoever finds it missing sends it on a new connection and
 * hangs up. It never writes to its socket, so it does not notice, and it runs until the pipeline's
 * last connection to that server has closed. No read begins without it.
 *
 * <p>SQL can sleep only until a time on the wall clock, so a clock that is set back stops the loop
 * for as long. Each nap is a transaction, whose start then lies ahead. Such a loop is replaced.
 *
 * <p>It is recognised by its role and its name. An advisory lock would not do, as any user can take
 * one.
 */
public final class Watchdog {
  private static final String LOOP = Names.resource(Watchdog.class, "watchdog.sql");
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  /** The loop outlasts this connection, unless an administrator ends it. */
  private static final long TRUST_NANOS = Duration.ofMillis(500).toNanos();

  private static final String LOOPS =
      " FROM pg_stat_get_activity(NULL) WHERE application_name = '@watchdog@' AND @ours@";

  private static final String OVERSLEEPS = "coalesce(xact_start > clock_timestamp(), false)";

  private final Database database;
  private final Names names;
  private final Supplier<Database> connect;
  private long seenNanos = System.nanoTime() - TRUST_NANOS;

  /** Protects the reads of {@code database}. {@code connect} leads to the same server. */
  public Watchdog(Database database, Names names, Supplier<Database> connect) {
    this.database = database;
    this.names = names;
    this.connect = connect;
  }

  /** Returns only if the loop is running. May be called inside a transaction. */
  public void ensure() {
    if (System.nanoTime() - seenNanos < TRUST_NANOS) {
      return;
    }
    if (!isRunning()) {
      // Readers begin together, and there is a place for only one more connection. The lock makes
      // them take turns, but its holder may be frozen, so nobody waits for it for long.
      String turn = names.sql("SELECT pg_try_advisory_lock(hashtext('@name@'), 1)");
      var _ = Polling.until(PATIENCE, Backends.NAP, () -> isRunning() || database.test(turn));
      try {
        start();
      } finally {
        database.execute(names.sql("SELECT pg_advisory_unlock(hashtext('@name@'), 1)"));
      }
    }
    seenNanos = System.nanoTime();
  }

  /** The process whose reads it protects. */
  public Backend backend() {
    return new Backend(database, connect);
  }

  /** As {@link #ensure}, for one who does not read: it starts no loop where there was none. */
  public void wake() {
    if (anyLoop(OVERSLEEPS)) {
      ensure();
    }
  }

  private void start() {
    if (isRunning()) {
      return;
    }
    // One that oversleeps must be gone first: it holds the one place, and outranks a new loop.
    String end = "SELECT count(pg_terminate_backend(pid, 2000)), pg_stat_clear_snapshot()";
    database.execute(expand(end + LOOPS + " AND " + OVERSLEEPS));
    try (Database own = connect.get()) {
      own.execute("SET client_connection_check_interval = 0; SET lock_timeout = 0");
      own.wire().sendQuery(expand(LOOP));
      if (!Polling.until(PATIENCE, Backends.NAP, this::isRunning)) {
        throw new SourceException("Tidemark's watchdog did not start; see PostgreSQL's log");
      }
    }
  }

  private boolean isRunning() {
    return anyLoop("NOT " + OVERSLEEPS);
  }

  /**
   * A transaction keeps its first view of the connections, unless that is cleared. It would also
   * keep the locks on shared catalogs that the view pg_stat_activity takes.
   */
  private boolean anyLoop(String condition) {
    return database.test(
        expand("SELECT count(*) > 0, pg_stat_clear_snapshot()" + LOOPS + " AND " + condition));
  }

  private String expand(String sql) {
    return Backends.expand(sql.replace("@watchdog@", "@name@ watchdog"), names);
  }
}
