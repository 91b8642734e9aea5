package dev.tidemark.checker.consumer;

import dev.tidemark.checker.evidence.Appearance;
import dev.tidemark.checker.evidence.Columns;
import dev.tidemark.checker.evidence.Evidence;
import dev.tidemark.checker.evidence.Findings;
import dev.tidemark.checker.evidence.Received;
import dev.tidemark.checker.evidence.RowIdentity;
import dev.tidemark.checker.rules.ResendRules;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Turns what one consumer gets into evidence, and checks each record's headers, key and place. */
public final class Deliveries {
  final BlobPieces blobs;
  private final String earlyTopic;

  private final boolean committed;
  private final Supplier<Map<String, Columns>> columns;
  private final Evidence evidence;
  private final Findings findings;
  private final Map<Evidence.LaneName, TopicPartition> homes = new HashMap<>();
  private final Map<String, String> owners = new HashMap<>();
  private final Map<Run, Part> latestParts = new HashMap<>();
  private final Map<Evidence.LaneName, Received> firstHalves = new HashMap<>();
  private volatile BiConsumer<Delivery, Decoded> observer = (_, _) -> {};
  private Predicate<String> shared;
  private @Nullable KeyedSink sink;
  private long records;
  private long earlyRecords;

  private record Opened(Delivery delivery, long hash, @Nullable Decoded decoded) {}

  private record Run(Evidence.LaneName lane, Evidence.Topic topic) {}

  private record Part(long seq, int number, long pos) {}

  /** Only the committed side decodes values; the other is held to it byte for byte. */
  public Deliveries(
      String pipeline,
      boolean committed,
      Supplier<Map<String, Columns>> columns,
      Evidence evidence,
      Findings findings) {
    earlyTopic = pipeline + ".early";
    shared = (pipeline + ".tables")::equals;
    this.committed = committed;
    this.columns = columns;
    this.evidence = evidence;
    this.findings = findings;
    blobs = new BlobPieces(findings);
  }

  /** Says which topics may hold several tables. Call it before {@link #add}. */
  Deliveries sharing(Predicate<String> topics) {
    shared = topics;
    return this;
  }

  /** It is shown each record of a table's topic. If it throws, the record is a finding. */
  void observe(BiConsumer<Delivery, Decoded> newObserver) {
    observer = newObserver;
  }

  /** Unlike an observer, it gets each partition's records in order. */
  synchronized void feed(KeyedSink newSink) {
    sink = newSink;
  }

  /** How many records of tables' topics have been decoded. */
  public synchronized long records() {
    return records;
  }

  synchronized long earlyRecords() {
    return earlyRecords;
  }

  /** Consumers of different partitions may call it at once. */
  public void add(List<ConsumerRecord<byte[], byte[]>> batch) {
    List<Optional<Opened>> opened = batch.parallelStream().map(this::open).toList();
    synchronized (this) {
      opened.forEach(one -> one.ifPresent(this::file));
    }
  }

  private Optional<Opened> open(ConsumerRecord<byte[], byte[]> record) {
    try {
      Delivery delivery = Delivery.of(record);
      long hash = evidence.detailed() ? delivery.hash() : 0;
      return Optional.of(new Opened(delivery, hash, committed ? decode(delivery) : null));
    } catch (RuntimeException e) {
      // A parser's own message may quote the row.
      String reason = e instanceof Malformed ? e.getMessage() : e.getClass().getSimpleName();
      findings.add(
          record.topic() + "-" + record.partition(),
          "offset " + record.offset() + " is malformed: " + reason);
      return Optional.empty();
    }
  }

  private Decoded decode(Delivery delivery) {
    Optional<Received> gap = delivery.gap();
    if (gap.isPresent()) {
      return Decoded.TOMBSTONE.with(List.of(gap.get()));
    }
    String table = delivery.lane().table();
    Columns known = columns.get().get(table);
    Decoded decoded =
        Decoded.of(
            delivery.record(),
            known == null ? Columns.UNKNOWN : known,
            new Images(evidence.detailed(), blobs::referTo));
    if (decoded.records().isEmpty()) {
      Malformed.unless(
          delivery.record().value() == null && delivery.part() > 0,
          "it has no rows, and follows no delete");
    } else if (!delivery.agreesWith(decoded)) {
      findings.add(
          table,
          "the headers of seq " + decoded.records().getFirst().seq() + " differ from its value");
    }
    if (known != null && !decoded.keyFits()) {
      findings.add(table, "the Kafka key of seq " + delivery.seq() + " is not its primary key");
    }
    if (topicOf(delivery) == Evidence.Topic.TABLE) {
      observer.accept(delivery, decoded);
    }
    List<Received> rows = delivery.number(decoded.records());
    return decoded.with(
        decoded.format().equals("debezium")
            ? rows.stream().map(row -> row.sized(delivery.bytes())).toList()
            : rows);
  }

