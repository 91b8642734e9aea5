package dev.tidemark.kafka;

import dev.tidemark.bytes.Slice;
import dev.tidemark.kafka.common.Topic;
import dev.tidemark.kafka.protocol.batch.Headers;
import dev.tidemark.kafka.protocol.read.CommittedReads;
import dev.tidemark.kafka.topics.Topics;
import dev.tidemark.model.table.Placement;
import dev.tidemark.output.RecordSink;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Finds where a table's earlier records end, by their headers. */
final class OldRecords {
  private static final Pattern BLOB_IN_JSON = Pattern.compile("u0000blob:([0-9a-f]{64}):");

  private final Topics topics;
  private final CommittedReads reads;

  /** The present one. A record of an earlier epoch lies before any position, whatever its own. */
  private final int epoch;

  OldRecords(Topics topics, CommittedReads reads, int epoch) {
    this.epoch = epoch;
    this.topics = topics;
    this.reads = reads;
  }

  /** The offset after the lane's last record below {@code firstSeq}, or zero if there is none. */
  long cut(Placement table, int lane, long firstSeq) {
    return offsetAfter(table, lane, record -> isOld(record, firstSeq));
  }

  /**
   * The seq of the lane's first row after this position that has none of these columns. Only
   * deletes of earlier rows can come between.
   */
  OptionalLong firstRowAfter(Placement table, int lane, long pos, Set<String> columns) {
    return firstRow(table, lane, record -> isUpTo(record, pos), columns);
  }

  /** The seq of the lane's first row in the present epoch, from this seq on. */
  OptionalLong firstRowFrom(Placement table, int lane, long seq) {
    return firstRow(
        table,
        lane,
        record -> isOfEarlierEpoch(record) || number(record, Headers.SEQ) < seq,
        Set.of());
  }

  private OptionalLong firstRow(
      Placement table,
      int lane,
      Predicate<ConsumerRecord<byte[], byte[]>> early,
      Set<String> columns) {
    if (!topics.exists(table.topic())) {
      return OptionalLong.empty();
    }
    long from = offsetAfter(table, lane, early);
    return reads
        .first(
            new TopicPartition(table.topic(), table.partition(lane)),
            from,
            record ->
                isOwn(record, table)
                    && addsARow(record.value())
                    && !hasAny(record.value(), columns))
        .stream()
        .mapToLong(record -> number(record, Headers.SEQ))
        .findFirst();
  }

