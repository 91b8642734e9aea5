package dev.tidemark.simulator;

import dev.tidemark.merge.shard.JournalLostException;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import dev.tidemark.recovery.NewEpoch;
import dev.tidemark.recovery.Prospect;
import dev.tidemark.source.Session;
import dev.tidemark.source.SourceException;
import java.util.List;

/**
 * Has Kafka lose the catalog or a shard's checkpoints in a {@link FamilySimulation}. Its operator
 * is slow, so that tables are attached, detached, dropped and renamed while nothing is captured.
 */
final class LostHistories {
  private final Setup setup;
  private final Database database;
  private final Broker broker;
  private final World world;
  private final Host host = new Host(Operator.NAME);
  private int left;

  /** Whether changes may have no events. */
  boolean hasLost;

  LostHistories(Setup setup, Database database, Broker broker) {
    this.setup = setup;
    this.database = database;
    this.broker = broker;
    world = broker.world;
    left = world.pick(List.of(0, 0, 1, 3));
    world.spawn(host, this::operate);
  }

  void lose() {
    if (left-- <= 0) {
      return;
    }
    hasLost = true;
    if (world.chance(0.6)) {
      broker.catalogLost = true;
      broker.oracle.excuses.stops.loseCatalog();
    } else {
      int shard = world.random.nextInt(broker.shards.size());
      broker.shards.get(shard).state = null;
      broker.shards.get(shard).owner++;
      broker.oracle.excuses.lose(shard, Excuses.Lost.CHECKPOINTS);
    }
  }

  boolean isHalted() {
    return broker.catalogLost || (broker.binding != null && broker.binding.halt().isPresent());
  }

  private void copyFailedTables() {
    List<Placement> failed =
        broker.shards.stream()
            .flatMap(shard -> shard.lanes.values().stream())
            .filter(lane -> lane.state() == TableState.FAILED && !lane.retry())
            .map(LaneProgress::placement)
            .distinct()
            .toList();
    try {
      failed.forEach(
          table -> new ResnapshotCommand(database, broker, host).run(table, world.wallMillis()));
    } catch (SourceException | Broker.Unreachable e) {
      world.count("command failed");
    }
  }

  private void operate() {
    SimulatedSource source = new SimulatedSource(database, host);
    while (true) {
      world.sleep(100 + world.random.nextInt(3000));
      if (isHalted()) {
        try (Session session = source.connect(host.name)) {
          NewEpoch epoch =
              new NewEpoch(
                  setup.config(),
                  new SimulatedRemains(broker, host),
                  session,
                  source.address(),
                  world::wallMillis);
          Prospect prospect = epoch.prospect();
          if (prospect.halt().isPresent()) {
            epoch.begin(prospect);
            world.count("new epoch with partitions");
          }
        } catch (SourceException | Broker.Unreachable | JournalLostException e) {
          world.count("command failed");
        }
      } else {
        copyFailedTables();
      }
    }
  }
}
