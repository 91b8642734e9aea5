package dev.tidemark.acceptance.source;

import dev.tidemark.acceptance.history.Burden;
import dev.tidemark.acceptance.history.Setup;
import dev.tidemark.acceptance.process.Time;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Samples what Tidemark's role holds in PostgreSQL, and whom it keeps waiting, 50 times a second.
 */
final class PostgresWatch implements AutoCloseable {
  private static final String SAMPLE =
      """
      WITH own AS (SELECT pid FROM pg_stat_activity
                   WHERE usename = 'capture' AND backend_type IN ('client backend', 'walsender')),
           locks AS (SELECT * FROM pg_locks)
      SELECT (SELECT count(*) FROM own),
             (SELECT max(extract(epoch FROM statement_timestamp() - waitstart) * 1000)::bigint FROM locks
              WHERE NOT granted AND pid NOT IN (TABLE own) AND pg_blocking_pids(pid) && ARRAY(TABLE own)
                AND pid NOT IN (SELECT pid FROM pg_stat_activity WHERE query LIKE 'CREATE INDEX CONCURRENTLY%')),
             (SELECT string_agg(DISTINCT mode, ' ') FROM locks JOIN pg_class c ON c.oid = relation
              WHERE relnamespace = 'public'::regnamespace AND pid IN (TABLE own)),
             (SELECT string_agg(concat_ws(' ', application_name, backend_start::time, state, left(query, 30)),
                                '; ' ORDER BY backend_start) || ' at ' || statement_timestamp()::time
              FROM pg_stat_activity JOIN own USING (pid)),
             (SELECT min(virtualtransaction) FROM locks
              WHERE granted AND mode = 'ShareUpdateExclusiveLock' AND pid IN (TABLE own)),
             (extract(epoch FROM statement_timestamp()) * 1000)::bigint
      """;

  private final Set<String> lockModes = new TreeSet<>();
  private final Map<String, Long> publishingSinceMillis = new HashMap<>();
  private long publishingMillis;
  private long samples;
  private int connections;
  private long blockedMillis;
  private volatile boolean closed;

  PostgresWatch(Superuser server) {
    Thread.ofPlatform().daemon().start(() -> watch(server));
  }

  private void watch(Superuser server) {
    while (!closed) {
      try (Connection connection = server.connect();
          Statement statement = connection.createStatement()) {
        while (!closed) {
          try (ResultSet sample = statement.executeQuery(SAMPLE)) {
            sample.next();
            add(sample.getInt(1), sample.getLong(2), sample.getString(3), sample.getString(4));
            timePublishing(sample.getString(5), sample.getLong(6));
          }
          Time.sleepMillis(20);
        }
      } catch (SQLException serverIsDown) {
        Time.sleepMillis(50);
      }
    }
  }

  private synchronized void add(int open, long waitedMillis, String modes, String holders) {
    samples++;
    if (open > Math.max(connections, Setup.MAX_CONNECTIONS)) {
      System.out.println(open + " connections: " + holders.replace('\n', ' '));
    }
    connections = Math.max(connections, open);
    blockedMillis = Math.max(blockedMillis, waitedMillis);
    if (modes != null) {
      lockModes.addAll(List.of(modes.split(" ", -1)));
    }
  }

  private synchronized void timePublishing(String transaction, long nowMillis) {
    if (transaction == null) {
      publishingSinceMillis.clear();
    } else {
      long sinceMillis = publishingSinceMillis.computeIfAbsent(transaction, _ -> nowMillis);
      publishingMillis = Math.max(publishingMillis, nowMillis - sinceMillis);
    }
  }

  synchronized Burden burden() {
    return new Burden(samples, connections, blockedMillis, publishingMillis, Set.copyOf(lockModes));
  }

  @Override
  public void close() {
    closed = true;
  }
}
