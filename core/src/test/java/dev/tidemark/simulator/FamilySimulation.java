package dev.tidemark.simulator;

import dev.tidemark.bytes.Slice;
import dev.tidemark.cluster.coordinator.tables.Widening;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * One seed's run with {@link PartitionTrees}, whose DDL goes on while nodes fail. In the calm that
 * follows, a sink that goes by key must have each partitioned table's rows, and no others.
 */
final class FamilySimulation {
  private static final long HEALING_MILLIS = 240_000;

  private static final Pattern LEFT_UNDER_ANOTHER_NAME =
      Pattern.compile("has left rows in \\S+ as public\\.(\\w+)");

  private final World world;
  private Setup setup;
  private final Database database;
  private final FamilyOracle oracle;
  private final Broker broker;
  private final Network network;
  private final PartitionTrees trees;
  private final Path spills;
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private final LostHistories losses;
  private final boolean losesLog;
  private int started;

  private FamilySimulation(long seed, Path spills) {
    this.spills = spills;
    world = new World(seed);
    setup = Setup.drawFamilies(world);
    setup = seed % 3 == 2 ? setup.edited(setup.toml()) : setup;
    setup = setup.withEvents(seed % 13 < 5).copying(seed % 13 != 4);
    database = new Database(world);
    // It judges nothing here, and only takes note of faults and commands.
    Oracle faults = new Oracle(world, database, setup.canTruncate());
    oracle = new FamilyOracle(world, database, setup, faults);
    broker = new Broker(world, faults, oracle, setup.config().shards());
    oracle.captures = broker.captures::get;
    broker.keyOracle.allowsTruncateEvents = setup.allowsTruncateEvents();
    network = new Network(broker);
    trees =
        new PartitionTrees(
            world,
            database,
            oracle.edges,
            setup.hasTopicByPattern(),
            name ->
                Optional.ofNullable(broker.tables.of(name)).map(TableRecord::leaving).isPresent());
    losesLog = world.chance(0.2);
    losses = new LostHistories(setup, database, broker);
  }

  static Map<String, Long> run(long seed, Path spills) {
    FamilySimulation simulation = new FamilySimulation(seed, spills);
    try {
      simulation.run();
    } catch (AssertionError e) {
      throw new AssertionError(
          "seed " + seed + " with partitions " + e.getMessage(),
          e.getCause() == null ? e : e.getCause());
    } finally {
      simulation.world.end();
    }
    return simulation.world.counters;
  }

  private void run() {
    while (nodes.size() < setup.nodes()) {
      startNode();
    }
    world.stormy = false;
    settle();
    long livePos = database.pos;
    world.stormy = true;
    repeat(world.pick(List.of(20, 100)), trees::transact);
    repeat(world.pick(List.of(150, 600, 2000)), this::alter);
    repeat(world.pick(List.of(400, 1500, 20_000)), this::fail);
    repeat(world.pick(List.of(300, 20_000)), this::holdUp);
    repeat(2000, this::lose);
    if (setup.grows()) {
      world.after(
          world.random.nextInt(2000),
          () ->
              Growing.edit(
                  setup,
                  broker,
                  edited -> {
                    setup = edited;
                    Growing.restartInTurn(world, nodes, this::replace);
                  }));
    }

    world.runUntil(() -> false, 4000 + world.random.nextInt(8000));
    world.stormy = false;
    trees.restoreKeys();
    resume();
    settle();
    if (setup.copies()) {
      oracle.settled(setup.toml().contains(Growing.WIDER) ? Growing.WIDER : "simulated.");
    }
    if (setup.copies()
        && setup.toml().contains(Growing.WIDER)
        && !losses.hasLost
        && database.expiredMicros < 0) {
      oracle.checkGivenUp(trees.altered);
    }
    // A pending table's truncate is a gap, as is a mark that meets DDL. A move by itself is none.
    oracle.checkEvents(
        livePos,
        name -> losses.hasLost || database.expiredMicros >= 0 || trees.disturbed.contains(name));
  }

  private void lose() {
    losses.lose();
    oracle.hasLost = losses.hasLost;
  }

  private void alter() {
    trees.alter();
    oracle.mayBeLate = !trees.unannounced.isEmpty();
  }

