package dev.tidemark.simulator;

import dev.tidemark.model.progress.TableState;
import java.nio.file.Path;
import java.util.Map;

/**
 * One seed's run in which a failover undoes a kept table and takes the slot, so that it passes for
 * a gap. Random faults bring that about only once in thousands of seeds.
 */
final class FailoverSimulation {
  private static final long SETTLING_MILLIS = 10_000;

  private FailoverSimulation() {}

  /** Returns how often each thing of note happened. Throws if a promise was broken. */
  static Map<String, Long> run(long seed, Path spills) {
    World world = new World(seed);
    try {
      Setup setup = Setup.draw(world, true, false);
      if (setup.canTruncate()) {
        run(world, setup, spills);
      }
    } catch (AssertionError e) {
      throw new AssertionError(
          "seed " + seed + " " + e.getMessage(), e.getCause() == null ? e : e.getCause());
    } finally {
      world.end();
    }
    return world.counters;
  }

  private static void run(World world, Setup setup, Path spills) {
    Database database = new Database(world);
    Broker broker = new Broker(world, new Oracle(world, database, true), setup.config().shards());
    Application application = new Application(world, database, setup.rows(), setup.keyedRate());
    application.write(40, 0);
    var _ = new SimulatedNode("node", setup, database, broker, new Network(broker), spills);
    world.runUntil(() -> false, 2000);
    Database.Backup standby = database.backUp();
    world.runUntil(() -> false, 500);
    application.create(setup.names().getFirst());
    world.runUntil(() -> false, 3000);

    database.restore(standby, true);
    database.expireLog();
    world.stormy = false;
    world.runUntil(() -> false, SETTLING_MILLIS);
    if (broker.shards.stream()
        .flatMap(shard -> shard.lanes.values().stream())
        .anyMatch(lane ->
            lane.state() == TableState.FAILED && KeptRowsOracle.asksWhetherRowsStay(lane))) {
      world.count("asked whether rows stay");
    }
  }
}
