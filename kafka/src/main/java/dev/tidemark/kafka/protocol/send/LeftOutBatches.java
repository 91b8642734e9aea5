package dev.tidemark.kafka.protocol.send;

import dev.tidemark.kafka.protocol.batch.LooseRecord;
import dev.tidemark.merge.delivery.Destination;
import dev.tidemark.merge.delivery.Outlet.Item;
import dev.tidemark.merge.delivery.Track;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.apache.kafka.common.record.internal.MemoryRecords;

/**
 * The batches of a turn whose records must go one by one. Opened, they can take a hundred times
 * their size, so only a portion is open at a time. The sender holds each batch until it has been
 * opened, which makes the merger wait for parking as it does for sending.
 */
final class LeftOutBatches {
  private record Batch(Destination to, MemoryRecords records) {
    long heldBytes() {
      return records.buffer().capacity();
    }
  }

  private final LongConsumer release;
  private final long portionBytes;
  private final Deque<Batch> batches = new ArrayDeque<>();
  private List<Item<LooseRecord>> portion = new ArrayList<>();
  private long openBytes;

  /** {@code release} is as in {@link Sender.Turn}. */
  LeftOutBatches(LongConsumer release, long portionBytes) {
    this.release = release;
    this.portionBytes = portionBytes;
  }

  /** Takes batches that the sender no longer counts. */
  void add(Destination to, List<MemoryRecords> rest) {
    for (MemoryRecords records : rest) {
      batches.add(new Batch(to, records));
      release.accept(-batches.getLast().heldBytes());
    }
  }

  void take(Consumer<List<Item<LooseRecord>>> portions) {
    while (!batches.isEmpty()) {
      Batch batch = batches.remove();
      LooseRecord.forEach(
          batch.records(),
          record -> {
            portion.add(new Item<>(new Track(batch.to(), record.table()), record, record.bytes()));
            openBytes += record.bytes();
            if (openBytes >= portionBytes) {
              endPortion(portions);
            }
          });
      release.accept(batch.heldBytes());
    }
    endPortion(portions);
  }

  private void endPortion(Consumer<List<Item<LooseRecord>>> portions) {
    if (!portion.isEmpty()) {
      portions.accept(portion);
      portion = new ArrayList<>();
      openBytes = 0;
    }
  }
}
