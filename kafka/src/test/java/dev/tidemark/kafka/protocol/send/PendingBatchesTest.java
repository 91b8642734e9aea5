package dev.tidemark.kafka.protocol.send;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.junit.jupiter.api.Test;

class PendingBatchesTest implements PendingBatches.Outlet {
  private static final long BATCH_BYTES = 1000;

  private final PendingBatches pendingBatches =
      new PendingBatches(this, Compression.NONE, Runnable::run, () -> BATCH_BYTES);
  private final List<Long> writtenBytes = new ArrayList<>();
  private boolean backlog;
  private long endingTurnMillis;

  /** The largest record leaves no room for others under the topic's limit. */
  @Test
  void aPartThatOverfillsABatchGoesAlone() {
    add(400, 400, 5000, 600, 400, 1);
    pendingBatches.commit(() -> {});
    assertThat(writtenBytes).containsExactly(800L, 5000L, 1000L, 1L);
  }

  @Test
  void commitsAreSpacedOnlyWhileOutputIsBulkyOrBackedUp() {
    add(1000);
    assertThat(pendingBatches.commitGapMillis()).isZero();
    add(100 << 20);
    int bulkyMillis = pendingBatches.commitGapMillis();
    backlog = true;
    assertThat(bulkyMillis).isPositive().isLessThan(pendingBatches.commitGapMillis());
    backlog = false;
    pendingBatches.commit(() -> {});
    assertThat(pendingBatches.commitGapMillis()).isZero();
  }

  @Test
  void outputToManyPartitionsStopsGatheringAsALongTurnEnds() {
    for (int partition = 0; partition < 500; partition++) {
      pendingBatches.add(new TopicPartition("t", partition), 1, false, _ -> {});
    }
    endingTurnMillis = 100;
    assertThat(pendingBatches.commitGapMillis()).isEqualTo(250);
    endingTurnMillis = 1000;
    assertThat(pendingBatches.commitGapMillis()).isZero();
  }

  private void add(long... sizes) {
    for (long bytes : sizes) {
      pendingBatches.add(new TopicPartition("t", 0), bytes, false, batch -> batch.add(null, null));
    }
  }

  @Override
  public boolean hasBacklog() {
    return backlog;
  }

  @Override
  public boolean isEndingATurnOf(long millis) {
    return endingTurnMillis >= millis;
  }

  @Override
  public void awaitRoom() {}

  @Override
  public void write(Collection<PendingBatch> sealed) {
    sealed.forEach(pendingBatch -> writtenBytes.add(pendingBatch.bytes()));
  }

  @Override
  public void commit(Collection<PendingBatch> sealed, Runnable then) {
    write(sealed);
  }
}