  private void repeat(int meanGapMillis, Runnable action) {
    world.after(
        1 + world.random.nextInt(2 * meanGapMillis),
        () -> {
          if (world.stormy) {
            action.run();
            repeat(meanGapMillis, action);
          }
        });
  }

  private void replace(Host host) {
    host.dead = true;
    nodes.removeIf(node -> node.host.equals(host));
    startNode();
  }

  private void fail() {
    Host host = world.pick(nodes).host;
    long until = world.now() + world.random.nextInt(3000);
    switch (world.random.nextInt(6)) {
      case 0 -> replace(host);
      case 1 -> host.pausedUntil = until;
      case 2 -> host.cutFromSourceUntil = until;
      case 3 -> host.cutFromKafkaUntil = until;
      case 4 -> broker.downUntil = until;
      default -> {
        if (losesLog) {
          database.expireLog();
        }
      }
    }
  }

  /** Makes one table's deletes and repairs late, as those of a large one are. */
  private void holdUp() {
    List<Placement> live =
        broker.shards.stream()
            .flatMap(shard -> shard.lanes.values().stream())
            .filter(lane -> lane.state() == TableState.LIVE)
            .map(LaneProgress::placement)
            .toList();
    if (live.isEmpty()) {
      return;
    }
    Placement table = world.pick(live);
    mark(new Mark.Pause(table, true));
    if (world.chance(0.4)) {
      mark(new Mark.Resnapshot(table));
    }
    world.after(world.random.nextInt(6000), () -> mark(new Mark.Pause(table, false)));
  }

  /** It repeats, as a gap can swallow a mark. */
  private void resume() {
    mark(new Mark.PauseAll(false));
    for (LaneProgress lane : lanes().toList()) {
      Matcher refusal = LEFT_UNDER_ANOTHER_NAME.matcher(String.valueOf(lane.error()));
      if (lane.state() == TableState.FAILED && refusal.find()) {
        Oracle.require(setup.ignoresDrops(), "no rows were to be left: %s", lane);
        trees.renameBack(lane.placement().table(), new TableName("public", refusal.group(1)));
        break;
      }
    }
    world.after(5000, this::resume);
  }

  private Stream<LaneProgress> lanes() {
    return broker.shards.stream().flatMap(shard -> shard.lanes.values().stream());
  }

  private void mark(Mark mark) {
    long txid = database.begin();
    database.log(txid, List.of(log -> log.mark(Slice.of(mark.encode()))));
    database.running.remove(txid);
  }

  private void settle() {
    long pos = database.pos;
    if (!world.runUntil(() -> isLive(pos), HEALING_MILLIS)) {
      throw new AssertionError(
          "did not heal: "
              + broker.shards.stream()
                  .flatMap(shard -> shard.lanes.values().stream())
                  .filter(lane -> lane.state() != TableState.LIVE)
                  .map(lane ->
                      "%s %s %s".formatted(lane.placement().id(), lane.state(), lane.error()))
                  .distinct()
                  .toList());
    }
  }

  private boolean isLive(long pos) {
    if (losses.isHalted()
        || broker.shards.stream().anyMatch(one -> one.report == null || one.report.pos() <= pos)) {
      return false;
    }
    List<LaneProgress> active =
        broker.shards.stream()
            .flatMap(shard -> shard.lanes.values().stream())
            .filter(lane -> lane.state() != TableState.RETIRED)
            .toList();
    int wanted = 0;
    for (Relation table : database.relations) {
      TableRecord record = broker.tables.of(table.name);
      if (record == null
          || Widening.isAskedFor(setup.config(), record.placement())
          || !record.parents().equals(table.parents)
          || active.stream()
                  .filter(lane -> lane.placement().id().equals(record.placement().id()))
                  .filter(lane ->
                      lane.state() == (setup.copies() ? TableState.LIVE : TableState.STREAMING))
                  .filter(lane -> lane.relation() == table.id && lane.eventsTo() == null)
                  .count()
              != record.placement().lanes()) {
        return false;
      }
      wanted += record.placement().lanes();
    }
    return active.size() == wanted && Growing.isDone(setup, broker);
  }

  private void startNode() {
    nodes.add(new SimulatedNode("node" + ++started, setup, database, broker, network, spills));
  }
}
