package dev.tidemark.checker.consumer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.checker.evidence.Columns;
import dev.tidemark.checker.evidence.Evidence;
import dev.tidemark.checker.evidence.Evidence.LaneName;
import dev.tidemark.checker.evidence.Evidence.Topic;
import dev.tidemark.checker.evidence.Findings;
import dev.tidemark.checker.evidence.Received;
import dev.tidemark.checker.evidence.RowIdentity;
import dev.tidemark.checker.rules.ResendRules;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/** Turns what one consumer gets into evidence, and checks each record's headers, key and place. */
public final class Deliveries {
  private static final Decoded NOTHING = new Decoded(List.of(), true, false);
  private static final byte[] JSON_OPENING = "{\"seq\":".getBytes(UTF_8);
  private static final byte ARROW_OPENING = -1;

  private final String earlyTopic;
  private final String sharedTopic;
  private final boolean committed;
  private final Supplier<Map<String, Columns>> columns;
  private final Evidence evidence;
  private final Findings findings;
  private final Map<LaneName, TopicPartition> homes = new HashMap<>();
  private final Map<String, String> owners = new HashMap<>();
  private final Map<LaneName, Received> firstHalves = new HashMap<>();
  private long records;

  /** {@code id} rises with every Kafka record of a lane, even where several share a seq. */
  private record Delivery(
      TopicPartition partition, LaneName lane, long seq, long id, long bytes, Decoded decoded) {}

  /** Only the committed side decodes values; the other is held to it byte for byte. */
  public Deliveries(
      String pipeline,
      boolean committed,
      Supplier<Map<String, Columns>> columns,
      Evidence evidence,
      Findings findings) {
    earlyTopic = pipeline + ".early";
    sharedTopic = pipeline + ".tables";
    this.committed = committed;
    this.columns = columns;
    this.evidence = evidence;
    this.findings = findings;
  }

  /** How many records of tables' topics have been decoded. */
  public synchronized long records() {
    return records;
  }

  /** Consumers of different partitions may call it at once. */
  public void add(List<ConsumerRecord<byte[], byte[]>> batch) {
    List<Optional<Delivery>> opened = batch.parallelStream().map(this::open).toList();
    synchronized (this) {
      opened.forEach(delivery -> delivery.ifPresent(this::file));
    }
  }

  private Optional<Delivery> open(ConsumerRecord<byte[], byte[]> record) {
    TopicPartition partition = new TopicPartition(record.topic(), record.partition());
    try {
      String table = header(record, "table");
      LaneName lane = new LaneName(table, optionalNumber(record, "lane"));
      long seq = Long.parseLong(header(record, "seq"));
      long pos = Long.parseLong(header(record, "pos"));
      long id = ResendRules.id(seq, optionalNumber(record, "part"));
      long bytes =
          RowIdentity.mix(
              RowIdentity.mix(RowIdentity.bytes(record.key()), RowIdentity.bytes(record.value())),
              pos);
      boolean tombstone = record.value() == null;
      Decoded decoded = committed && !tombstone ? decode(record, table, seq, pos) : NOTHING;
      return Optional.of(new Delivery(partition, lane, seq, id, bytes, decoded));
    } catch (RuntimeException e) {
      // A parser's own message may quote the row.
      String reason = e instanceof Malformed ? e.getMessage() : e.getClass().getSimpleName();
      findings.add(partition.toString(), "offset " + record.offset() + " is malformed: " + reason);
      return Optional.empty();
    }
  }

  private Decoded decode(ConsumerRecord<byte[], byte[]> record, String table, long seq, long pos) {
    Columns known = columns.get().get(table);
    Decoded decoded = decode(record.key(), record.value(), known == null ? Columns.UNKNOWN : known);
    Received first = decoded.records().getFirst();
    if (first.seq() != seq || first.pos() != pos) {
      findings.add(table, "the headers of seq " + first.seq() + " differ from its value");
    }
    if (known != null && !decoded.keyFits()) {
      findings.add(table, "the Kafka key of seq " + seq + " is not its primary key");
    }
    return decoded;
  }

  /** A table's format can change in the middle of its topic, so each value must tell its own. */
  private static Decoded decode(byte @Nullable [] key, byte[] value, Columns columns) {
    if (value[0] == ARROW_OPENING) {
      return ArrowFormat.decode(key, value);
    }
    return Arrays.mismatch(value, JSON_OPENING) == JSON_OPENING.length
        ? JsonFormat.decode(key, value, columns)
        : DebeziumFormat.decode(key, value, columns);
  }

  private static int optionalNumber(ConsumerRecord<byte[], byte[]> record, String name) {
    return record.headers().lastHeader(name) == null ? 0 : Integer.parseInt(header(record, name));
  }

  private static String header(ConsumerRecord<byte[], byte[]> record, String name) {
    Header header = record.headers().lastHeader(name);
    if (header == null || header.value() == null) {
      throw new Malformed("it lacks the header " + name);
    }
    return new String(header.value(), UTF_8);
  }

  private void file(Delivery delivery) {
    LaneName lane = delivery.lane();
    String topicName = delivery.partition().topic();
    Topic topic = topicName.equals(earlyTopic) ? Topic.EARLY : Topic.TABLE;
    if (topic == Topic.TABLE) {
      if (!homes.computeIfAbsent(lane, _ -> delivery.partition()).equals(delivery.partition())) {
        findings.add(lane.table(), "seq " + delivery.seq() + " is in another partition");
      }
      if (!topicName.equals(sharedTopic)
          && !owners.computeIfAbsent(topicName, _ -> lane.table()).equals(lane.table())) {
        findings.add(lane.table(), "seq " + delivery.seq() + " is in another table's topic");
      }
    }
    evidence.delivered(lane, topic, committed, delivery.id(), delivery.bytes());
    for (Received record : delivery.decoded().records()) {
      if (delivery.decoded().half() && record.after() == RowIdentity.NONE) {
        firstHalves.put(lane, record);
      } else {
        Received deletion = delivery.decoded().half() ? firstHalves.remove(lane) : null;
        evidence.received(lane, topic, deletion == null ? record : record.joinedTo(deletion));
        records += topic == Topic.TABLE ? 1 : 0;
      }
    }
  }
}
