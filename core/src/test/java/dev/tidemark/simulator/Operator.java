package dev.tidemark.simulator;

import dev.tidemark.follow.journal.Halt;
import dev.tidemark.merge.delivery.HoleException;
import dev.tidemark.merge.shard.JournalLostException;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import dev.tidemark.recovery.KafkaFate;
import dev.tidemark.recovery.NewEpoch;
import dev.tidemark.recovery.Prospect;
import dev.tidemark.source.Session;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.gate.GatesChangedException;
import java.util.List;

/**
 * Does what {@code status} asks for, and nothing else. Two may be at work at once, each with a
 * clock of its own, and any of their calls may fail.
 */
final class Operator {
  static final String NAME = "operator";

  private final Simulation simulation;
  private final World world;
  private final Broker broker;
  private final Database database;
  private final Host host;
  private final int clockErrorMillis;
  private final boolean isImpatient;

  Operator(Simulation simulation, int number) {
    this.simulation = simulation;
    world = simulation.world;
    broker = simulation.broker;
    database = simulation.database;
    host = new Host(NAME + number);
    isImpatient = world.chance(0.3);
    clockErrorMillis = world.pick(List.of(0, 0, -7_200_000, 7_200_000));
  }

  void start() {
    world.spawn(host, this::work);
  }

  private void work() {
    while (true) {
      world.sleep(100 + world.random.nextInt(1500));
      try {
        if (broker.catalogLost || (broker.binding != null && broker.binding.halt().isPresent())) {
          recover();
        } else {
          copyFailedTables();
          giveKeysBack();
        }
      } catch (SourceException
          | GatesChangedException
          | Broker.Unreachable
          | HoleException
          | JournalLostException e) {
        world.count("command failed");
      }
    }
  }

  private void recover() {
    SimulatedSource source = new SimulatedSource(database, host);
    try (Session session = source.connect(host.name)) {
      NewEpoch epoch =
          new NewEpoch(
              simulation.setup.config(),
              new SimulatedRemains(broker, host),
              session,
              source.address(),
              this::wallMillis);
      Prospect prospect = epoch.prospect();
      if (prospect.halt().map(Halt::unproved).isPresent()
          && database.restoredMicros < 0
          && (!simulation.setup.canTruncate() || world.chance(0.5))) {
        epoch.acceptGap(prospect);
        world.count("gap accepted");
      } else if (prospect.halt().isPresent()) {
        host.hasEmptiedSinks = prospect.question().isPresent();
        if (host.hasEmptiedSinks) {
          world.count("all sinks emptied for a restored Kafka");
          prospect = epoch.prospect(KafkaFate.RESTORED_AND_EMPTIED);
        }
        if (prospect.halt().isPresent()) {
          epoch.begin(prospect);
          broker.isRestored &= !host.hasEmptiedSinks;
          world.count(prospect.shards().isEmpty() ? "new epoch" : "shard started blank");
        }
      }
    }
  }

  private void copyFailedTables() {
    List<Placement> failed =
        broker.shards.stream()
            .flatMap(shard -> shard.lanes.values().stream())
            .filter(lane -> lane.state() == TableState.FAILED && !lane.retry())
            // Parked records need no command, but an operator may give them up.
            .filter(lane -> lane.parked() == null || (isImpatient && world.chance(0.3)))
            .map(LaneProgress::placement)
            .distinct()
            .toList();
    for (Placement table : failed) {
      new ResnapshotCommand(database, broker, host).run(table, wallMillis());
    }
  }

  static boolean lacksItsKey(LaneProgress lane) {
    String error = String.valueOf(lane.error());
    return error.contains("give it a primary key") || error.contains("and a primary key; give it");
  }

  private void giveKeysBack() {
    broker.shards.stream()
        .flatMap(shard -> shard.lanes.values().stream())
        .filter(Operator::lacksItsKey)
        .map(lane -> lane.placement().table())
        .toList()
        .forEach(simulation.application::addKey);
  }

  private long wallMillis() {
    return world.wallMillis() + clockErrorMillis;
  }
}
