package dev.tidemark.kafka.protocol.connection;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Slice;
import dev.tidemark.kafka.common.RefusedWriteException;
import dev.tidemark.kafka.protocol.batch.BatchBuilder;
import dev.tidemark.merge.delivery.Written;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;

/** Runs the write against a model of a partition, whose faults a seed draws. */
class PartitionWriteTest {
  private static final int SEEDS = 3000;
  private static final int FOREIGN = -1;

  @Test
  void lostLeadersAndAnswersCostOnlyResends() {
    int lostBatches = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      Run run = new Run(seed, false);
      assertThat(run.completes()).as("seed %d", seed).isTrue();
      lostBatches += run.lostBatches;
    }
    assertThat(lostBatches).isGreaterThan(SEEDS);
  }

  @Test
  void refusalsAndForgetfulLeadersMayEndTheTransactionButLeaveNoHole() {
    assertThat(IntStream.range(0, SEEDS).filter(seed -> new Run(seed, true).completes()).count())
        .isStrictlyBetween(SEEDS / 2L, (long) SEEDS);
  }

  private record Batch(int sequence, int records, int offset) {
    IntStream numbers() {
      return IntStream.range(sequence, sequence + records);
    }
  }

  private static final class Run {
    private final SplittableRandom random;
    private final boolean isHarsh;
    private final int refusedRecord;

    /** The producer has written these, so long ago that no replica knows of it. */
    private final int forgottenRecords;

    private final PartitionWrite write;
    private final List<Batch> log = new ArrayList<>();
    private int total;
    private int replicated;
    private int confirmedRecords;
    private int lostBatches;

    Run(int seed, boolean isHarsh) {
      random = new SplittableRandom(seed);
      this.isHarsh = isHarsh;
      forgottenRecords = isHarsh ? random.nextInt(2) : 0;
      Deque<MemoryRecords> batches = new ArrayDeque<>();
      for (int left = random.nextInt(1, 20); left > 0; left--) {
        BatchBuilder batch = new BatchBuilder(Compression.NONE, 0);
        int records = random.nextInt(1, 5);
        IntStream.range(0, records).forEach(_ -> batch.add(null, Slice.utf8("x")));
        batches.add(batch.build().seal(1, (short) 0, forgottenRecords + total));
        total += records;
      }
      refusedRecord = isHarsh ? random.nextInt(2 * total) : total;
      write = new PartitionWrite(new TopicPartition("t", 0), batches, this::confirmed);
    }

    /** False if the transaction would be aborted. */
    boolean completes() {
      try {
        while (!write.isDone()) {
          if (!send(write.needsReplicas())) {
            return false;
          }
        }
      } catch (RefusedWriteException inDoubt) {
        return false;
      }
      assertThat(numbers(log.size()).filter(number -> number != FOREIGN).toArray())
          .isEqualTo(IntStream.range(0, confirmedRecords).toArray());
      assertThat(confirmedRecords).isEqualTo(Math.min(total, refusedRecord));
      assertThat(write.outcome().rest().stream().flatMapToInt(part -> of(part).numbers()).toArray())
          .isEqualTo(IntStream.range(confirmedRecords, total).toArray());
      return true;
    }

    private boolean send(boolean toAll) {
      assertThat(write.fit(Integer.MAX_VALUE)).isTrue();
      write.sent();
      drawFault();
      Batch sent = of(write.next());
      List<Batch> known = log.stream().filter(one -> one.sequence() != FOREIGN).toList().reversed();
      Batch stored =
          known.stream()
              .limit(5)
              .filter(one -> one.sequence() == sent.sequence() && one.records() == sent.records())
              .findAny()
              .orElse(sent);
      if (sent.numbers().anyMatch(number -> number == refusedRecord)) {
        return reject(Errors.MESSAGE_TOO_LARGE);
      } else if (stored.equals(sent)) {
        if (!known.isEmpty()
            && known.getFirst().sequence() + known.getFirst().records() != sent.sequence()) {
          return reject(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
        }
        log.add(sent);
      }
      if (random.nextInt(8) > 0) {
        replicated = Math.max(replicated, toAll ? log.indexOf(stored) + 1 : 0);
        write.stored(1, stored.offset(), toAll);
      }
      return true;
    }

    private boolean reject(Errors error) {
      write.rejected();
      return write.handles(error);
    }

    private void drawFault() {
      if (random.nextInt(6) == 0) {
        replicated = random.nextInt(replicated, log.size() + 1);
        lostBatches += log.size() - replicated;
        log.subList(replicated, log.size()).clear();
      } else if (!isHarsh && random.nextInt(10) == 0) {
        log.add(new Batch(FOREIGN, 1, end()));
      }
    }

    private void confirmed(Written at) {
      int[] lasting = numbers(replicated).toArray();
      for (int offset = (int) at.offset(); offset < at.end(); offset++) {
        assertThat(lasting[offset]).isEqualTo(confirmedRecords++);
      }
    }

    private Batch of(MemoryRecords part) {
      return new Batch(
          part.firstBatch().baseSequence() - forgottenRecords,
          part.firstBatch().countOrNull(),
          end());
    }

    private int end() {
      return (int) numbers(log.size()).count();
    }

    private IntStream numbers(int batches) {
      return log.stream().limit(batches).flatMapToInt(Batch::numbers);
    }
  }
}
