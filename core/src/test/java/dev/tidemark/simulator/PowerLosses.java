package dev.tidemark.simulator;

import java.util.ArrayList;
import java.util.List;

/**
 * Cuts the unsynced ends off Kafka's partitions, with the source or without. Consumers have had
 * what is lost, so no seq of it may come again with another content.
 *
 * <p>The output goes back to one moment with its checkpoints and the catalog. Each journal and each
 * partition of staged chunks goes back to a moment of its own, and so does the source's slot.
 */
final class PowerLosses {
  private static final int MOMENTS = 3;

  /** Each action puts something back to it. */
  private record Moment(
      Runnable all, List<Runnable> journals, List<Runnable> chunks, long slot, long confirmed) {}

  private final World world;
  private final Database database;
  private final Broker broker;
  private final Runnable killNodes;
  private final List<Moment> moments = new ArrayList<>();

  PowerLosses(World world, Database database, Broker broker, Runnable killNodes) {
    this.world = world;
    this.database = database;
    this.broker = broker;
    this.killNodes = killNodes;
  }

  /** From now on nothing is synced, and the power fails a little later. */
  void begin() {
    // An earlier moment would have the pipeline start from nothing.
    if (moments.isEmpty()
        && broker.shards.stream().allMatch(one -> one.report != null && one.report.epoch() > 0)) {
      database.savedSlot = database.confirmed;
      pass(world.pick(List.of(20, 100, 500)));
    }
  }

  private void pass(int gapMillis) {
    moments.add(now());
    if (moments.size() <= MOMENTS) {
      world.after(1 + world.random.nextInt(gapMillis), () -> pass(gapMillis));
      return;
    }
    if (world.stormy && moments.getFirst().journals().size() == broker.shards.size()) {
      strike();
    }
    moments.clear();
    database.savedSlot = Long.MAX_VALUE;
  }

  private Moment now() {
    return new Moment(
        Backups.of(broker),
        broker.shards.stream().map(shard -> shard.journal.backUp()).toList(),
        broker.shards.stream().map(shard -> shard.staging.backUp()).toList(),
        database.confirmed,
        database.confirmedByTail);
  }

  private void strike() {
    world.count("power lost");
    killNodes.run();
    Moment output = world.pick(moments);
    boolean alike = world.chance(0.5);
    output.all().run();
    for (int shard = 0; shard < broker.shards.size(); shard++) {
      (alike ? output : world.pick(moments)).journals().get(shard).run();
      (alike ? output : world.pick(moments)).chunks().get(shard).run();
      broker.oracle.excuses.lose(shard, Excuses.Lost.JOURNAL);
      broker.oracle.excuses.lose(shard, Excuses.Lost.STAGING);
    }
    if (world.chance(0.5)) {
      world.count("power lost with the source");
      database.crash();
      database.notedPos = world.pick(moments).confirmed();
      database.confirmed = moments.getFirst().slot();
      database.confirmedByTail = moments.getFirst().confirmed();
    }
  }
}
