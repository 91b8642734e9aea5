package dev.tidemark.simulator;

import dev.tidemark.bytes.Slice;
import dev.tidemark.failure.Retryable;
import dev.tidemark.follow.catalog.TableRecords;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.follow.journal.History;
import dev.tidemark.follow.journal.Shards;
import dev.tidemark.merge.delivery.Destination;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.output.OutputRow;
import dev.tidemark.source.gate.GateHistories;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** The simulated Kafka's state, and the way to it. */
final class Broker {
  /** A call to Kafka failed. */
  static final class Unreachable extends RuntimeException implements Retryable {
    private static final long serialVersionUID = 1;

    Unreachable(String why) {
      super(why, null, false, false);
    }
  }

  /** One shard's partitions. */
  static final class Topics {
    final Partition<byte[]> journal = new Partition<>();
    final SimulatedStaging staging = new SimulatedStaging();
    final Partition<byte[]> runs = new Partition<>();
    final Partition<byte[]> windows = new Partition<>();
    final Map<Placement.Slot, LaneProgress> lanes = new TreeMap<>();

    final Map<Destination, OutputPartition> output = new TreeMap<>();
    final Retellings<Slice> schemas = new Retellings<>();
    final Tears tears = new Tears();
    ShardProgress report;
    List<TableName> pausedTables = List.of();
    int reportedShards;
    byte[] state;
    byte[] wholeState;
    byte[] place;
    byte[] offsets;
    int owner;

    /** For a backup from before the shard was added. */
    private Runnable unused = Backups.of(this);

    void empty() {
      unused.run();
      unused = Backups.of(this);
    }
  }

  static final String PARKED = "parked";

  final World world;
  final int firstShards;
  final Refusals refusals;
  final Oracle oracle;
  final Judge judge;
  final KeyOracle keyOracle;
  final EmptiedSinks emptiedSinks;
  final World.Bell journaled;
  final List<Topics> shards = new ArrayList<>();
  final TableRecords tables = new TableRecords();
  GateHistories gates = new GateHistories();
  long gateWrites;
  Catalog.Binding binding;
  boolean catalogLost;

  /** Whether Kafka has been restored since a new epoch was last told so. */
  boolean isRestored;

  long stagings;
  long describedSeq;
  long downUntil;

  /** Whether a shard's tables share one partition. */
  final boolean sharedTopic;

  /** Slow commits leave many records to be aborted. */
  final int commitMillis;

  /** How many of each lane's first records have expired. */
  final Map<Oracle.LaneId, Integer> expiredRecords = new HashMap<>();

  /** All output in the order of its commits, and what each record was encoded by. */
  final List<Oracle.Sent> committed = new ArrayList<>();

  final IdentityHashMap<Oracle.Sent, Capture> captures = new IdentityHashMap<>();

  private final IdentityHashMap<Oracle.Sent, OutputRow> writtenRows = new IdentityHashMap<>();

  Broker(World world, Oracle oracle, int shardCount) {
    this(world, oracle, oracle, shardCount);
  }

  Broker(World world, Oracle oracle, Judge judge, int shardCount) {
    this.judge = judge;
    this.world = world;
    this.oracle = oracle;
    emptiedSinks = oracle.emptiedSinks;
    emptiedSinks.isKeyed = sent -> SimulatedTopics.hasKafkaKey(captures.get(sent), sent.row());
    keyOracle = new KeyOracle(world);
    refusals = new Refusals(world);
    journaled = world.new Bell();
    sharedTopic = world.chance(0.3);
    commitMillis = world.pick(List.of(0, 30, 100));
    firstShards = shardCount;
    prepareShards(shardCount);
  }

  OutputPartition partition(Destination destination) {
    Topics topics = shards.get(destination.partition());
    return topics.output.computeIfAbsent(
        destination,
        _ ->
            new OutputPartition(
                world, destination.topic().equals(PARKED) ? null : sent -> store(topics, sent)));
  }

  Destination destination(TableName table, boolean early, int shard) {
    return new Destination(early ? "early" : sharedTopic ? "tables" : table.toString(), shard);
  }

  /** The partition of an events topic with this placement. */
  static Destination events(Placement placement) {
    return new Destination(placement.topic(), placement.shards().getFirst());
  }

  /** Of every events topic that a table has asked for. */
  List<Destination> eventsDestinations() {
    return tables.all().values().stream()
        .flatMap(table -> table.eventsTopics().stream())
        .map(Broker::events)
        .toList();
  }

  /** A judge's record as a repair decodes it, with the marks on its former values. */
  OutputRow readBack(Oracle.Sent judged) {
    return writtenRows.get(judged);
  }

  private void store(Topics topics, Oracle.Sent sent) {
    committed.add(sent);
    keyOracle.committed(sent, captures.get(sent));
    Oracle.Sent read = sent.asRead();
    captures.put(read, captures.get(sent));
    writtenRows.put(read, sent.row());
    judge.committed(shards.indexOf(topics), read);
  }

  /** As the host knows them. */
  Shards shardCounts(Host host) {
    return host.shards == null ? Shards.of(firstShards) : host.shards;
  }

  void prepareShards(int count) {
    while (shards.size() < count) {
      shards.add(new Topics());
    }
  }

  Catalog.Binding bound() {
    if (catalogLost) {
      throw new Unreachable("the catalog is lost");
    }
    return binding;
  }

  long reach() {
    return bound() == null
        ? gateWrites
        : ((long) binding.epoch() << Integer.SIZE)
            + gateWrites
            + (binding.history().isNew() ? 0 : 1);
  }

  Catalog.Binding bind(Host writer, Catalog.Binding next) {
    if (bound() == null || next.supersedes(binding)) {
      world.trace(next);
      oracle.excuses.bound(writer, binding, next);
      if (writer.hasEmptiedSinks
          && binding != null
          && next.history().seqBase() > binding.history().seqBase()) {
        emptiedSinks.addAll(next.history().seqBase());
      }
      if (binding != null && binding.epoch() != next.epoch()) {
        tables.forgetRelations();
      }
      if (binding != null) {
        next.takeOver(gates, binding);
      }
      binding = next;
    }
    return binding;
  }

  /** What a new epoch does to the catalog, for tests that run only a relay. */
  void beginEpoch(Database source) {
    bind(
        new Host(Operator.NAME),
        new Catalog.Binding(
            binding.address(),
            source.identity,
            binding.epoch() + 1,
            binding.revision() + 1,
            0,
            "",
            1L + source.crashes,
            0,
            new History(0, true, null, null)));
  }

  boolean reachable(Host host) {
    return !host.dead && world.now() >= downUntil && world.now() >= host.cutFromKafkaUntil;
  }

  /** A call may fail before or after it takes effect. */
  <T> T call(Host host, Supplier<T> effect) {
    travel(host);
    T result = effect.get();
    travel(host);
    return result;
  }

  void travel(Host host) {
    world.sleep(world.latency());
    if (!reachable(host) || world.glitch()) {
      throw new Unreachable("Kafka did not answer");
    }
  }

  boolean hasLeft(Placement placement) {
    TableRecord record = tables.of(placement.table());
    return record != null && record.placement().version() > placement.version();
  }

  /** Of the tables that are not buried. */
  List<Placement> placements() {
    return tables.all().values().stream()
        .filter(table -> !table.isBuried())
        .map(TableRecord::placement)
        .toList();
  }
}
