package dev.tidemark.kafka.protocol.send;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Slice;
import dev.tidemark.kafka.protocol.connection.MemoryLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.junit.jupiter.api.Test;

class SenderMemoryTest {
  private static final TopicPartition PARTITION = new TopicPartition("orders", 0);
  private static final int BATCH_BYTES = 1 << 20;

  /** Its senders share 16 MiB. */
  private final MemoryLimits limits = new MemoryLimits(256 << 20);

  private final Semaphore turns = new Semaphore(0);
  private final List<Runnable> encoders = new ArrayList<>();

  @Test
  void aBatchCountsAtItsCompressedSizeOnceItIsEncoded() {
    try (Sender sender = sender()) {
      write(sender, 12);
      assertThat(sender.isFilling()).isTrue();
      encoders.forEach(Runnable::run);
      assertThat(sender.isFilling()).isFalse();
      assertThat(sender.holds(1)).isTrue();
      turns.release(12);
      sender.awaitEmpty();
    }
  }

  @Test
  void aSenderThatStopsTheReadsStillHasRoomForChanges() {
    try (Sender sender = sender()) {
      write(sender, 9);
      assertThat(sender.isFilling()).isTrue();
      assertThat(limits.hasRoom(9L * BATCH_BYTES)).isTrue();
      write(sender, 8);
      assertThat(limits.hasRoom(17L * BATCH_BYTES)).isFalse();
    }
  }

  private void write(Sender sender, int batches) {
    Slice row = Slice.utf8("x".repeat(1024));
    for (int count = 0; count < batches; count++) {
      PendingBatch batch = new PendingBatch(PARTITION, Compression.zstd().build(), encoders::add);
      for (int bytes = 0; bytes < BATCH_BYTES; bytes += row.length()) {
        batch.add(row.length(), true, builder -> builder.add(null, row));
      }
      batch.encodeAhead();
      sender.write(List.of(batch));
    }
  }

  /** Stores a turn only when the test lets it. */
  private Sender sender() {
    Sender.Worker worker =
        new Sender.Worker() {
          @Override
          public void work(Sender.Turn turn) {
            try {
              turns.acquire();
            } catch (InterruptedException e) {
              throw new IllegalStateException(e);
            }
            turn.queues()
                .values()
                .forEach(queue -> queue.forEach(batch -> turn.release().accept(batch.bytes())));
          }

          @Override
          public void close() {}
        };
    return new Sender("sender", worker, limits);
  }
}
