package dev.tidemark.simulator;

import dev.tidemark.source.Snapshot;
import java.util.List;

/**
 * Makes readers hang, in the source or in Kafka, for so long that their planner gives up on them.
 * No other fault does: a node that is paused falls silent, and a connection that is cut fails at
 * once. The last hang may come after the storm, as many scans do.
 */
record HungReads(World world, Database database) {
  void schedule() {
    world.after(1 + world.random.nextInt(20), this::look);
  }

  private void look() {
    List<Connection> reading =
        database.connections.stream().filter(one -> one.snapshot != null).toList();
    boolean scanning = reading.stream().anyMatch(one -> one.snapshot.isShared);
    if (!reading.isEmpty() && world.chance(scanning ? 0.2 : 0.01)) {
      hang(reading);
    } else {
      schedule();
    }
  }

  private void hang(List<Connection> reading) {
    world.count("reads hung");
    long millis = world.random.nextLong(3_000, 9_000);
    for (Connection one : reading) {
      one.host.runsHungUntil = world.chance(0.5) ? world.now() + millis : 0;
      one.hungUntil = world.chance(0.5) ? world.now() + millis : 0;
    }
    if (world.chance(0.3)) {
      world.after(world.random.nextLong(millis), () -> reading.forEach(Connection::kill));
    } else if (reading.stream().allMatch(HungReads::canBeJoined)) {
      // The source has ended these connections, and one reader will never hear of that.
      world.count("reads hung for good");
      reading.getFirst().hungUntil = Long.MAX_VALUE / 2;
      database.connections.remove(reading.getFirst());
      reading.stream().skip(1).forEach(Connection::kill);
    }
    if (world.stormy) {
      world.after(millis, this::schedule);
    }
  }

  private static boolean canBeJoined(Connection one) {
    return one.snapshot.isShared && !one.snapshot.id.equals(Snapshot.UNSHARED);
  }
}
