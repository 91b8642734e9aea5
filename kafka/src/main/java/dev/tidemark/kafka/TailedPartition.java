package dev.tidemark.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.bytes.Slice;
import dev.tidemark.kafka.protocol.batch.Headers;
import dev.tidemark.kafka.protocol.read.CommittedReads;
import dev.tidemark.kafka.topics.Topics;
import dev.tidemark.model.table.Placement;
import dev.tidemark.output.RecordSink;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Reads some tables' records from one partition, a few at a time. Lanes that share it are not in
 * order among each other, so each has a queue, and one reading fills all that have room.
 */
final class TailedPartition {
  private static final int RECORD_BYTES = 128;

  /** Where a record stands in its table. What it does not say counts as the least. */
  record Place(long epoch, long pos, long number) implements Comparable<Place> {
    static final Place END = new Place(Long.MAX_VALUE, 0, 0);
    private static final Comparator<Place> ORDER =
        Comparator.comparingLong(Place::epoch)
            .thenComparingLong(Place::pos)
            .thenComparingLong(Place::number);

    static Place of(ConsumerRecord<?, ?> record) {
      return new Place(
          Math.max(1, number(record, Headers.EPOCH)),
          number(record, Headers.POS),
          number(record, Headers.NUMBER));
    }

    private static long number(ConsumerRecord<?, ?> record, Slice header) {
      String text = Headers.text(record, header);
      try {
        return text.isEmpty() ? 0 : Long.parseLong(text);
      } catch (NumberFormatException e) {
        return 0;
      }
    }

    @Override
    public int compareTo(Place other) {
      return ORDER.compare(this, other);
    }
  }

  @SuppressWarnings("ArrayRecordComponent")
  record Item(Place place, byte @Nullable [] value, String steps, Queue queue) {
    long bytes() {
      return (long) RECORD_BYTES + (value == null ? 0 : value.length) + steps.length();
    }
  }

  /** The records of one lane of a table that has several, or those of all other tables. */
  final class Queue {
    private final Deque<Item> items = new ArrayDeque<>();
    private long bytes;
    private long nextOffset = end;

    /** Empty at the end. It reads about {@code shareBytes} ahead. */
    Optional<Item> peek(long shareBytes) {
      if (items.isEmpty() && nextOffset < end) {
        fill(this, shareBytes);
      }
      if (!items.isEmpty() && !items.element().steps.isEmpty()) {
        splitHead();
      }
      return Optional.ofNullable(items.peek());
    }

    /** Other lanes' changes lie between the rows of this arrow record. */
    private void splitHead() {
      Item head = items.element();
      remove();
      List<String> rows = new ArrayList<>();
      TableTail.print(head.value, rows::add);
      long[] numbers =
          Arrays.stream((head.place.number + "," + head.steps).split(",", -1))
              .mapToLong(Long::parseLong)
              .toArray();
      Arrays.parallelPrefix(numbers, Long::sum);
      for (int row = rows.size() - 1; row >= 0; row--) {
        items.push(
            new Item(
                new Place(head.place.epoch, head.place.pos, numbers[row]),
                rows.get(row).getBytes(UTF_8),
                "",
                this));
        bytes += items.element().bytes();
      }
    }

    void remove() {
      bytes -= items.remove().bytes();
    }
  }

  private record Name(String table, String lane) {}

  private final CommittedReads reads;
  private final TopicPartition partition;
  private final Set<String> tables = new HashSet<>();
  private final SequencedMap<Name, Queue> queues = new LinkedHashMap<>();
  private long end;

  TailedPartition(CommittedReads reads, TopicPartition partition) {
    this.reads = reads;
    this.partition = partition;
  }

  void add(Placement placement, int lane) {
    String table = placement.table().toString();
    tables.add(table);
    queues.putIfAbsent(
        placement.lanes() > 1 ? new Name(table, Integer.toString(lane)) : new Name("", ""),
        new Queue());
  }

  Collection<Queue> queues() {
    return queues.values();
  }

  void endAt(Topics.Extent extent) {
    end = extent.end();
    for (Queue queue : queues.values()) {
      // The topic may have been made again.
      queue.nextOffset = queue.nextOffset > end ? extent.start() : queue.nextOffset;
    }
  }

  /** Passes over all but the last records. */
  void keepLast(int records, Topics.Extent extent) {
    end = extent.end();
    Deque<Long> offsets = new ArrayDeque<>();

    // Offsets also go to commit markers and to other tables, so how far back to look is unknown.
    long from = end;
    for (long span = 2L * records; offsets.size() < records && from > extent.start(); span *= 4) {
      from = Math.max(extent.start(), end - span);
      offsets.clear();
      read(
          from,
          record -> {
            offsets.add(record.offset());
            if (offsets.size() > records) {
              offsets.remove();
            }
            return true;
          });
    }
    queues
        .values()
        .forEach(queue -> queue.nextOffset = offsets.isEmpty() ? end : offsets.element());
  }

  private void fill(Queue sought, long shareBytes) {
    long from = sought.nextOffset;
    Set<Queue> served = new HashSet<>(queues.values());
    served.removeIf(queue -> queue.nextOffset < from);

    read(
        from,
        record -> {
          Queue queue = queueOf(record);
          if (served.contains(queue) && record.offset() >= queue.nextOffset) {
            if (queue.bytes > shareBytes) {
              queue.nextOffset = record.offset();
              served.remove(queue);
            } else {
              queue.items.add(
                  new Item(
                      Place.of(record),
                      record.value(),
                      Headers.text(record, RecordSink.NUMBER_STEPS),
                      queue));
              queue.bytes += queue.items.getLast().bytes();
            }
          }
          return served.contains(sought);
        });

    long reached = served.contains(sought) ? end : sought.nextOffset;
    served.forEach(queue -> queue.nextOffset = Math.max(queue.nextOffset, reached));
  }

  private Queue queueOf(ConsumerRecord<byte[], byte[]> record) {
    String lane = Headers.text(record, Headers.LANE);
    Name name = new Name(lane.isEmpty() ? "" : Headers.text(record, Headers.TABLE), lane);
    return queues.getOrDefault(name, queues.firstEntry().getValue());
  }

  /** Visits the tables' own records, until the end or until the visitor returns false. */
  private void read(long from, Predicate<ConsumerRecord<byte[], byte[]>> visitor) {
    reads.committed(
        partition,
        from,
        record ->
            record.offset() < end
                && (!tables.contains(Headers.text(record, Headers.TABLE)) || visitor.test(record)));
  }
}
