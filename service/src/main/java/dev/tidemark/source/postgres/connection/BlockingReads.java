package dev.tidemark.source.postgres.connection;

import static java.util.Objects.requireNonNull;

import dev.tidemark.source.Session.Writing;
import dev.tidemark.source.SourceException;
import java.time.Duration;

/**
 * Ends each of Tidemark's reads that DDL is waiting for, since every writer would queue behind that
 * DDL. The loop runs in the server, so it goes on when this node is frozen, and this node may be
 * the very reader. It reports the application's load in a notice on each round.
 *
 * <p>It ends the connection rather than cancel its statement, as a backend that is writing to a
 * frozen reader ignores a cancel.
 */
public final class BlockingReads {
  private static final int ROUND_SAMPLES = 8;
  private static final long SILENCE_NANOS = Duration.ofSeconds(10).toNanos();

  /**
   * Only an exclusive lock conflicts with a read. Each round commits, so no old snapshot is held.
   * The loop ends now and then while nothing is being read, so that it shows as no stuck query.
   * With {@code track_activities} off, any connection may be in a transaction.
   */
  private static final String LOOP =
      """
      DO $$ DECLARE working int; reading int; writers int := 0; seconds float := 0; ids bigint := 0;
        began timestamptz;
      BEGIN LOOP
        SELECT count(*) FILTER (WHERE NOT ours AND at_work),
          count(CASE WHEN NOT (ours AND in_transaction) THEN NULL
                     WHEN pid IN (SELECT unnest(pg_blocking_pids(pid)) FROM pg_locks WHERE NOT granted
                                  AND mode = 'AccessExclusiveLock' AND locktype = 'relation')
                     THEN pg_terminate_backend(pid) ELSE true END)
        INTO working, reading FROM (
          SELECT pid, starts_with(application_name, '@name@ ') AND @ours@ AS ours,
            coalesce(nullif(state, 'disabled') = 'active', backend_xmin IS NOT NULL) AS at_work,
            (xact_start IS NOT NULL OR state = 'disabled')
              AND wait_event IS DISTINCT FROM 'PgSleep' AS in_transaction
          FROM pg_stat_activity WHERE pid <> pg_backend_pid() AND usename IS NOT NULL
            AND coalesce(backend_type, 'client backend') = 'client backend') connections;
        RAISE INFO '% % % %', working, seconds, writers, ids;
        EXIT WHEN reading = 0 AND clock_timestamp() > statement_timestamp() + interval '10s';
        SELECT clock_timestamp(), 0, pg_snapshot_xmax(pg_current_snapshot())::text::bigint
        INTO began, writers, ids;
        FOR sample IN 1..@samples@ LOOP
          PERFORM pg_sleep(0.2 / @samples@), pg_stat_clear_snapshot();
          writers := writers + count(*) FROM pg_stat_get_activity(NULL)
            WHERE backend_xid IS NOT NULL AND NOT starts_with(application_name, '@name@ ');
        END LOOP;
        seconds := extract(epoch FROM clock_timestamp() - began);
        ids := pg_snapshot_xmax(pg_current_snapshot())::text::bigint - ids;
        COMMIT;
      END LOOP; END $$
      """
          .replace("@ours@", Backends.OUR_ROLE)
          .replace("@samples@", Integer.toString(ROUND_SAMPLES));

  private final Wire wire;
  private final String loop;
  private boolean running;
  private int working;
  private Writing writing = Writing.NONE;
  private long heardNanos;

  public BlockingReads(Database database, Names names) {

    wire = database.wire();
    loop = names.sql(LOOP);
  }

  /** Keeps the loop running, and returns how many of the application's connections are at work. */
  public int watch() {
    while (running && wire.await(1)) {
      receive();
    }
    if (!running) {
      wire.sendQuery(loop);
      running = true;
      receive();
    }
    if (System.nanoTime() - heardNanos > SILENCE_NANOS) {
      throw new SourceException("PostgreSQL has stopped answering");
    }
    return working;
  }

  public Writing takeWriting() {
    Writing taken = writing;
    writing = Writing.NONE;
    return taken;
  }

  /** Frees the connection for another statement. */
  public void pause() {
    if (running) {
      running = false;
      wire.interrupt();
    }
  }

  private void receive() {
    switch (wire.next()) {
      case 'N' -> note(requireNonNull(wire.readReport().getMessage()).split(" ", -1));
      case 'E' -> throw wire.readError();
      case 'Z' -> running = false;
      default -> {}
    }
    wire.skip(wire.bodyBytesLeft());
    heardNanos = System.nanoTime();
  }

  private void note(String[] figures) {
    working = Integer.parseInt(figures[0]);
    double seconds = Double.parseDouble(figures[1]);
    if (seconds > 0) {
      double writerSeconds = seconds * Long.parseLong(figures[2]) / ROUND_SAMPLES;
      writing =
          writing.plus(
              new Writing(seconds, ROUND_SAMPLES, writerSeconds, Long.parseLong(figures[3])));
    }
  }
}
