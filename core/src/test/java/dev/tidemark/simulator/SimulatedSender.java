package dev.tidemark.simulator;

import dev.tidemark.merge.delivery.Delivery;
import dev.tidemark.merge.delivery.Delivery.Written;
import dev.tidemark.merge.delivery.Destination;
import dev.tidemark.merge.delivery.Lease;
import dev.tidemark.merge.delivery.Offsets;
import dev.tidemark.merge.shard.Places;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.TableName;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;

/**
 * One owner's writes. As in a node, one fiber takes turns of the real {@link Delivery}, another
 * stores the batches of partitions with a backlog, and a third makes the commits.
 */
final class SimulatedSender {
  /** What {@code trim} deletes is safe to lose once the commit is made. */
  @SuppressWarnings("ArrayRecordComponent")
  record Commit(byte[] place, byte[] state, ShardProgress progress, boolean part, Runnable trim) {}

  private final Broker broker;
  private final World world;
  private final Host host;
  private final int shard;
  private final Broker.Topics topics;
  private final SimulatedProducer producer;
  private final Delivery delivery;
  private final World.Bell changed;
  private final Deque<Runnable> turns = new ArrayDeque<>();
  private final Deque<Runnable> commits = new ArrayDeque<>();
  private final Deque<Runnable> backlog = new ArrayDeque<>();
  private final List<Destination> backlogged = new ArrayList<>();
  private Map<Destination, List<Oracle.Sent>> transaction = new TreeMap<>();
  private final List<TableName> uncommittedSchemas = new ArrayList<>();
  private int schemasInTransaction;
  private Turn open = new Turn();
  private boolean stopped;

  SimulatedSender(Broker broker, Host host, int shard, SimulatedProducer producer) {
    this.broker = broker;
    this.host = host;
    this.shard = shard;
    this.producer = producer;
    world = broker.world;
    topics = broker.shards.get(shard);
    changed = world.new Bell();
    delivery = new Delivery(world::now, Broker.LEASE_MILLIS);
    world.spawn(host, () -> work(turns));
    world.spawn(host, () -> work(commits));
    world.spawn(host, () -> work(backlog));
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

  void schema(TableName table) {
    open.schemas.add(table);
  }

  void withhold() {
    open.withheld = true;
  }

  void flush() {
    Turn turn = open;
    open = new Turn();
    turns.add(() -> {
      uncommittedSchemas.addAll(turn.schemas);
      schemasInTransaction += turn.schemas.size();
      delivery.deliver(turn);
    });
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

  private void work(Deque<Runnable> queue) {
    try {
      while (true) {
        await(() -> !queue.isEmpty());
        queue.element().run();
        queue.remove();
        changed.fire();
      }
    } catch (Broker.Unreachable | Lease.LostException e) {
      close();
    }
  }

  private final class Turn implements Delivery.Turn {
    private final Map<Destination, List<Oracle.Sent>> records = new TreeMap<>();
    private final List<TableName> schemas = new ArrayList<>();
    private final Map<Destination, Written> ends = new TreeMap<>();
    private int unanswered;
    private boolean withheld;
    private Commit commit;

    @Override
    public boolean isWithheld() {
      return withheld;
    }

    @Override
    public boolean commits() {
      return commit != null;
    }

    @Override
    public Set<Destination> destinations() {
      Set<Destination> all = new TreeSet<>(records.keySet());
      schemas.forEach(table -> all.add(broker.destination(table, false, shard)));
      return all;
    }

    @Override
    public Map<Destination, Offsets.Next> ends(Set<Destination> destinations) {
      return producer.ends(destinations);
    }

    @Override
    public void writePlain() {
      records.forEach((destination, all) -> {
        all.forEach(broker.oracle::sent);
        if (all.stream().anyMatch(sent -> uncommittedSchemas.contains(sent.id().table()))) {
          throw new AssertionError("a record may be seen before its schema");
        }
        if (!backlogged.contains(destination) && world.chance(0.7)) {
          storePlain(destination, all);
          return;
        }
        backlogged.add(destination);
        unanswered++;
        backlog.add(() -> {
          storePlain(destination, all);
          backlogged.remove(destination);
          if (--unanswered == 0) {
            turns.add(delivery::resume);
          }
        });
        changed.fire();
      });
    }

    @Override
    public boolean isAnswered() {
      return unanswered == 0;
    }

    @Override
    public Map<Destination, Written> awaitPlain() {
      await(this::isAnswered);
      return ends;
    }

    private void storePlain(Destination destination, List<Oracle.Sent> all) {
      for (int from = 0, to; from < all.size(); from = to) {
        to = world.chance(0.7) ? all.size() : from + 1 + world.random.nextInt(all.size() - from);
        Offsets.Next end = producer.write(destination, all.subList(from, to), delivery.lease());
        ends.merge(
            destination,
            new Written(end.topicId(), end.offset() - (to - from), end.offset()),
            Written::and);
      }
    }

    @Override
    public void writeInTransaction() {
      records.forEach(
          (to, more) -> transaction.computeIfAbsent(to, _ -> new ArrayList<>()).addAll(more));
    }

    @Override
    public Map<Destination, Written> awaitTransaction() {
      awaitCommits();
      // The records are appended with their marker, and nothing of this shard's can come between.
      Map<Destination, Written> written = new TreeMap<>();
      producer
          .ends(transaction.keySet())
          .forEach((to, at) ->
              written.put(
                  to,
                  new Written(
                      at.topicId(), at.offset(), at.offset() + transaction.get(to).size())));
      return written;
    }

    @Override
    public void commit(Offsets offsets, Runnable then) {
      Map<Destination, List<Oracle.Sent>> included = transaction;
      transaction = new TreeMap<>();
      int described = schemasInTransaction;
      schemasInTransaction = 0;
      commits.add(() -> {
        // Commits that wait are made together, as a node's are.
        world.sleep(world.stormy && commits.size() < 3 ? broker.commitMillis : 0);
        broker.call(host, () -> store(included, offsets));
        uncommittedSchemas.subList(0, described).clear();
        then.run();
        commit.trim().run();
      });
      changed.fire();
    }

    @Override
    public void awaitCommits() {
      await(commits::isEmpty);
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
        if (commit.part()) {
          broker.oracle.kept.storedWithoutReport(more);
        }
        producer.commit(to, more);
        OutputPartition partition = broker.partition(to);
        if (offsets.next().get(to).topicId() != partition.topicId) {
          // They were written before the topic was made again, and have gone with the old one.
          partition.log.trim(partition.log.end());
        }
      });
      topics.committedAt = world.now();
      topics.place = commit.place();
      topics.offsets = offsets.encode();
      topics.state = commit.state() == null ? topics.state : commit.state();
      ShardProgress progress = commit.progress();
      if (progress != null) {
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
