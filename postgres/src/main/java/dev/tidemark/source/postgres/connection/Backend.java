package dev.tidemark.source.postgres.connection;

import java.util.function.Supplier;

/**
 * The server's process behind a connection. Silence does not tell one that has much to do from a
 * dead connection, so the server is asked over another.
 */
public final class Backend {
  private static final int ANSWER_MILLIS = 5_000;

  /** One that waits for its client or for more log would have answered. */
  private static final String AT_WORK =
      """
      SELECT coalesce(wait_event_type NOT IN ('Client', 'Activity'), true)
      FROM pg_stat_get_activity(?::int)
      """;

  private static final String HEARD_LATELY =
      """
      SELECT coalesce(state NOT LIKE 'idle%' OR state_change > clock_timestamp() - ? * interval '1 ms', true)
      FROM pg_stat_get_activity(?::int)
      """;

  private final Supplier<Database> connect;
  private final long boot;
  private final long pid;

  /** {@code connect} leads to the same server. */
  public Backend(Database database, Supplier<Database> connect) {
    this.connect = connect;
    boot = database.startMicros();
    pid = database.number("SELECT pg_backend_pid()");
  }

  /** Throws if the server cannot be asked. */
  public boolean isAtWork() {
    return is(AT_WORK, pid);
  }

  /** Whether it has run no query for so long, or is gone. Throws if the server cannot be asked. */
  boolean hasBeenIdleFor(long millis) {
    return !is(HEARD_LATELY, millis, pid);
  }

  private boolean is(String question, Object... parameters) {
    try (Database database = connect.get()) {
      database.setSilenceMillis(ANSWER_MILLIS);
      return database.startMicros() == boot && database.test(question, parameters);
    }
  }
}