  private Evidence.Topic topicOf(Delivery delivery) {
    if (delivery.isInEventsTopic()) {
      return Evidence.Topic.EVENTS;
    }
    return delivery.record().topic().equals(earlyTopic)
        ? Evidence.Topic.EARLY
        : Evidence.Topic.TABLE;
  }

  private void file(Opened opened) {
    Delivery delivery = opened.delivery();
    Evidence.Topic topic = topicOf(delivery);
    if (topic == Evidence.Topic.TABLE) {
      checkPlace(delivery);
    }
    evidence.delivered(
        delivery.lane(),
        topic,
        committed,
        ResendRules.id(delivery.seq(), delivery.part()),
        opened.hash());
    if (opened.decoded() != null) {
      checkPart(delivery, topic, opened.decoded().half());
      fileRecords(delivery, topic, opened.decoded());
      if (sink != null && topic == Evidence.Topic.TABLE) {
        sink.apply(delivery, opened.decoded());
      }
    }
  }

  private void checkPlace(Delivery delivery) {
    Evidence.LaneName lane = delivery.lane();
    TopicPartition partition =
        new TopicPartition(delivery.record().topic(), delivery.record().partition());
    if (!homes.computeIfAbsent(lane, _ -> partition).equals(partition)) {
      findings.add(lane.table(), "seq " + delivery.seq() + " is in another partition");
    }
    if (!owners.computeIfAbsent(partition.topic(), _ -> lane.table()).equals(lane.table())
        && !shared.test(partition.topic())) {
      findings.add(lane.table(), "seq " + delivery.seq() + " is in another table's topic");
    }
  }

  /** The rules of seq see a change of key only as a whole, and no tombstone at all. */
  private void checkPart(Delivery delivery, Evidence.Topic topic, boolean half) {
    Part previous =
        latestParts.put(
            new Run(delivery.lane(), topic),
            new Part(delivery.seq(), delivery.part(), delivery.pos()));
    boolean follows =
        delivery.part() == 0
            ? !half || previous == null || previous.seq() != delivery.seq()
            : new Part(delivery.seq(), delivery.part() - 1, delivery.pos()).equals(previous);
    if (!follows) {
      findings.add(
          delivery.lane().table(),
          "part " + delivery.part() + " of seq " + delivery.seq() + " follows " + previous);
    }
  }

  private void fileRecords(Delivery delivery, Evidence.Topic topic, Decoded decoded) {
    Evidence.LaneName lane = delivery.lane();
    if (evidence.detailed()) {
      Appearance.Place place =
          new Appearance.Place(
              delivery.record().topic(), delivery.record().partition(), decoded.format());
      evidence.appeared(lane, topic, place, delivery.seq());
      decoded.values().forEach(value -> evidence.appeared(lane, topic, value, delivery.seq()));
    }
    if (topic == Evidence.Topic.TABLE) {
      evidence.spelt(lane, decoded.cells());
    }
    if (decoded.alter() != null) {
      evidence.altered(lane, delivery.seq(), decoded.alter());
    }
    for (Received record : decoded.records()) {
      if (decoded.half() && record.after() == RowIdentity.NONE) {
        firstHalves.put(lane, record);
        if (record.last() || record.exact()) {
          findings.add(lane.table(), "last is wrong on the first half of seq " + record.seq());
        }
      } else {
        Received deletion = decoded.half() ? firstHalves.remove(lane) : null;
        evidence.received(lane, topic, deletion == null ? record : record.joinedTo(deletion));
        records += topic == Evidence.Topic.TABLE ? 1 : 0;
        earlyRecords += topic == Evidence.Topic.EARLY ? 1 : 0;
      }
    }
  }
}
