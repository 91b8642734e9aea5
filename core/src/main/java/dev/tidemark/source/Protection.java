package dev.tidemark.source;

import java.util.Optional;
import java.util.OptionalLong;

/**
 * What the coordinator needs to keep Tidemark from harming a source: how the writers fare, how much
 * room is left, and a way to end connections. No record depends on any of it. It uses the
 * connection and the thread of its {@link Session}, so any call may throw {@link SourceException}.
 */
public interface Protection {
  /**
   * How much more log the source will keep for the tail; empty if there is no limit. Call it every
   * second or so, as it also helps the source to let go of what has been confirmed.
   */
  OptionalLong headroomBytes();

  /** The oldest open transaction that has written, for which the source keeps its log. */
  default Optional<OpenWrite> oldestWrite() {
    return Optional.empty();
  }

  /** {@code description} lets an operator find it, and has none of its statements. */
  record OpenWrite(long txid, String description) {}

  /** A recent answer, without waiting for a standby. Empty if there is none to fail over to. */
  default Optional<FailoverReadiness> failoverReadiness() {
    return Optional.empty();
  }

  /**
   * Sees to it that the source ends whatever of Tidemark's, on any node, writers are waiting for.
   * Returns the number of the application's connections that are at work, as a sign of strain.
   */
  int yieldToWriters();

  /** A sample of the application's writes, which stands for the time since the last call. */
  default Writing writing() {
    return Writing.NONE;
  }

  /** Whether commits may wait for a standby, so that reads there can slow the writers. */
  default boolean waitsForStandbys() {
    return false;
  }

  /** The cluster's connections, as the source counts them. One that keeps no count has room. */
  default Places places(int limit) {
    return new Places(Integer.MAX_VALUE, 0, 0);
  }

  /** How many connections the cluster could hold in all, and leave room for the application's. */
  default int spareConnections() {
    return Integer.MAX_VALUE;
  }

  /**
   * Has the source close this connection once it has been idle for a few seconds. Then a frozen
   * node cannot keep out the one that would end its other connections.
   */
  default void expireWhenIdle() {}

  /**
   * Does a little of the upkeep of Tidemark's objects in the source. Call it every second or so.
   */
  default void tidy(long nowNanos) {}

  /** Ends the connections of a node that is taken for dead. */
  void disconnect(String owner);

  /**
   * The room that the {@link ConnectionLimit} leaves.
   *
   * @param free how many more sessions fit just now
   * @param borrowed how many of the readers' places commands or other users have taken
   * @param commands how many of those are commands'
   */
  record Places(int free, int borrowed, int commands) {}

  /**
   * The application's writes over some time, from counting the writers that are in a transaction.
   *
   * @param writerSeconds the time that all of them together spent in one
   * @param syncing whether a checkpoint was forcing its files to disk, where the source shows that
   */
  record Writing(double seconds, double writerSeconds, double transactions, boolean syncing) {
    public static final Writing NONE = new Writing(0, 0, 0, false);

    public Writing plus(Writing more) {
      return new Writing(
          seconds + more.seconds,
          writerSeconds + more.writerSeconds,
          transactions + more.transactions,
          syncing || more.syncing);
    }

    public double secondsEach() {
      return transactions == 0 ? 0 : writerSeconds / transactions;
    }
  }
}
