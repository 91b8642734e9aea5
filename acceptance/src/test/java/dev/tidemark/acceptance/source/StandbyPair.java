package dev.tidemark.acceptance.source;

import dev.tidemark.acceptance.process.Time;
import dev.tidemark.testing.PostgresServer;
import java.util.List;

/**
 * A primary and a synchronous standby, set up as the docs ask for a failover that loses no event.
 */
public final class StandbyPair implements Server {
  private static final String SLOT = "standby";

  private final String url;
  private PostgresServer primary;
  private PostgresServer standby;
  private boolean standbyWasRead;

  StandbyPair(PostgresServer first) {
    primary = first;
    primary.configure("sync_replication_slots = on", "hot_standby_feedback = on");
    standby = primary.startStandby(SLOT);
    requireStandby();
    url =
        "postgresql://postgres@127.0.0.1:%d,127.0.0.1:%d/postgres?targetServerType=primary&hostRecheckSeconds=0"
            .formatted(primary.port(), standby.port());
  }

  private void requireStandby() {
    primary.execute(
        "ALTER SYSTEM SET synchronous_standby_names = '" + SLOT + "'",
        "ALTER SYSTEM SET synchronized_standby_slots = '" + SLOT + "'",
        "SELECT pg_reload_conf()");
  }

  @Override
  public String url() {
    return url;
  }

  /** After an even number of failovers, this is the standby again. */
  @Override
  public List<String> replicaUrls() {
    return List.of(Postgres.captureUrl("127.0.0.1:" + standby.port() + "/postgres"));
  }

  @Override
  public void crashAndRestart() {
    new OfPostgres(primary).crashAndRestart();
  }

  /** Meanwhile commits are in the primary's log, but neither answered nor visible. */
  public void crashStandby() {
    noteReads();
    new OfPostgres(standby).crashAndRestart();
  }

  public void pauseReplay(long millis) {
    standby.execute("SELECT pg_wal_replay_pause()");
    Time.sleepMillis(millis);
    standby.execute("SELECT pg_wal_replay_resume()");
  }

  /**
   * Waits until the standby has a usable copy of Tidemark's slot, and a slot of the trial's own.
   */
  public void prepareFailover(Postgres database) throws Exception {
    Time.await(
        "a copy of the slot",
        () ->
            standby.query(
                    """
                    SELECT 1 FROM pg_replication_slots
                    JOIN pg_ls_logicalsnapdir() ON name = replace(restart_lsn::text, '/', '-') || '.snap'
                    WHERE synced AND NOT temporary AND invalidation_reason IS NULL
                    """)
                != null);
    database.witnessOn(new OfPostgres(standby).url());
    database.stamps();
    // This commit is answered once the standby has it, and so all that has just been stamped.
    primary.execute("COMMENT ON SCHEMA witness IS 'stamped'");
  }

  /** The primary crashes, the standby is promoted, and the former is rebuilt as its standby. */
  public void failOver() {
    noteReads();
    PostgresServer former = primary;
    former.crash();
    primary = standby;
    standby = former;
    primary.promote();
    Time.sleepMillis(3_000);
    standby.rebuildFrom(primary, SLOT);
    requireStandby();
  }

  /** Only Tidemark reads tables there. A crash resets the statistics, so they are noted before. */
  private void noteReads() {
    standbyWasRead |=
        standby.query(
                "SELECT 1 FROM pg_stat_user_tables WHERE schemaname = 'public' AND seq_tup_read + coalesce(idx_tup_fetch, 0) > 1000")
            != null;
  }

  public boolean standbyWasRead() {
    noteReads();
    return standbyWasRead;
  }

  @Override
  public void close() {
    primary.close();
    standby.close();
  }
}
