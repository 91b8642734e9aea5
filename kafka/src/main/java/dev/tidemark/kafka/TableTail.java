package dev.tidemark.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.bytes.Slice;
import dev.tidemark.kafka.protocol.batch.Headers;
import dev.tidemark.kafka.protocol.read.CommittedReads;
import dev.tidemark.kafka.topics.Topics;
import dev.tidemark.model.table.Placement;
import dev.tidemark.output.arrow.ArrowCodec;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/** One table's committed records as lines of JSON, lane after lane. For one thread. */
public final class TableTail {
  private final CommittedReads reads;
  private final Topics topics;
  private final Placement placement;
  private final byte[] table;
  private final long[] nextOffsets;

  TableTail(CommittedReads reads, Topics topics, Placement placement) {
    this.reads = reads;
    this.topics = topics;
    this.placement = placement;
    table = placement.table().toString().getBytes(UTF_8);
    nextOffsets = new long[placement.lanes()];
  }

  /** Leaves only each lane's last records to be read. */
  public void skipToLast(int records) {
    for (int lane = 0; lane < nextOffsets.length; lane++) {
      Topics.Extent extent = topics.extent(partition(lane));
      Deque<Long> offsets = new ArrayDeque<>();
      // Offsets also go to commit markers and to other tables, so how far back to look is unknown.
      long from = extent.end();
      for (long span = 2L * records; offsets.size() < records && from > extent.start(); span *= 4) {
        from = extent.end() - span;
        offsets.clear();
        reads.committed(
            partition(lane),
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
      nextOffsets[lane] = offsets.isEmpty() ? extent.end() : offsets.element();
    }
  }

  /** Gives what has been committed since the last call. */
  public void read(Consumer<String> lines) {
    for (int lane = 0; lane < nextOffsets.length; lane++) {
      int current = lane;
      reads.committed(
          partition(lane),
          nextOffsets[lane],
          record -> {
            nextOffsets[current] = record.offset() + 1;
            if (isOwn(record)) {
              print(record.value(), lines);
            }
            return true;
          });
    }
  }

  private TopicPartition partition(int lane) {
    return new TopicPartition(placement.topic(), placement.partition(lane));
  }

  private boolean isOwn(ConsumerRecord<byte[], byte[]> record) {
    Header name = record.headers().lastHeader(Headers.TABLE.text());
    return name != null && Arrays.equals(name.value(), table);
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
