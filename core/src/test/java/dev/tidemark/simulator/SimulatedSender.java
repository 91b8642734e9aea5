package dev.tidemark.simulator;

import dev.tidemark.merge.delivery.Delivery;
import dev.tidemark.merge.delivery.Delivery.Written;
import dev.tidemark.merge.delivery.Destination;
import dev.tidemark.merge.delivery.Offsets;
import dev.tidemark.merge.shard.Places;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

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
  private final SimulatedProducer producer;
  private final Delivery delivery = new Delivery();
  private final World.Bell changed;
  private final Deque<Turn> turns = new ArrayDeque<>();
  private final Map<Destination, List<Oracle.Sent>> transaction = new TreeMap<>();
  private Turn open = new Turn();
  private boolean stopped;

  SimulatedSender(Broker broker, Host host, int shard, SimulatedProducer producer) {
    this.broker = broker;
    this.host = host;
    this.producer = producer;
    world = broker.world;
    topics = broker.shards.get(shard);
    changed = world.new Bell();
    world.spawn(host, this::work);
  }

  Delivery delivery() {
    return delivery;
  }

  /** As a full batch does, a record may leave before the next flush. */
  void write(Destination destination, Oracle.Sent record) {
    open.records.computeIfAbsent(destination, _ -> new ArrayList<>()).add(record);
    if (world.chance(0.05)) {
      flush();
    }
  }

  private void flush() {
    turns.add(open);
    open = new Turn();
    changed.fire();
  }

  void commit(Commit commit) {
    open.commit = commit;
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
        delivery.deliver(turns.element());
        turns.remove();
        changed.fire();
      }
    } catch (Broker.Unreachable | Delivery.HoleException e) {
      close();
    }
  }

  private final class Turn implements Delivery.Turn {
    private final Map<Destination, List<Oracle.Sent>> records = new TreeMap<>();
    private Commit commit;

    @Override
    public boolean commits() {
      return commit != null;
    }

    /** The records are appended with their marker, and nothing of this shard's can come between. */
    @Override
    public Map<Destination, Written> write() {
      records.forEach(
          (to, more) -> transaction.computeIfAbsent(to, _ -> new ArrayList<>()).addAll(more));
      Map<Destination, Written> written = new TreeMap<>();
      if (commits()) {
        producer
            .ends(transaction.keySet())
            .forEach((to, at) ->
                written.put(
                    to,
                    new Written(
                        at.topicId(), at.offset(), at.offset() + transaction.get(to).size())));
      }
      return written;
    }

    @Override
    public void commit(Offsets offsets) {
      // Commits that wait are made together, as a node's are.
      world.sleep(world.stormy && turns.size() < 3 ? broker.commitMillis : 0);
      broker.call(host, () -> store(transaction, offsets));
      transaction.clear();
      commit.trim().run();
    }

    private Void store(Map<Destination, List<Oracle.Sent>> included, Offsets offsets) {
      producer.checkOwner();
      for (Destination to : included.keySet()) {
        Offsets.Next end = offsets.next().get(to);
        OutputPartition partition = broker.partition(to);
        if (end.topicId() == partition.topicId
            && partition.log.end() + included.get(to).size() + 1 < end.offset()) {
          throw new Broker.Unreachable("the partition has gone back under the transaction");
        }
      }
      included.forEach((to, more) -> {
        OutputPartition partition = broker.partition(to);
        partition.commit(more);
        if (offsets.next().get(to).topicId() != partition.topicId) {
          // They were written before the topic was made again, and have gone with the old one.
          partition.log.trim(partition.log.end());
        }
      });
      topics.place = commit.place();
      topics.offsets = offsets.encode();
      topics.state = commit.state() == null ? topics.state : commit.state();
      ShardProgress progress = commit.progress();
      if (host.name.startsWith(Operator.NAME)) {
        topics.report = progress;
        topics.lanes.clear();
        broker.oracle.blanked(progress);
      } else if (progress != null) {
        topics.report = progress;
        progress.lanes().forEach(lane -> topics.lanes.put(lane.placement().table(), lane));
        broker.oracle.reported(progress, Places.boot(commit.place()));
        if (commit.state() != null) {
          boolean allLive =
              topics.lanes.values().stream().allMatch(lane -> lane.state() == TableState.LIVE);
          broker.oracle.excuses.saved(progress, allLive);
        }
      }
      return null;
    }
  }
}
