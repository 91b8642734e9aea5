package dev.tidemark.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.bytes.Slice;
import dev.tidemark.kafka.protocol.batch.Headers;
import dev.tidemark.kafka.protocol.read.CommittedReads;
import dev.tidemark.kafka.topics.Topics;
import dev.tidemark.model.table.Placement;
import dev.tidemark.output.arrow.ArrowCodec;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/** Some tables' committed records as lines of JSON, partition after partition. For one thread. */
public final class TableTail {
  private final CommittedReads reads;
  private final Topics topics;
  private final Set<String> tables = new HashSet<>();
  private final Map<TopicPartition, Long> nextOffsets = new LinkedHashMap<>();

  TableTail(CommittedReads reads, Topics topics, List<Placement> placements) {
    this.reads = reads.skippingDeleted();
    this.topics = topics;
    // One partition of a table may have no topic yet, or none any more.
    Predicate<Placement> hasTopic = placements.size() > 1 ? topics.hasTopic() : _ -> true;
    for (Placement placement : placements.stream().filter(hasTopic).toList()) {
      tables.add(placement.table().toString());
      for (int lane = 0; lane < placement.lanes(); lane++) {
        nextOffsets.put(new TopicPartition(placement.topic(), placement.partition(lane)), 0L);
      }
    }
  }

  /** Leaves only each partition's last records to be read. */
  public void skipToLast(int records) {
    nextOffsets.replaceAll((partition, _) -> offsetOfLast(partition, records));
  }

  /** Gives what has been committed since the last call. */
  public void read(Consumer<String> lines) {
    for (Map.Entry<TopicPartition, Long> next : nextOffsets.entrySet()) {
      reads.committed(
          next.getKey(),
          next.getValue(),
          record -> {
            next.setValue(record.offset() + 1);
            if (isOwn(record)) {
              print(record.value(), lines);
            }
            return true;
          });
    }
  }

  private long offsetOfLast(TopicPartition partition, int records) {
    Topics.Extent extent = topics.extent(partition);
    Deque<Long> offsets = new ArrayDeque<>();
    // Offsets also go to commit markers and to other tables, so how far back to look is unknown.
    long from = extent.end();
    for (long span = 2L * records; offsets.size() < records && from > extent.start(); span *= 4) {
      from = extent.end() - span;
      offsets.clear();
      reads.committed(
          partition,
          from,
          record -> {
            if (record.offset() < extent.end() && isOwn(record)) {
              offsets.add(record.offset());
            }
            if (offsets.size() > records) {
              offsets.remove();
            }
            return record.offset() < extent.end();
          });
    }
    return offsets.isEmpty() ? extent.end() : offsets.element();
  }

  private boolean isOwn(ConsumerRecord<byte[], byte[]> record) {
    Header name = record.headers().lastHeader(Headers.TABLE.text());
    return name != null && name.value() != null && tables.contains(new String(name.value(), UTF_8));
  }

  /** A tombstone is JSON's null. An arrow record gives a line for each of its rows. */
  private static void print(byte @Nullable [] value, Consumer<String> lines) {
    if (value == null || value.length == 0) {
      lines.accept("null");
    } else if (value[0] == '{') {
      lines.accept(new String(value, UTF_8));
    } else {
      ArrowCodec.toJson(Slice.of(value), lines);
    }
  }
}
