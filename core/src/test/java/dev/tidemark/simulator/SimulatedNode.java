package dev.tidemark.simulator;

import dev.tidemark.cluster.Assignment;
import dev.tidemark.cluster.ClusterMessage;
import dev.tidemark.cluster.CoordinatorState;
import dev.tidemark.cluster.Effort;
import dev.tidemark.cluster.Mailbox;
import dev.tidemark.cluster.Membership;
import dev.tidemark.cluster.NodeIdentity;
import dev.tidemark.cluster.NodeReport;
import dev.tidemark.cluster.Quotas;
import dev.tidemark.cluster.coordinator.Brake;
import dev.tidemark.cluster.coordinator.Growth;
import dev.tidemark.cluster.coordinator.Heartbeats;
import dev.tidemark.cluster.coordinator.IdleDetector;
import dev.tidemark.cluster.coordinator.RollCaller;
import dev.tidemark.cluster.coordinator.SourceGuard;
import dev.tidemark.cluster.coordinator.Strain;
import dev.tidemark.cluster.coordinator.tables.FirstSight;
import dev.tidemark.cluster.coordinator.tables.NewTablePlacer;
import dev.tidemark.cluster.coordinator.tables.TableReconciler;
import dev.tidemark.cluster.coordinator.tables.TableTopics;
import dev.tidemark.follow.journal.Halt;
import dev.tidemark.follow.journal.HaltedException;
import dev.tidemark.follow.journal.JournalWriter;
import dev.tidemark.follow.journal.Shards;
import dev.tidemark.follow.relay.Relay;
import dev.tidemark.merge.delivery.HoleException;
import dev.tidemark.merge.shard.JournalLostException;
import dev.tidemark.merge.shard.ShardRunner;
import dev.tidemark.model.table.Placement;
import dev.tidemark.source.Session;
import dev.tidemark.source.Source;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.gate.GatesChangedException;
import java.nio.file.Path;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * A node made of the production roles, with fibers in place of threads. It lets an overtaken role
 * run on for a while, and does not guard the source's connections, so it is harsher than a real
 * one.
 */
final class SimulatedNode implements Mailbox, TableTopics {
  private record Run(LongConsumer step, Runnable close) {}

  final Host host;

  private final World world;

  private final Setup setup;
  private final Broker broker;
  private final Network network;
  private final Path spills;
  private final Source source;
  private final SimulatedPipeline pipeline;
  private final Membership membership;
  private final SimulatedReading reading;
  private final Set<Object> roles = new HashSet<>();

  SimulatedNode(
      String id, Setup setup, Database database, Broker broker, Network network, Path spills) {
    this.setup = setup;
    this.broker = broker;
    this.network = network;
    this.spills = spills;
    world = broker.world;
    host = new Host(id);
    pipeline = new SimulatedPipeline(broker, host);
    source = new SimulatedSource(database, host, setup.config().gates().in(pipeline));
    membership =
        new Membership(
            new NodeIdentity(id, id, 1, null),
            new Quotas(shards().merged(), OptionalInt.of(Source.RESERVED_CONNECTIONS + 3), 0),
            message -> network.speak(host, message),
            world.random,
            world.now());
    reading = new SimulatedReading(setup, source, this, pipeline, spills);
    world.spawn(host, this::control);
    if (setup.grows()) {
      employ("catalog", 1000, () -> true, () -> new Run(_ -> pipeline.binding(), () -> {}));
    }
  }

  private Shards shards() {
    return broker.shardCounts(host);
  }

  @Override
  public String self() {
    return host.name;
  }

  @Override
  public void send(String node, int shard, byte[] message) {
    network.post(host, node, shard, message);
  }

  @Override
  public Optional<Assignment> assignment() {
    return membership.clusterState().map(ClusterMessage.ClusterState::assignment);
  }

  @Override
  public CompletableFuture<Void> create(List<Placement> placements) {
    return broker.call(host, () -> CompletableFuture.completedFuture(null));
  }

  private void control() {
    long lead = Math.max(0, network.lead.end() - 20);
    long beats = network.beats.end();
    Deque<Network.Mail> inbox = network.inbox(self());
    while (true) {
      beats = membership.wantsBeats() ? beats : network.beats.end();
      if (broker.reachable(host)) {
        lead = hear(network.lead, lead);
        beats = hear(network.beats, beats);
        while (!inbox.isEmpty()) {
          reading.deliver(inbox.removeFirst());
        }
      }
      obey();
      membership.step(
          new NodeReport(
              NodeReport.Reach.REACHED,
              0,
              reading.readerCount(),
              8,
              0,
              false,
              Map.of(),
              Map.of(),
              0,
              NodeReport.Fitness.FIT,
              false,
              null,
              null,
              Effort.NONE),
          world.now());
      long heard = network.lead.end();
      network.spoken.await(
          () -> broker.reachable(host) && (network.lead.end() > heard || !inbox.isEmpty()),
          Math.clamp(membership.waitMillis(world.now()), 30, 50));
    }
  }

  private long hear(Partition<ClusterMessage> log, long from) {
    long end = log.end();
    for (long offset = from; offset < end; offset++) {
      membership.hear(log.get(offset).orElseThrow(), world.now());
    }
    return end;
  }

