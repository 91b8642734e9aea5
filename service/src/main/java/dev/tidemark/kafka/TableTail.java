package dev.tidemark.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.table.Placement;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Base64;
import java.util.Deque;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;

/** One table's committed records as lines of JSON, lane after lane. For one thread. */
public final class TableTail {
  private final Scans scans;
  private final Topics topics;
  private final Placement placement;
  private final byte[] table;
  private final long[] nextOffsets;

  TableTail(Scans scans, Topics topics, Placement placement) {
    this.scans = scans;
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
        scans.committed(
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
      scans.committed(
          partition(lane),
          nextOffsets[lane],
          record -> {
            nextOffsets[current] = record.offset() + 1;
            if (isOwn(record)) {
              lines.accept(text(record));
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

  /** A tombstone is JSON's null. A binary record is given whole, with its numeric headers. */
  private static String text(ConsumerRecord<byte[], byte[]> record) {
    byte[] value = record.value();
    if (value == null || value.length == 0) {
      return "null";
    }
    if (value[0] == '{') {
      return new String(value, UTF_8);
    }
    StringJoiner fields = new StringJoiner(",", "{", "}");
    for (String name : List.of("seq", "last_seq", "pos")) {
      Header header = record.headers().lastHeader(name);
      if (header != null) {
        fields.add('"' + name + "\":" + new String(header.value(), UTF_8));
      }
    }
    return fields.add("\"arrow\":\"" + Base64.getEncoder().encodeToString(value) + '"').toString();
  }
}
