package dev.tidemark.simulator;

import dev.tidemark.merge.delivery.Lease;
import dev.tidemark.output.Op;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A simulated partition of output. Like Kafka's, it knows nothing of the transaction coordinator:
 * it refuses an old epoch only while it remembers a batch or a marker of a later one.
 */
final class OutputPartition {
  record Producer(long id, int epoch) {}

  /** What one offset holds. A marker has no record. */
  record Stored(Producer producer, boolean transactional, Oracle.Sent record, boolean aborted) {}

  /** The latest epoch of a producer id. */
  private record Memory(int epoch, long learntAt) {}

  /** How many plain batches of one epoch have come, and where the last one ends. */
  private record Batches(int count, long end) {}

  final Partition<Stored> log = new Partition<>();

  /** Differs in a topic that was made again. */
  int topicId = 1;

  /** Each move gives it to a broker that has not had it before. */
  private int leader;

  /** Requests that have passed their first check of the lease, and have not arrived. */
  int underWay;

  /** The records that its owner has made for transactions that are yet to be committed. */
  final List<Oracle.Sent> uncommitted = new ArrayList<>();

  private final World world;
  private final Consumer<Oracle.Sent> consumer;
  private final Set<Oracle.LaneId> holes = new HashSet<>();
  private final Map<Long, Memory> memories = new HashMap<>();
  private final Map<Producer, Batches> batches = new HashMap<>();

  OutputPartition(World world, Consumer<Oracle.Sent> consumer) {
    this.world = world;
    this.consumer = consumer;
  }

  /** Returns the offset after the batch, unless it is refused. Batches are numbered from zero. */
  OptionalLong appendPlain(
      Lease.Replica to, Producer producer, int number, List<Oracle.Sent> records) {
    if (!to.equals(replica())) {
      world.count("plain batch to a replica that is gone");
      return OptionalLong.empty();
    }
    Memory memory = memories.get(producer.id());
    if (memory != null && memory.epoch() > producer.epoch()) {
      world.count("plain batch fenced");
      return OptionalLong.empty();
    }
    Batches earlier = batches.get(producer);
    if (earlier != null && number < earlier.count()) {
      world.count("plain batch came again");
      return OptionalLong.of(earlier.end());
    }
    world.count("plain batch");
    append(producer, false, records);
    batches.put(producer, new Batches(number + 1, log.end()));
    return OptionalLong.of(log.end());
  }

  /** Stores a committed transaction's records, if it has any here, and its marker. */
  long commit(Producer producer, List<Oracle.Sent> records) {
    append(producer, true, records);
    uncommitted.subList(0, Math.min(records.size(), uncommitted.size())).clear();
    log.append(new Stored(producer, true, null, false));
    return log.end();
  }

  void abort(Producer producer) {
    if (!uncommitted.isEmpty()) {
      uncommitted.forEach(record -> log.append(new Stored(producer, true, record, true)));
      log.append(new Stored(producer, true, null, true));
    }
    uncommitted.clear();
  }

  Lease.Replica replica() {
    return new Lease.Replica(topicId, leader);
  }

  /** Returns what puts it back to where it is now. */
  Runnable backUp() {
    Runnable records = log.backUp();
    int savedId = topicId;
    Set<Oracle.LaneId> savedHoles = Set.copyOf(holes);
    return () -> {
      records.run();
      topicId = savedId;
      holes.clear();
      holes.addAll(savedHoles);
    };
  }

  /** As when producer ids expire. */
  void forgetEpochs(long afterMillis) {
    memories.values().removeIf(memory -> memory.learntAt() < world.now() - afterMillis);
  }

  /** As when all records are deleted, and a replica leads that began after that. */
  void emptyAndMove() {
    log.trim(log.end());
    leader++;
    forgetAll();
  }

  /** Loses its last offsets. A consumer that comes later must then meet a truncate first. */
  void goBack(int offsets) {
    for (Stored lost : log.goBackTo(log.end() - offsets)) {
      if (lost.record() != null && !lost.aborted() && !lost.record().early()) {
        world.count("committed record lost");
        holes.add(lost.record().id());
      }
    }
  }

  /** As when the topic is deleted and made again. */
  void recreate() {
    holes.clear();
    log.recreate();
    topicId++;
    forgetAll();
  }

  private void forgetAll() {
    memories.clear();
    batches.clear();
  }

  private void append(Producer producer, boolean transactional, List<Oracle.Sent> records) {
    memories.merge(
        producer.id(),
        new Memory(producer.epoch(), world.now()),
        (known, fresh) -> known.epoch() < fresh.epoch() ? fresh : known);
    for (Oracle.Sent record : records) {
      if (holes.remove(record.id()) && record.row().op() != Op.TRUNCATE) {
        throw new AssertionError("a record on top of a hole: " + record);
      }
      consumer.accept(record);
      log.append(new Stored(producer, transactional, record, false));
    }
  }
}