  private void obey() {
    membership.setShards(shards().merged());
    membership.coordinatorState().ifPresent(this::coordinate);
    assignment().ifPresent(reading::assign);
    employ("relay", 0, () -> holds(Assignment::relay), this::relay);
    for (int index = 0; index < broker.shards.size(); index++) {
      int shard = index;
      employ(shard, 0, () -> holds(now -> now.mergerOf(shard).orElse("")), () -> merger(shard));
    }
  }

  private boolean holds(Function<Assignment, String> role) {
    return assignment().map(role).filter(self()::equals).isPresent();
  }

  private void coordinate(CoordinatorState coordinatorState) {
    if (roles.contains(List.of(coordinatorState, "guard"))) {
      return;
    }
    world.count("term");
    coordinatorState.setPrepared(true);
    BooleanSupplier leads =
        () -> membership.coordinatorState().equals(Optional.of(coordinatorState));
    Strain strain = new Strain(0);
    Growth growth =
        new Growth(
            setup.config(), self(), new SimulatedRemains(broker, host), broker::prepareShards);
    employ(
        List.of(coordinatorState, "guard"),
        2 * SourceGuard.INTERVAL_MILLIS,
        leads,
        () -> {
          Session session = source.connect(self());
          Shards known = shards();
          Heartbeats beats =
              new Heartbeats(
                  session,
                  coordinatorState,
                  strain,
                  new IdleDetector(pipeline, shards().merged()),
                  new RollCaller(_ -> true, pipeline, shards().merged()),
                  () -> world.now() * 1_000_000);
          SourceGuard guard =
              new SourceGuard(
                  session, coordinatorState, strain, new Brake(Source.PRIMARY, strain), beats);
          return new Run(untilGrown(known, guard::step), guard::close);
        });
    employ(
        List.of(coordinatorState, "tables"),
        TableReconciler.INTERVAL_MILLIS,
        leads,
        () -> {
          Session session = source.connect(self());
          Shards known = shards();
          TableReconciler keeper =
              new TableReconciler(
                  session, setup.config(), known.placed(), pipeline, pipeline, this);
          FirstSight firstSight = new FirstSight(session, setup.config(), pipeline);
          return new Run(
              untilGrown(
                  known,
                  nowMillis -> {
                    if (setup.grows()) {
                      growth.step(session, nowMillis);
                    }
                    firstSight.step(nowMillis);
                    keeper.step(nowMillis);
                  }),
              keeper::close);
        });
  }

  /** A role that was started for fewer shards runs on for a while. */
  private LongConsumer untilGrown(Shards known, LongConsumer step) {
    return nowMillis -> {
      if (known.placed() != shards().placed() && world.chance(0.3)) {
        throw new SourceException("the pipeline has grown");
      }
      step.accept(nowMillis);
    };
  }

  private Run relay() {
    Shards known = shards();
    JournalWriter journal = new SimulatedJournalWriter(broker, host);
    world.hasTinyBatches = setup.splitBytes() <= Setup.TINY_BATCH_BYTES;
    Relay relay =
        new Relay(
            source,
            self(),
            journal,
            pipeline,
            pipeline,
            new NewTablePlacer(setup.config(), pipeline, known.placed()),
            spills,
            setup.splitBytes());
    return new Run(
        nowMillis -> {
          // A node looks at the binding only now and then.
          if (world.chance(0.05)
              && (broker.catalogLost
                  || !known.equals(shards())
                  || broker.binding.epoch() != relay.epoch()
                  || broker.binding.halt().filter(Halt::isOfAll).isPresent())) {
            throw new SourceException("the relay's epoch has ended");
          }
          relay.step(nowMillis);
        },
        relay::close);
  }

  private Run merger(int shard) {
    ShardRunner runner =
        ShardRunner.open(
            shard,
            pipeline,
            () -> new SimulatedShardLog(broker, host, shard),
            reading.planning(shard),
            setup.mergerBudgetBytes(),
            spills);
    return new Run(
        runner::step,
        () -> {
          if (runner.spilledBytes() > 0) {
            world.count("window spilled");
          }
          runner.close();
        });
  }

  private void employ(Object role, long restMillis, BooleanSupplier wanted, Supplier<Run> start) {
    if (!roles.contains(role) && wanted.getAsBoolean()) {
      roles.add(role);
      world.spawn(
          host,
          () -> {
            while (wanted.getAsBoolean()) {
              attempt(restMillis, wanted, start);
            }
            roles.remove(role);
          });
    }
  }

  private void attempt(long restMillis, BooleanSupplier wanted, Supplier<Run> start) {
    try {
      Run run = start.get();
      try {
        while (wanted.getAsBoolean() || (world.stormy && world.chance(0.7))) {
          run.step().accept(world.now());
          world.sleep(restMillis);
        }
      } finally {
        run.close().run();
      }
    } catch (SourceException
        | GatesChangedException
        | Broker.Unreachable
        | HoleException
        | JournalLostException
        | HaltedException e) {
      world.sleep(50);
    }
  }
}
