package dev.tidemark.source.postgres.connection;

import dev.tidemark.failure.Polling;
import dev.tidemark.source.Protection;
import dev.tidemark.source.Source;
import dev.tidemark.source.SourceException;
import java.time.Duration;

/**
 * The pipeline's connections as the server has them, which may be after their clients have gone.
 */
public record Backends(Database database, Names names) {
  /**
   * Other users can choose any {@code application_name}, so the role must match too. This reads no
   * catalog, so it takes no lock.
   */
  private static final String OUR_ROLE =
      "(usesysid, datid) = (SELECT usesysid, datid FROM pg_stat_get_activity(pg_backend_pid()))";

  private static final Duration EXIT = Duration.ofMillis(500);
  private static final Duration TAKEOVER = Duration.ofSeconds(5);
  static final Duration NAP = Duration.ofMillis(3);

  /** The relay's WAL sender takes the last place, and does not count towards a role's limit. */
  public static int share(int maxConnections) {
    return maxConnections - 1;
  }

  /** A command that is over in a moment is not worth a reader's place. */
  public Protection.Places places(int maxConnections) {
    String sql =
        """
        SELECT count(*) FILTER (WHERE ours), count(*) FILTER (WHERE NOT ours),
          count(*) FILTER (WHERE ours AND application_name = ?
                           AND backend_start < now() - interval '500ms'),
          (SELECT rolconnlimit FROM pg_roles WHERE rolname = session_user AND NOT rolsuper
           AND rolconnlimit >= 0)
        FROM (SELECT *, @ours@ AS ours FROM pg_stat_activity
              WHERE usename = session_user AND backend_type = 'client backend') connections
        """;
    int share = share(maxConnections);
    return database.row(
        expand(sql),
        row -> {
          int room =
              row.getObject(4) == null ? share : Math.min(share, row.getInt(4) - row.getInt(2));
          return new Protection.Places(
              room - row.getInt(1), share - room + row.getInt(3), row.getInt(3));
        },
        names.application(Source.COMMAND));
  }

  /**
   * Half of the places that others leave free, on the server and in the database. PostgreSQL does
   * not tell its cores, so the workers that it may run stand for those. A reader keeps a core busy
   * for about half of its time.
   *
   * @param servers how many serve the reads; a standby has at least its primary's settings
   */
  public int spare(int servers) {
    String sql =
        """
        SELECT (SELECT count(*) FROM pg_stat_activity WHERE @ours@) + least(
            current_setting('max_connections')::int - current_setting('superuser_reserved_connections')::int
              - coalesce(current_setting('reserved_connections', true)::int, 0)
              - (SELECT sum(pg_stat_get_db_numbackends(oid)) FROM pg_database),
            nullif(datconnlimit, -1) - pg_stat_get_db_numbackends(oid)),
          current_setting('max_worker_processes')::int
        FROM pg_database WHERE datname = current_database()
        """;
    return database.row(
        expand(sql),
        row ->
            Math.min(row.getInt(1) / 2, Source.RESERVED_CONNECTIONS + 2 * servers * row.getInt(2)));
  }

  /** Commands borrow readers' places, so there can be no more of them than of those. */
  void admitCommand(int maxConnections) {
    long earlier =
        database.number(
            """
            SELECT count(*) FROM pg_stat_activity WHERE application_name = ? AND %s
              AND backend_start < (SELECT backend_start FROM pg_stat_get_activity(pg_backend_pid()))
            """
                .formatted(OUR_ROLE),
            names.application(Source.COMMAND));
    if (earlier >= Source.readerConnections(maxConnections)) {
      throw SourceException.crowded(
          "other commands hold all that source.max_connections can spare", null);
    }
  }

  /** Waits a little for those of a node that has just stopped to end. */
  public boolean hasNodes() {
    String none =
        """
        SELECT count(*) = 0 FROM pg_stat_activity
        WHERE @ours@ AND application_name NOT IN (?, '@name@ watchdog', '@name@ leaving')
        """;
    return !Polling.until(
        EXIT, NAP, () -> database.test(expand(none), names.application(Source.COMMAND)));
  }

  /** Waits a little for their places to be free. */
  public void end(String owner) {
    var _ =
        Polling.until(EXIT, NAP, () -> noneLeft("application_name = ?", names.application(owner)));
  }

  /** Ends both connections of a relay, and keeps others from doing so until this one closes. */
  void endWalSenders() {
    // Any user can take an advisory lock, and that must not keep the relay out. That no relay has
    // it shows nothing, as one may have let go since the try.
    String turn =
        expand(
            """
            SELECT pg_try_advisory_lock(hashtext('@name@'), 0) OR EXISTS (
              SELECT FROM pg_locks
              WHERE locktype = 'advisory' AND granted
                AND (classid, objid, objsubid) = (hashtext('@name@')::oid, 0, 2)
                AND (pid IS NULL OR pid IN (SELECT pid FROM pg_stat_activity WHERE (@ours@) IS NOT TRUE)))
            """);
    if (!Polling.until(TAKEOVER, NAP, () -> database.test(turn))
        || !Polling.until(
            TAKEOVER,
            NAP,
            () ->
                noneLeft(
                    "(backend_type = 'walsender' OR application_name = ?)",
                    names.application(Connector.RIGHTS)))) {
      throw new SourceException("another relay's connection to PostgreSQL has not ended");
    }
  }

  private boolean noneLeft(String condition, String value) {
    String sql =
        "SELECT count(pg_terminate_backend(pid)) = 0 FROM pg_stat_activity WHERE pid <> pg_backend_pid() AND @ours@ AND ";
    return database.test(expand(sql + condition), value);
  }

  private String expand(String sql) {
    return expand(sql, names);
  }

  /** {@code @ours@} tests a row of pg_stat_activity for being one of the pipeline's connections. */
  static String expand(String sql, Names names) {
    return names.sql(
        sql.replace("@ours@", "starts_with(application_name, '@name@ ') AND " + OUR_ROLE));
  }
}
