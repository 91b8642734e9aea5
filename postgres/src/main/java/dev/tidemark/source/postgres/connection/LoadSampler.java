package dev.tidemark.source.postgres.connection;

import dev.tidemark.source.Protection.Writing;
import org.jspecify.annotations.Nullable;

/** Samples what the application's connections are doing. */
public final class LoadSampler {
  private final Database database;
  private final Names names;
  private @Nullable Sample last;

  private record Sample(double seconds, int writers, long nextTxid, boolean syncing) {}

  public LoadSampler(Database database, Names names) {
    this.database = database;
    this.names = names;
  }

  /** How many are at work. The state of another role's connection is hidden, but not its xmin. */
  public int working() {
    String sql =
        """
        SELECT count(*) FROM pg_stat_activity
        WHERE NOT (@ours@) AND usename IS NOT NULL
          AND coalesce(backend_type, 'client backend') = 'client backend'
          AND coalesce(nullif(state, 'disabled') = 'active', backend_xmin IS NOT NULL)
        """;
    return (int) database.number(Backends.expand(sql, names));
  }

  /**
   * One sample, which stands for the time since the last. Only a member of {@code
   * pg_read_all_stats} sees what the checkpointer waits for.
   */
  public Writing writing() {
    String sql =
        """
        SELECT extract(epoch FROM clock_timestamp()), count(backend_xid),
          pg_snapshot_xmax(pg_current_snapshot())::text::bigint,
          bool_or(backend_type = 'checkpointer' AND wait_event = 'DataFileSync')
        FROM pg_stat_get_activity(NULL) WHERE NOT starts_with(application_name, '@name@ ')
        """;
    Sample now =
        database.row(
            names.sql(sql),
            row -> new Sample(row.getDouble(1), row.getInt(2), row.getLong(3), row.getBoolean(4)));
    Sample before = last;
    last = now;
    if (before == null || now.seconds() <= before.seconds()) {
      return Writing.NONE;
    }
    double seconds = now.seconds() - before.seconds();
    return new Writing(
        seconds, seconds * now.writers(), now.nextTxid() - before.nextTxid(), now.syncing());
  }
}