  /** The offset after the last of the lane's records that are {@code early}, or zero if none is. */
  private long offsetAfter(
      Placement table, int lane, Predicate<ConsumerRecord<byte[], byte[]>> early) {
    if (!topics.exists(table.topic())) {
      return 0;
    }
    var partition = new TopicPartition(table.topic(), table.partition(lane));
    Topics.Extent extent = topics.extent(partition);
    long low = extent.start();
    for (long high = extent.end(); low < high; ) {
      long middle = (low + high) / 2;
      if (reads.first(partition, middle, one -> isOwn(one, table)).filter(early).isPresent()) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low > extent.start() ? low : 0;
  }

  /**
   * The offset in the shard's {@code early} after the last record that is no later than the
   * position given for its table.
   */
  long earlyCut(int shard, Map<String, Long> upToPos) {
    AtomicLong cut = new AtomicLong();
    reads.all(
        topics.names().partition(Topic.EARLY, shard),
        record -> {
          Long limit = upToPos.get(Headers.text(record, Headers.TABLE));
          if (limit != null && isUpTo(record, limit)) {
            cut.set(record.offset() + 1);
          }
        });
    return cut.get();
  }

  /** By table, the position of its last record in the shard's early that has one of its columns. */
  Map<String, Long> lastEarlyWith(int shard, Map<String, Set<String>> columns) {
    Map<String, Long> last = new HashMap<>();
    reads.all(
        topics.names().partition(Topic.EARLY, shard),
        record -> {
          String table = Headers.text(record, Headers.TABLE);
          Set<String> wanted = columns.get(table);
          if (wanted != null && hasAny(record.value(), wanted)) {
            last.merge(table, number(record, Headers.POS), Math::max);
          }
        });
    return last;
  }

  /** The offset after the table's last event up to this position, or zero if there is none. */
  long eventsCut(Placement events, long pos) {
    return offsetAfter(events, 0, record -> isUpTo(record, pos));
  }

  /** The offset after the table's last event with one of these columns, or zero. */
  long eventsCut(Placement events, Set<String> columns) {
    AtomicLong cut = new AtomicLong();
    if (!columns.isEmpty() && topics.exists(events.topic())) {
      reads.all(
          new TopicPartition(events.topic(), events.partition(0)),
          record -> {
            if (isOwn(record, events) && hasAny(record.value(), columns)) {
              cut.set(record.offset() + 1);
            }
          });
    }
    return cut.get();
  }

  /** The hashes of the blobs to which these tables' records refer, from this offset on. */
  Set<String> blobsFrom(TopicPartition partition, long offset, Set<String> tables) {
    Set<String> hashes = new HashSet<>();
    if (topics.exists(partition.topic())) {
      reads.committed(
          partition,
          offset,
          record -> {
            if (tables.contains(Headers.text(record, Headers.TABLE)) && !isStray(record)) {
              TableTail.print(
                  record.value(),
                  row ->
                      BLOB_IN_JSON.matcher(row).results().forEach(one -> hashes.add(one.group(1))));
            }
            return true;
          });
    }
    return hashes;
  }

  /** By table, what it has below {@code cut}. */
  Map<String, Purge.Taken> below(TopicPartition partition, long cut) {
    Map<String, ConsumerRecord<byte[], byte[]>> last = new HashMap<>();
    Set<String> keyless = new HashSet<>();
    var _ =
        reads.first(
            partition,
            0,
            record -> {
              if (record.offset() < cut && !isStray(record)) {
                String table = Headers.text(record, Headers.TABLE);
                last.put(table, record);
                if (record.key() == null) {
                  keyless.add(table);
                }
              }
              return record.offset() >= cut;
            });
    Map<String, Purge.Taken> tables = new HashMap<>();
    last.forEach((table, record) ->
        tables.put(table, new Purge.Taken(lastSeq(record), keyless.contains(table))));
    return tables;
  }

  /** A stray record, or another table's, says nothing of those around it. */
  private static boolean isOwn(ConsumerRecord<byte[], byte[]> record, Placement table) {
    return Headers.text(record, Headers.TABLE).equals(table.table().toString()) && !isStray(record);
  }

  private boolean isUpTo(ConsumerRecord<byte[], byte[]> record, long pos) {
    return number(record, Headers.POS) <= pos || isOfEarlierEpoch(record);
  }

  private boolean isOfEarlierEpoch(ConsumerRecord<byte[], byte[]> record) {
    boolean isOfTheFirst = Headers.text(record, Headers.EPOCH).isEmpty();
    return (isOfTheFirst ? 1 : number(record, Headers.EPOCH)) < epoch;
  }

  private static boolean addsARow(byte @Nullable [] value) {
    return rows(value).stream().anyMatch(row -> row.path("after").isObject());
  }

  private static boolean isStray(ConsumerRecord<byte[], byte[]> record) {
    return number(record, Headers.SEQ) == Long.MAX_VALUE;
  }

  private static boolean hasAny(byte @Nullable [] value, Set<String> columns) {
    return rows(value).stream()
        .flatMap(row -> Stream.of(row.path("before"), row.path("after")))
        .anyMatch(image -> columns.stream().anyMatch(image::has));
  }

  /** A truncate just before the present copy stays, for the consumers that have old rows. */
  private static boolean isOld(ConsumerRecord<byte[], byte[]> record, long firstSeq) {
    long seq = lastSeq(record);
    return seq < firstSeq - 1 || (seq < firstSeq && !isTruncate(record.value()));
  }

  /** An arrow record can have many rows, and its seq is that of the first. */
  private static long lastSeq(ConsumerRecord<byte[], byte[]> record) {
    boolean hasOneRow = Headers.text(record, RecordSink.LAST_SEQ).isEmpty();
    return number(record, hasOneRow ? Headers.SEQ : RecordSink.LAST_SEQ);
  }

  private static boolean isTruncate(byte @Nullable [] value) {
    List<JsonNode> rows = rows(value);
    return rows.size() == 1 && rows.getFirst().path("op").asString().equals("truncate");
  }

  private static List<JsonNode> rows(byte @Nullable [] value) {
    List<JsonNode> rows = new ArrayList<>();
    TableTail.print(value, row -> rows.add(JsonMapper.shared().readTree(row)));
    // With schemas, a debezium record is wrapped.
    rows.replaceAll(row -> row.has("payload") ? row.path("payload") : row);
    return rows;
  }

  /** The highest there is if the record has none. */
  private static long number(ConsumerRecord<byte[], byte[]> record, Slice name) {
    String text = Headers.text(record, name);
    return text.matches("[0-9]{1,18}") ? Long.parseLong(text) : Long.MAX_VALUE;
  }
}
