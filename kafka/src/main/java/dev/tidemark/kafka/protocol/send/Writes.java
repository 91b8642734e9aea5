package dev.tidemark.kafka.protocol.send;

import static java.util.Objects.requireNonNull;

import dev.tidemark.kafka.common.RefusedWriteException;
import dev.tidemark.kafka.protocol.batch.EncodedBatch;
import dev.tidemark.kafka.protocol.connection.Appends;
import dev.tidemark.kafka.protocol.connection.Outcome;
import dev.tidemark.merge.delivery.Written;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.LongConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;

/** Stores the pending batches of a turn, and lets go of each as soon as it is replicated. */
final class Writes {
  /** A pending batch of which these many records are not yet stored, and where its first is. */
  private record Waiting(PendingBatch batch, long records, long offset) {}

  private Writes() {}

  /**
   * Empties the queues, and returns what each partition has made of its batches.
   *
   * @param seal numbers each batch
   */
  static Map<TopicPartition, Outcome> store(
      Map<TopicPartition, Deque<PendingBatch>> queues,
      BiFunction<TopicPartition, EncodedBatch, MemoryRecords> seal,
      Appends appends,
      LongConsumer release) {
    queues.values().forEach(queue -> queue.forEach(PendingBatch::encodeAhead));
    Map<TopicPartition, Deque<MemoryRecords>> sealed = new HashMap<>();
    Map<TopicPartition, Deque<Waiting>> waiting = new HashMap<>();
    queues.forEach((at, queue) -> {
      while (!queue.isEmpty()) {
        EncodedBatch encoded = queue.getFirst().batch();
        sealed.computeIfAbsent(at, _ -> new ArrayDeque<>()).add(seal.apply(at, encoded));
        waiting
            .computeIfAbsent(at, _ -> new ArrayDeque<>())
            .add(new Waiting(queue.remove(), encoded.records(), Long.MAX_VALUE));
      }
    });
    queues.clear();
    Map<TopicPartition, Outcome> outcomes =
        appends.offer(sealed, (at, part) -> stored(requireNonNull(waiting.get(at)), part, release));
    waiting.values().forEach(refused -> refused.forEach(one -> end(one.batch(), -1, release)));
    return outcomes;
  }

  /** Encodes the batches and hands them back, without numbers. */
  static Outcome leaveOut(
      Deque<PendingBatch> queue, @Nullable RefusedWriteException why, LongConsumer release) {
    List<MemoryRecords> rest = queue.stream().map(batch -> batch.batch().seal()).toList();
    queue.forEach(batch -> end(batch, -1, release));
    return Outcome.leftOut(rest, why);
  }

  private static void stored(Deque<Waiting> waiting, Written part, LongConsumer release) {
    Waiting first = waiting.removeFirst();
    long records = first.records() - (part.end() - part.offset());
    long offset = Math.min(first.offset(), part.offset());
    if (records > 0) {
      waiting.addFirst(new Waiting(first.batch(), records, offset));
    } else {
      end(first.batch(), offset, release);
    }
  }

  private static void end(PendingBatch batch, long offset, LongConsumer release) {
    batch.stored(offset);
    release.accept(batch.bytes());
  }
}
