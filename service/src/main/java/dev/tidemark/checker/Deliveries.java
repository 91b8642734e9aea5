package dev.tidemark.checker;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.checker.Evidence.LaneName;
import dev.tidemark.checker.Evidence.Topic;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import tools.jackson.core.JacksonException;

/** Turns what one consumer gets into evidence, and checks each record's headers, key and place. */
final class Deliveries {
  private final String earlyTopic;
  private final String sharedTopic;
  private final boolean committed;
  private final Supplier<Map<String, List<String>>> keys;
  private final Evidence evidence;
  private final Findings findings;
  private final Map<LaneName, TopicPartition> homes = new HashMap<>();
  private final Map<String, String> owners = new HashMap<>();
  private long records;

  private record Delivery(
      TopicPartition partition, LaneName lane, long seq, long bytes, List<Received> records) {}

  /** Only the committed side decodes values; the other is held to it byte for byte. */
  Deliveries(
      String pipeline,
      boolean committed,
      Supplier<Map<String, List<String>>> keys,
      Evidence evidence,
      Findings findings) {
    earlyTopic = pipeline + ".early";
    sharedTopic = pipeline + ".tables";
    this.committed = committed;
    this.keys = keys;
    this.evidence = evidence;
    this.findings = findings;
  }

  /** How many records of tables' topics have been decoded. */
  long records() {
    return records;
  }

  void add(List<ConsumerRecord<byte[], byte[]>> batch) {
    for (Optional<Delivery> delivery : batch.parallelStream().map(this::open).toList()) {
      delivery.ifPresent(this::file);
    }
  }

  private Optional<Delivery> open(ConsumerRecord<byte[], byte[]> record) {
    TopicPartition partition = new TopicPartition(record.topic(), record.partition());
    try {
      String table = header(record, "table");
      boolean laned = record.headers().lastHeader("lane") != null;
      LaneName lane = new LaneName(table, laned ? Integer.parseInt(header(record, "lane")) : 0);
      long seq = Long.parseLong(header(record, "seq"));
      long pos = Long.parseLong(header(record, "pos"));
      if (record.value() == null) {
        // A tombstone repeats the seq of the delete before it, and changes no count.
        return Optional.empty();
      }
      List<Received> decoded = committed ? decode(record, table, seq, pos) : List.of();
      long bytes =
          RowIdentity.mix(
              RowIdentity.mix(RowIdentity.bytes(record.key()), RowIdentity.bytes(record.value())),
              pos);
      return Optional.of(new Delivery(partition, lane, seq, bytes, decoded));
    } catch (Malformed e) {
      findings.add(partition.toString(), "offset " + record.offset() + ": " + e.getMessage());
    } catch (JacksonException | NumberFormatException e) {
      findings.add(partition.toString(), "offset " + record.offset() + " cannot be parsed");
    }
    return Optional.empty();
  }

  private List<Received> decode(
      ConsumerRecord<byte[], byte[]> record, String table, long seq, long pos) {
    List<String> keyColumns = keys.get().get(table);
    Decoded decoded =
        JsonFormat.decode(record.value(), keyColumns == null ? List.of() : keyColumns);
    Received first = decoded.records().getFirst();
    if (first.seq() != seq || first.pos() != pos) {
      findings.add(table, "the headers of seq " + first.seq() + " differ from its value");
    }
    long key = record.key() == null ? RowIdentity.NONE : JsonFormat.key(record.key());
    if (keyColumns != null && key != decoded.key()) {
      findings.add(table, "the Kafka key of seq " + seq + " is not its primary key");
    }
    return decoded.records();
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
      records += delivery.records().size();
      if (!homes.computeIfAbsent(lane, _ -> delivery.partition()).equals(delivery.partition())) {
        findings.add(lane.table(), "seq " + delivery.seq() + " is in another partition");
      }
      if (!topicName.equals(sharedTopic)
          && !owners.computeIfAbsent(topicName, _ -> lane.table()).equals(lane.table())) {
        findings.add(lane.table(), "seq " + delivery.seq() + " is in another table's topic");
      }
    }
    evidence.delivered(lane, topic, committed, delivery.seq(), delivery.bytes());
    delivery.records().forEach(record -> evidence.received(lane, topic, record));
  }
}
