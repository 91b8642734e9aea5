package dev.tidemark.simulator;

import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.LongStream;

/**
 * One seed's run of the whole cluster: a storm of faults under writes, then calm, in which every
 * table must go live. The oracle checks each record and each report on the way.
 */
public final class Simulation {
  /** So many seeds have one that also runs a {@link FamilySimulation}. */
  private static final int FAMILY_EVERY = 5;

  private static final long HEALING_MILLIS = 120_000;

  final World world;
  Setup setup;
  final Database database;
  final Broker broker;
  final Application application;
  final Secrets secrets;
  final Path spills;
  final List<SimulatedNode> nodes = new ArrayList<>();

  private final Network network;
  private final boolean dropsKeys;
  private final boolean hangsReads;
  private final boolean replacesTables;
  private int started;

  private Simulation(long seed, Path spills) {
    this.spills = spills;
    world = new World(seed);
    setup = Setup.draw(world, seed % 3 == 1);
    setup = seed % 7 == 5 ? setup.edited(setup.toml()) : setup;
    setup = setup.withEvents(seed % 13 < 3 || seed % 13 == 4).copying(seed % 13 != 4);
    replacesTables = seed % 4 == 3;
    dropsKeys = seed % 3 == 0;
    hangsReads = seed % 11 < 3;
    database = new Database(world);
    database.pages.areTold = world.chance(0.4);
    database.pages.lookUpsFail = seed % 13 == 5;
    database.hasSecrets = setup.config().excludesColumns();
    database.migrates = seed % 2 == 0;
    database.emitsInParts = !setup.canTruncate() && seed % 5 < 2;
    broker =
        new Broker(
            world, new Oracle(world, database, setup.canTruncate()), setup.config().shards());
    broker.keyOracle.allowsTruncateEvents = setup.allowsTruncateEvents();
    broker.oracle.ignoresDrops = setup.ignoresDrops();
    broker.oracle.hasEventsTopics = setup.hasEvents();
    broker.oracle.copies = setup.copies();

    network = new Network(broker);
    application = new Application(world, database, setup.rows(), setup.keyedRate());
    secrets = new Secrets(this);
  }

  /** Returns how often each thing of note happened. Throws if a promise was broken. */
  public static Map<String, Long> run(long seed, Path spills) {
    Simulation simulation = new Simulation(seed, spills);
    try {
      simulation.run();
    } catch (AssertionError e) {
      throw new AssertionError("seed " + seed + " " + e.getMessage(), e.getCause());
    } finally {
      simulation.world.end();
    }
    if (seed % FAMILY_EVERY == 1) {
      FamilySimulation.run(seed, spills)
          .forEach((what, count) -> simulation.world.counters.merge(what, count, Long::sum));
    }
    return simulation.world.counters;
  }

  /** Runs the seeds from the first argument up to the second, on all cores. */
  public static void main(String[] arguments) throws IOException {
    Path spills = Files.createTempDirectory("simulator");
    Map<String, Long> counters = new ConcurrentSkipListMap<>();
    LongStream.range(Long.parseLong(arguments[0]), Long.parseLong(arguments[1]))
        .parallel()
        .forEach(seed -> {
          try {
            run(seed, spills).forEach((what, count) -> counters.merge(what, count, Long::sum));
            counters.merge("seeds passed", 1L, Long::sum);
          } catch (AssertionError e) {
            System.out.println("FAILED " + e.getMessage());
            counters.merge("seeds failed", 1L, Long::sum);
          }
        });
    Files.delete(spills);
    System.out.println(counters);
    System.exit(counters.containsKey("seeds failed") ? 1 : 0);
  }

  /** Kills a node, and starts another a little later. */
  void replace(Host host) {
    host.dead = true;
    if (world.chance(0.7)) {
      List.copyOf(database.connections).stream()
          .filter(c -> c.host.equals(host))
          .forEach(Connection::kill);
    }
    nodes.removeIf(node -> node.host.equals(host));
    startNode();
    nodes.getLast().host.pausedUntil = world.now() + world.random.nextInt(1000);
  }

