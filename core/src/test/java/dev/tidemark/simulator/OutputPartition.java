package dev.tidemark.simulator;

import dev.tidemark.merge.delivery.BatchScan;
import dev.tidemark.merge.delivery.Manifest;
import dev.tidemark.output.Op;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** A simulated partition of output. A transaction's records reach it together with their marker. */
final class OutputPartition {
  /** What one offset holds. A marker has no record. */
  record Stored(Oracle.Sent record, boolean aborted, int producer, int sequence) {}

  /** More than any lane emits in a run, and less than a base lies above its seq. */
  private static final long LEAST_JUMP = 100_000;

  final Partition<Stored> log = new Partition<>();

  /** Differs in a topic that was made again. */
  int topicId = 1;

  /** Rises whenever it may have lost records. */
  int elections = 1;

  /** The records that its owner has written in a transaction that is yet to be committed. */
  final List<Oracle.Sent> uncommitted = new ArrayList<>();

  /** The epoch of the owner that has last written here. */
  int producer;

  /** The next record's sequence number. */
  int sequence;

  private final World world;

  /** Null for parked records, which no consumer reads. */
  private final Consumer<Oracle.Sent> consumer;

  /** By lane, the highest seq that is lost. */
  private final Map<Oracle.LaneId, Long> holes = new HashMap<>();

  OutputPartition(World world, Consumer<Oracle.Sent> consumer) {
    this.world = world;
    this.consumer = consumer;
  }

  /** Stores a committed transaction's records and its marker. */
  void commit(List<Oracle.Sent> records) {
    append(records);
    uncommitted.clear();
    log.append(new Stored(null, false, producer, -1));
  }

  /** These aborted records of a torn commit count as committed, and can no longer be copied. */
  void lose(List<Oracle.Sent> records) {
    if (consumer != null) {
      records.forEach(consumer);
      records.stream().filter(OutputPartition::mustShowALoss).forEach(this::noteHole);
    }
  }

  void abort() {
    if (!uncommitted.isEmpty()) {
      uncommitted.forEach(record -> log.append(new Stored(record, true, producer, sequence++)));
      markAborted();
    }
    uncommitted.clear();
  }

  void markAborted() {
    log.append(new Stored(null, true, producer, -1));
  }

  void show(BatchScan scan) {
    long from = Math.max(scan.from(), log.start());
    scan.begin(from);
    for (long at = from; at < log.end() && !scan.isDone(at); at++) {
      Stored stored = log.get(at).orElseThrow();
      if (stored.record() == null) {
        scan.marker(at, 0, !stored.aborted());
      } else {
        scan.batch(new Manifest.Producer(0, stored.producer()), 1, stored.sequence());
      }
    }
  }

  /** Returns what puts it back to where it is now. */
  Runnable backUp() {
    Runnable records = log.backUp();
    int savedId = topicId;
    Map<Oracle.LaneId, Long> savedHoles = Map.copyOf(holes);
    List<Oracle.Sent> open = List.copyOf(uncommitted);
    int savedProducer = producer;
    int savedSequence = sequence;
    return () -> {
      records.run();
      topicId = savedId;
      elections++;
      holes.clear();
      holes.putAll(savedHoles);
      uncommitted.clear();
      uncommitted.addAll(open);
      producer = savedProducer;
      sequence = savedSequence;
    };
  }

  /**
   * Loses its last offsets. A consumer that comes later must then meet a truncate or a jump first.
   */
  void goBack(int offsets) {
    for (Stored lost : log.goBackTo(log.end() - offsets)) {
      elections++;
      if (lost.record() != null && !lost.aborted() && mustShowALoss(lost.record())) {
        world.count("committed record lost");
        noteHole(lost.record());
      }
    }
  }

  /** As when the topic is deleted and made again. */
  void recreate() {
    holes.clear();
    log.recreate();
    topicId++;
  }

  private static boolean mustShowALoss(Oracle.Sent record) {
    return !record.early() || record.event() != null;
  }

  private void noteHole(Oracle.Sent lost) {
    holes.merge(lost.id(), lost.row().seq(), Math::max);
  }

  private void append(List<Oracle.Sent> records) {
    for (Oracle.Sent record : records) {
      Long lostSeq = consumer == null ? null : holes.remove(record.id());
      // Only a debezium lane may jump with no truncate, which the oracle checks.
      if (lostSeq != null
          && record.row().op() != Op.TRUNCATE
          && record.row().seq() - lostSeq < LEAST_JUMP) {
        throw new AssertionError("a record on top of a hole: " + record);
      }
      if (consumer != null) {
        consumer.accept(record);
      }
      log.append(new Stored(record, false, producer, sequence++));
    }
  }
}
