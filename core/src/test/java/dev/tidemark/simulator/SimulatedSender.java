package dev.tidemark.simulator;

import dev.tidemark.bytes.Slice;
import dev.tidemark.merge.delivery.Delivery;
import dev.tidemark.merge.delivery.Destination;
import dev.tidemark.merge.delivery.HoleException;
import dev.tidemark.merge.delivery.Offsets;
import dev.tidemark.merge.delivery.Outlet;
import dev.tidemark.merge.delivery.Track;
import dev.tidemark.merge.delivery.Written;
import dev.tidemark.merge.shard.Places;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * One owner's writes. As in a node, a fiber of their own takes turns of the real {@link Delivery}.
 */
final class SimulatedSender {
  /** What {@code trim} deletes is safe to lose once the commit is made. */
  @SuppressWarnings("ArrayRecordComponent")
  record Commit(byte[] place, byte[] state, ShardProgress progress, boolean part, Runnable trim) {}

  private final Broker broker;
  private final World world;
  private final Host host;
  private final Broker.Topics topics;
  private final SimulatedOutlet outlet;
  private final SimulatedCommitter committer;
  private final Delivery<Oracle.Sent> delivery;
  private final World.Bell changed;
  private final Deque<Runnable> turns = new ArrayDeque<>();
  private final List<ShardProgress> lastReports = new ArrayList<>();
  private Turn open = new Turn();
  private boolean stopped;

  SimulatedSender(Broker broker, Host host, int shard, SimulatedProducer producer) {
    this.broker = broker;
    this.host = host;
    outlet = new SimulatedOutlet(broker, host, shard, producer);
    committer = new SimulatedCommitter(broker, host, shard, producer, outlet);
    delivery = new Delivery<>(outlet);
    world = broker.world;
    topics = broker.shards.get(shard);
    changed = world.new Bell();
    world.spawn(host, this::work);
  }

  Delivery<Oracle.Sent> delivery() {
    return delivery;
  }

  void finishCommit() {
    committer.finish();
  }

  /** As a full batch does, a record may leave before the next flush. */
  void write(Oracle.Sent record) {
    open.records.add(outlet.item(record, 0));
    // Each turn can cost a wait, and events topics double the records at the same rate of writes.
    if (world.chance(record.event() == null ? 0.05 : 0.01)) {
      flush();
    }
  }

  /** It is part of the next commit, so it stands even if the answer to that is lost. */
  void writeLastReport(ShardProgress last) {
    lastReports.add(last);
  }

  private void flush() {
    Turn turn = open;
    turns.add(() -> delivery.deliver(turn));
    open = new Turn();
    changed.fire();
  }

  void discard(Track track) {
    flush();
    turns.add(() -> delivery.discard(track));
  }

  void commit(Commit commit) {
    open.commit = commit;
    open.endings = List.copyOf(lastReports);
    lastReports.clear();
    flush();
  }

  /** Waits while much is unsent, and throws if a write or a commit has failed. */
  void check() {
    await(() -> turns.size() < 8);
  }

  void close() {
    stopped = true;
    changed.fire();
  }

  private void await(BooleanSupplier condition) {
    while (!stopped && !condition.getAsBoolean()) {
      changed.await(() -> stopped || condition.getAsBoolean(), 60_000);
    }
    if (stopped) {
      throw new Broker.Unreachable("the sender has stopped");
    }
  }

  private void work() {
    try {
      while (true) {
        await(() -> !turns.isEmpty());
        turns.element().run();
        turns.remove();
        changed.fire();
      }
    } catch (Broker.Unreachable | HoleException e) {
      close();
    }
  }

  private final class Turn implements Delivery.Turn<Oracle.Sent> {
    private final List<Outlet.Item<Oracle.Sent>> records = new ArrayList<>();
    private Commit commit;
    private List<ShardProgress> endings = List.of();

    @Override
    public boolean commits() {
      return commit != null;
    }

    /** Any partition may refuse something, so all are left to the outlet. */
    @Override
    public Map<Destination, Written> write(Set<Destination> leftOut) {
      if (commits()) {
        broker.travel(host);
      }
      return Map.of();
    }

    /** A long turn comes in two portions, so that a refusal can lie in either. */
    @Override
    public void takeRest(Consumer<List<Outlet.Item<Oracle.Sent>>> portions) {
      int cut = Math.min(records.size(), 32);
      portions.accept(records.subList(0, cut));
      portions.accept(records.subList(cut, records.size()));
    }

    @Override
    public void commit(Offsets offsets) {
      // Commits that wait are made together, as a node's are.
      world.sleep(world.stormy && turns.size() < 3 ? broker.commitMillis : 0);
      broker.call(host, () -> store(offsets));
      commit.trim().run();
    }

    private Void store(Offsets offsets) {

      ShardProgress progress =
          commit.progress() == null ? null : delivery.correct(commit.progress());
      committer.end(
          offsets,
          Slice.of(commit.place()),
          commit.state() == null ? null : Slice.of(commit.state()),
          progress == null ? null : new Tears.Report(() -> show(progress), () -> judge(progress)),
          false);
      broker.judge.endings().addAll(endings);
      return null;
    }

    private void show(ShardProgress progress) {
      topics.pausedTables =
          Objects.requireNonNullElse(progress.pausedTables(), topics.pausedTables);
      if (host.isOperator()) {
        topics.report = progress;
        topics.lanes.clear();
        progress.lanes().forEach(lane -> topics.lanes.put(lane.slot(), lane));
      } else {
        topics.report = progress;
        if (progress.full()) {
          // As in LatestProgress, but that the final check wants a dropped table's last report.
          topics
              .lanes
              .values()
              .removeIf(
                  lane -> lane.state() != TableState.RETIRED || broker.hasLeft(lane.placement()));
        }
        progress.lanes().forEach(lane -> topics.lanes.put(lane.slot(), lane));
        topics.reportedShards = broker.shardCounts(host).merged();
      }
    }

    private void judge(ShardProgress progress) {
      if (host.isOperator()) {
        broker.oracle.excuses.blanked(progress.shard());
        broker.judge.blanked(progress);
      } else {
        broker.judge.reported(progress, Places.boot(commit.place()));
        if (commit.state() != null) {
          boolean allLive =
              topics.lanes.values().stream().allMatch(lane -> lane.state() == TableState.LIVE);
          broker.oracle.excuses.saved(progress, allLive);
        }
      }
    }
  }
}