  private void run() {
    for (TableName name : setup.names()) {
      if (world.chance(0.85)) {
        application.create(name);
      } else {
        world.after(2000 + world.random.nextInt(1000), () -> application.create(name));
      }
      if (replacesTables) {
        world.after(1000 + world.random.nextInt(5000), () -> application.replace(name));
      }
      if (dropsKeys && setup.config().table(name).partitions() > 1) {
        // By then a relay often gives each shard only its own rows.
        world.after(2500, () -> application.dropKeySoon(name));
      }
    }
    application.write(world.pick(List.of(10, 40, 200)), world.pick(List.of(0.0, 0.03, 0.2)));
    while (nodes.size() < setup.nodes()) {
      startNode();
    }
    if (setup.grows()) {
      world.after(
          world.random.nextInt(3000),
          () ->
              Growing.edit(
                  setup,
                  broker,
                  edited -> {
                    setup = edited;
                    Growing.restartInTurn(world, nodes, this::replace);
                  }));
    }
    if (world.seed % 13 == 2 || world.seed % 13 == 3) {
      world.after(world.random.nextInt(3000), this::toggleEvents);
    }
    if (world.seed % 26 == 4) {
      world.after(world.random.nextInt(5000), this::beginCopying);
    }
    Faults faults = new Faults(this);
    faults.schedule();
    if (hangsReads) {
      new HungReads(world, database).schedule();
    }
    if (database.migrates) {
      new Migrations(this).schedule(world.pick(List.of(100, 400, 1500)));
    }
    if (database.hasSecrets) {
      secrets.attend();
    }
    for (int operator = world.pick(List.of(1, 1, 2)); operator > 0; operator--) {
      new Operator(this, operator).start();
    }
    world.runUntil(() -> false, 3000 + world.random.nextInt(7000));
    world.stormy = false;
    faults.heal();
    awaitLive();
    if (setup.hasLargeTables()) {
      // Few of these are live before the storm ends, so it seldom brings a repair by a scan.
      faults.loseLog();
      awaitLive();
    }
    if (world.chance(setup.hasLargeTables() ? 0.8 : 0.1)) {
      loseQuietLog(faults);
    }
    try {
      broker.oracle.healed();
    } catch (AssertionError verdict) {
      // As in a fiber, the cause shows that an oracle has spoken.
      throw new AssertionError(verdict.getMessage(), verdict);
    }
  }

  /** Most tables then still match their digests, or do until a write lands in their repair. */
  private void loseQuietLog(Faults faults) {
    application.rests = true;
    world.runUntil(() -> false, 1000);
    double writeRate = world.pick(List.of(0.0, 0.3, 0.7));
    // A write that undoes one of the gap gives the table its digest again.
    List<Runnable> deletes =
        world.chance(0.4)
            ? database.relations.stream().map(application::insertForAWhile).toList()
            : List.of();
    database.onCompared =
        scan -> {
          deletes.forEach(delete -> world.after(0, delete));
          // The first piece is read last. A write after that is in no digest.
          boolean isLate = scan.pieces().stream().anyMatch(piece -> piece.number() == 0);
          if (world.chance(isLate ? writeRate : writeRate / 50)) {
            database.relations.forEach(_ -> application.writeOnce(0));
          }
        };
    for (int count = world.pick(List.of(0, 0, 2)); count > 0; count--) {
      world.after(world.random.nextInt(1000), () -> application.writeOnce(0));
    }
    faults.loseLog();
    awaitLive();
  }

  private void beginCopying() {
    world.count("copy asked for later");
    broker.oracle.copies = true;
    setup = setup.copying(true);
    Growing.restartInTurn(world, nodes, this::replace);
  }

  private void toggleEvents() {
    world.count(setup.hasEvents() ? "events turned off" : "events turned on");
    broker.oracle.togglesEvents = true;
    setup = setup.withEvents(!setup.hasEvents());
    Growing.restartInTurn(world, nodes, this::replace);
  }

  private void awaitLive() {
    long calmMicros = database.micros();
    if (!world.runUntil(() -> isLive(calmMicros), HEALING_MILLIS)) {
      throw new AssertionError(
          "did not heal; the source is at %d: %s"
              .formatted(
                  database.pos,
                  broker.shards.stream().map(shard -> shard.report + " " + shard.lanes).toList()));
    }
  }

  private boolean isLive(long calmMicros) {
    SimulatedPipeline pipeline = new SimulatedPipeline(broker, new Host("observer"));
    if (broker.catalogLost
        || broker.binding == null
        || broker.binding.halt().isPresent()
        || !Growing.isDone(setup, broker)) {
      return false;
    }
    for (Broker.Topics shard : broker.shards) {
      if (shard.report == null || shard.report.commitMicros() <= calmMicros) {
        return false;
      }
    }
    for (TableName name : setup.names()) {
      Optional<Placement> placement =
          broker.placements().stream().filter(p -> p.table().equals(name)).findFirst();
      List<LaneProgress> lanes = placement.map(pipeline::lanes).orElse(List.of());
      boolean settled =
          database.find(name).isPresent()
              ? placement.isPresent()
                  && lanes.size() == placement.get().lanes()
                  && lanes.stream()
                      .allMatch(lane ->
                          lane.state() == (setup.copies() ? TableState.LIVE : TableState.STREAMING)
                              && lane.eventsTo() == null)
                  && lanes.stream().allMatch(lane -> (lane.events() != null) == setup.hasEvents())
              : lanes.stream()
                  .allMatch(lane ->
                      lane.state() == TableState.RETIRED
                          && (lane.digest().rows() == 0 || setup.ignoresDrops()));
      if (!settled) {
        return false;
      }
    }
    return true;
  }

  private void startNode() {
    nodes.add(new SimulatedNode("node" + ++started, setup, database, broker, network, spills));
  }
}
