package dev.tidemark.kafka.protocol.send;

import dev.tidemark.bytes.LargeRowLock;
import dev.tidemark.kafka.protocol.batch.LooseRecord;
import dev.tidemark.kafka.protocol.connection.Destinations;
import dev.tidemark.kafka.protocol.connection.MemoryLimits;
import dev.tidemark.kafka.protocol.connection.Outcome;
import dev.tidemark.merge.delivery.Delivery;
import dev.tidemark.merge.delivery.Destination;
import dev.tidemark.merge.delivery.Manifest;
import dev.tidemark.merge.delivery.Offsets;
import dev.tidemark.merge.delivery.Outlet;
import dev.tidemark.merge.delivery.Written;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.apache.kafka.common.TopicPartition;

/** Carries a shard's turns out as {@link Delivery} decides. It takes over the transaction. */
public record Committer(
    Delivery<LooseRecord> delivery,
    OpenTransaction transaction,
    Bookkeeping bookkeeping,
    MemoryLimits buffers)
    implements Sender.Worker {
  /**
   * What a shard commits besides its output.
   *
   * @param reports is written last, when it is known what has been parked
   * @param offsets makes the pending batch that saves them, with the manifest
   */
  public record Bookkeeping(
      TopicPartition checkpoints,
      TopicPartition schemas,
      TopicPartition reports,
      BiFunction<Offsets, Manifest, PendingBatch> offsets) {
    public List<TopicPartition> all() {
      return List.of(checkpoints, schemas, reports);
    }

    private List<TopicPartition> last() {
      return List.of(checkpoints, reports);
    }
  }

  /** A large row may yet be parked, so its merger keeps the {@link LargeRowLock} to the end. */
  @Override
  public void work(Sender.Turn turn) {
    AtomicLong largeBytes = new AtomicLong();
    LongConsumer release =
        bytes -> {
          if (LargeRowLock.isLarge(bytes)) {
            largeBytes.addAndGet(bytes);
          } else {
            turn.release().accept(bytes);
          }
        };
    try {
      delivery.deliver(new Steps(new Sender.Turn(turn.queues(), turn.afterCommit(), release)));
    } finally {
      LargeRowLock.giveBack();
    }
    turn.release().accept(largeBytes.get());
  }

  @Override
  public boolean isInLastStep() {
    return transaction.isCompleting();
  }

  @Override
  public void close() {
    transaction.close();
  }

  private final class Steps implements Delivery.Turn<LooseRecord> {
    private final Sender.Turn turn;
    private final LeftOutBatches rest;

    Steps(Sender.Turn turn) {
      this.turn = turn;
      rest = new LeftOutBatches(turn.release(), buffers.looseBytes());
    }

    @Override
    public Map<Destination, Written> write(Set<Destination> leftOut) {
      Map<Destination, Written> written = new HashMap<>();
      for (TopicPartition partition : Destinations.partitions(leftOut)) {
        Deque<PendingBatch> queue = turn.queues().remove(partition);
        if (queue != null) {
          note(partition, Writes.leaveOut(queue, null, turn.release()), written);
        }
      }
      // A turn with only a checkpoint and a report goes in one request with its offsets.
      if (!commits() || !bookkeeping.last().containsAll(turn.queues().keySet())) {
        Map<TopicPartition, Deque<PendingBatch>> now = new HashMap<>(turn.queues());
        now.remove(bookkeeping.reports());
        turn.queues().keySet().retainAll(Set.of(bookkeeping.reports()));
        transaction
            .offer(now, turn.queues().keySet(), turn.release())
            .forEach((partition, outcome) -> note(partition, outcome, written));
      }
      return written;
    }

    private void note(
        TopicPartition partition, Outcome outcome, Map<Destination, Written> written) {
      if (bookkeeping.all().contains(partition)) {
        outcome.orThrow();
      }
      // Schemas are counted as output is, as nothing else shows that their last ones are lost.
      if (!bookkeeping.last().contains(partition)) {
        Destination to = Destinations.of(partition);
        written.compute(to, (_, _) -> outcome.written());
        rest.add(to, outcome.rest());
      }
    }

    @Override
    public void takeRest(Consumer<List<Outlet.Item<LooseRecord>>> portions) {
      rest.take(portions);
    }

    @Override
    public boolean commits() {
      return turn.commits();
    }

    @Override
    public void commit(Offsets offsets) {
      turn.add(
          bookkeeping
              .offsets()
              .apply(offsets, transaction.manifest(turn.queues(), /* finishes= */ false)));
      transaction.store(turn.queues(), turn.release());
      transaction.commit(turn.afterCommit());
    }
  }
}
