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
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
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

  /** Gives each partition's last records as of now, and leaves only later ones to be read. */
  public void readLast(int records, Consumer<String> lines) {
    nextOffsets.replaceAll((partition, _) -> readLast(partition, records, lines));
  }

  /** Gives what has been committed since the last call. */
  public void read(Consumer<String> lines) {
    nextOffsets.replaceAll((partition, from) ->
        read(partition, from, Long.MAX_VALUE, record -> print(record.value(), lines)));
  }

  private long readLast(TopicPartition partition, int records, Consumer<String> lines) {
    Topics.Extent extent = topics.extent(partition);
    Deque<Long> offsets = new ArrayDeque<>();
    // Offsets also go to commit markers and to other tables, so how far back to look is unknown.
    long from = extent.end();
    long next = extent.end();
    for (long span = 2L * records; offsets.size() < records && from > extent.start(); span *= 4) {
      from = Math.max(extent.start(), extent.end() - span);
      offsets.clear();
      next =
          read(
              partition,
              from,
              extent.end(),
              record -> {
                offsets.add(record.offset());
                if (offsets.size() > records) {
                  offsets.remove();
                }
              });
    }
    return offsets.isEmpty()
        ? next
        : read(partition, offsets.element(), next, record -> print(record.value(), lines));
  }

  /** Gives the tables' own records, and returns the offset from which to go on. */
  private long read(
      TopicPartition partition,
      long from,
      long below,
      Consumer<ConsumerRecord<byte[], byte[]>> own) {
    AtomicLong next = new AtomicLong(from);
    reads.committed(
        partition,
        from,
        record -> {
          if (record.offset() >= below) {
            return false;
          }
          next.set(record.offset() + 1);
          if (tables.contains(Headers.text(record, Headers.TABLE))) {
            own.accept(record);
          }
          return true;
        });
    return next.get();
  }

  /** A tombstone is JSON's null. An arrow record gives a line for each of its rows. */
  static void print(byte @Nullable [] value, Consumer<String> lines) {
    if (value == null || value.length == 0) {
      lines.accept("null");
    } else if (value[0] == '{') {
      lines.accept(new String(value, UTF_8));
    } else {
      ArrowCodec.toJson(Slice.of(value), lines);
    }
  }
}
