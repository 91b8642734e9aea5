package dev.tidemark.source.postgres;

import dev.tidemark.source.FailoverReadiness;
import dev.tidemark.source.Protection;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.postgres.connection.Backends;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.LoadSampler;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.source.postgres.connection.Watchdog;
import dev.tidemark.source.postgres.setup.ReplicationSlot;
import dev.tidemark.source.postgres.setup.RoleLimit;
import dev.tidemark.source.postgres.setup.SingleUpkeep;
import dev.tidemark.source.postgres.standby.StandbyReads;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;

/** Watches the server, and ends Tidemark's own backends, over one session's connection. */
final class PostgresProtection implements Protection {
  private static final Duration BETWEEN_TRIMS = Duration.ofMinutes(1);

  private final Database database;
  private final Names names;
  private final Watchdog watchdog;
  private final StandbyReads standbyReads;
  private final FailoverMonitor failover;
  private final LoadSampler load;
  private final Backends backends;
  private final RoleLimit roleLimit;
  private final SingleUpkeep singles;
  private long nextTrimNanos = System.nanoTime();

  PostgresProtection(
      Database database,
      Names names,
      Watchdog watchdog,
      StandbyReads standbyReads,
      FailoverMonitor failover,
      RoleLimit roleLimit) {
    this.roleLimit = roleLimit;
    this.database = database;
    this.names = names;
    this.watchdog = watchdog;
    this.standbyReads = standbyReads;
    this.failover = failover;
    load = new LoadSampler(database, names);
    backends = new Backends(database, names);
    singles = new SingleUpkeep(database, names);
  }

  @Override
  public OptionalLong headroomBytes() {
    ReplicationSlot slot = new ReplicationSlot(database, names);
    slot.logRestartPoint();
    return slot.headroomBytes();
  }

  /**
   * The slot keeps the log for the transactions of every database. Any role may see these columns.
   */
  @Override
  public Optional<OpenWrite> oldestWrite() {
    String sql =
        """
        SELECT id::text::bigint, format('transaction %s of %s', id, owner) FROM (
          SELECT backend_xid, format('process %s (role %s, database %s)', pid,
                                     coalesce(quote_ident(usename), 'none'), coalesce(quote_ident(datname), 'none'))
          FROM pg_stat_activity WHERE backend_xid IS NOT NULL
          UNION ALL
          SELECT transaction, format('database %I, prepared as %L', database, gid) FROM pg_prepared_xacts
        ) open (id, owner) ORDER BY age(id) DESC LIMIT 1
        """;
    return database.query(sql, row -> new OpenWrite(row.getLong(1), row.getString(2))).stream()
        .findFirst();
  }

  @Override
  public Optional<FailoverReadiness> failoverReadiness() {
    return failover.latest(database);
  }

  @Override
  public int yieldToWriters() {
    try {
      watchdog.ensure();
    } catch (SourceException e) {
      // If the server has no room for the watchdog, nothing is at risk, as no read begins without
      // it. This session must go on, since it may be the one that has to end others to make room.
      if (!e.isCrowded()) {
        throw e;
      }
    }
    return load.working();
  }

  @Override
  public Writing writing() {
    return load.writing();
  }

  @Override
  public boolean waitsForStandbys() {
    return database.test("SELECT current_setting('synchronous_standby_names') <> ''");
  }

  @Override
  public Places places(int limit) {
    return backends.places(limit);
  }

  @Override
  public int spareConnections() {
    return roleLimit.spareConnections();
  }

  @Override
  public void expireWhenIdle() {
    database.expireWhenIdle();
  }

  @Override
  public void tidy(long nowNanos) {
    singles.step(nowNanos);
    if (nowNanos - nextTrimNanos >= 0) {
      nextTrimNanos = nowNanos + BETWEEN_TRIMS.toNanos();
      database.execute(names.sql("SELECT @name@.trim_copies()"));
    }
  }

  @Override
  public void disconnect(String owner) {
    standbyReads.disconnect(owner);
    backends.end(owner);
  }
}
