package dev.tidemark.source.postgres.standby;

import dev.tidemark.source.StandbyWatch;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.LoadSampler;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.source.postgres.connection.Watchdog;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Supplier;

/**
 * Times a standby's replay against what it has received, on this node's steady clock. The time of
 * the last commit that it replayed would count the network, and the difference between two servers'
 * clocks.
 */
final class ReplayWatch implements StandbyWatch {
  private static final String SQL =
      "SELECT pg_last_wal_receive_lsn() - '0/0', pg_last_wal_replay_lsn() - '0/0'";

  /** A standby that is further behind than these reach gets no new read, so they are enough. */
  private static final int MOST_SAMPLES = 1000;

  private record Sample(long micros, long received, long replayed) {}

  private final Database database;
  private final LoadSampler load;
  private final Watchdog watchdog;
  private final Deque<Sample> unreplayed = new ArrayDeque<>();

  ReplayWatch(Database database, Names names, Supplier<Database> connect) {
    this.database = database;
    watchdog = new Watchdog(database, names, connect);
    load = new LoadSampler(database, names);
  }

  @Override
  public long replayLagMicros() {
    // A reader looks to the watchdog only between its statements.
    watchdog.wake();
    Sample now =
        database.row(
            SQL, row -> new Sample(System.nanoTime() / 1000, row.getLong(1), row.getLong(2)));
    if (unreplayed.size() < MOST_SAMPLES) {
      unreplayed.add(now);
    }
    unreplayed.removeIf(earlier -> earlier.received <= now.replayed);
    return unreplayed.isEmpty() ? 0 : now.micros - unreplayed.getFirst().micros;
  }

  @Override
  public int working() {
    return load.working();
  }

  @Override
  public void close() {
    database.close();
  }
}
