package dev.tidemark.simulator;

import dev.tidemark.model.table.Shape;

/**
 * Judges the age of one reader's snapshot. Unless it is shared, it must be no older than its own
 * calls have taken, so nothing may be awaited while it is open. Only a keyless table's may be
 * shared, and that must not fall silent, or last through a read of the earlier output.
 */
final class SnapshotOracle {
  private static final long LONGEST_SILENCE_MILLIS = 1_200;

  private final World world;
  private final Connection connection;

  private final boolean openedInStorm;

  SnapshotOracle(Connection connection) {
    world = connection.database.world;
    this.connection = connection;
    world.readers.put(world.fiber(), connection);
    openedInStorm = world.stormy;
  }

  static void checkSharing(Shape shape) {
    if (!shape.key().isEmpty()) {
      throw new AssertionError("a snapshot of the keyed " + shape.name() + " is shared");
    }
  }

  static void checkReadBack(World world) {
    Connection own = world.readers.get(world.fiber());
    if (own != null && own.snapshot != null && !own.isKilled()) {
      throw new AssertionError("a snapshot is held through a read of the earlier output");
    }
  }

  /** Before each use of the snapshot. A shared one's reader also waits for Kafka. */
  void check(boolean shared) {
    Host host = connection.host;
    long since = connection.usedMillis;
    boolean heldUp =
        host.dead
            || host.isOperator()
            || host.pausedUntil >= since
            || (shared && (openedInStorm || host.runsHungUntil >= since));
    long silentMillis = world.now() - since;
    if (!heldUp && silentMillis > (shared ? LONGEST_SILENCE_MILLIS : 0)) {
      throw new AssertionError("a snapshot is held for " + silentMillis + " ms without being used");
    }
  }
}
