package dev.tidemark.checker.consumer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.checker.evidence.Evidence;
import dev.tidemark.checker.evidence.Received;
import dev.tidemark.checker.evidence.RowIdentity;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import tools.jackson.databind.JsonNode;

/**
 * A Kafka record of a table, as its headers name it.
 *
 * @param part numbers the records that share a seq
 */
public record Delivery(
    ConsumerRecord<byte[], byte[]> record, Evidence.LaneName lane, long seq, int part, long pos) {

  public static Delivery of(ConsumerRecord<byte[], byte[]> record) {
    return new Delivery(
        record,
        new Evidence.LaneName(
            header(record, "table"),
            optionalNumber(record, "placement"),
            optionalNumber(record, "lane")),
        Long.parseLong(header(record, "seq")),
        optionalNumber(record, "part"),
        Long.parseLong(header(record, "pos")));
  }

  boolean isInEventsTopic() {
    return record.headers().lastHeader("events") != null;
  }

  /** Empty unless it is a gap record. In json its value must say what its headers do. */
  Optional<Received> gap() {
    // A detached partition's event has those headers too, and a key.
    if (!isInEventsTopic()
        || record.headers().lastHeader("gap_from") == null
        || record.key() != null) {
      return Optional.empty();
    }
    long from = Long.parseLong(header(record, "gap_from"));
    long to = Long.parseLong(header(record, "gap_to"));
    if (record.value() != null) {
      JsonNode value = JsonFormat.PARSERS.readTree(record.value());
      Malformed.unless(
          value.path("op").asString().equals("gap")
              && List.of(seq, pos, from, to)
                  .equals(
                      Stream.of("seq", "pos", "from", "to")
                          .map(name -> value.required(name).asLong())
                          .toList()),
          "its gap differs from that of its headers");
    }
    return Optional.of(Received.gap(seq, pos, from, to));
  }

  boolean agreesWith(Decoded decoded) {
    Received first = decoded.records().getFirst();
    Received last = decoded.records().getLast();
    long lastSeq =
        decoded.format().equals("arrow") ? Long.parseLong(header(record, "last_seq")) : seq;
    return first.seq() == seq && last.seq() == lastSeq && first.pos() == pos && last.pos() == pos;
  }

  /** The rows of its value, each with the number that the headers give it. */
  List<Received> number(List<Received> rows) {
    if (rows.isEmpty() || record.headers().lastHeader("number") == null) {
      return rows;
    }

    boolean stepped = record.headers().lastHeader("number_steps") != null;
    String[] steps = stepped ? header(record, "number_steps").split(",", -1) : new String[0];
    Malformed.unless(!stepped || steps.length == rows.size() - 1, "its steps do not fit its rows");
    List<Received> numbered = new ArrayList<>(rows.size());
    long number = Long.parseLong(header(record, "number"));
    for (int row = 0; row < rows.size(); row++) {
      number += stepped && row > 0 ? Long.parseLong(steps[row - 1]) : 0;
      numbered.add(rows.get(row).numbered(number));
    }
    return numbered;
  }

  /** Those of its key and its value. It must have a value. */
  int bytes() {
    return (record.key() == null ? 0 : record.key().length) + record.value().length;
  }

  /** Of all that a resend must keep: the partition, the key, the value and the headers. */
  long hash() {
    long hash = RowIdentity.mix(RowIdentity.column(record.topic()), record.partition());
    hash =
        RowIdentity.mix(
            hash,
            RowIdentity.mix(RowIdentity.bytes(record.key()), RowIdentity.bytes(record.value())));
    for (Header header : record.headers()) {
      hash =
          RowIdentity.mix(
              hash,
              RowIdentity.mix(RowIdentity.column(header.key()), RowIdentity.bytes(header.value())));
    }
    return hash;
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
}
