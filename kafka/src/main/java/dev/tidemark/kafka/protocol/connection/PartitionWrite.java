package dev.tidemark.kafka.protocol.connection;

import dev.tidemark.kafka.common.RefusedWriteException;
import dev.tidemark.kafka.protocol.batch.BatchSplitter;
import dev.tidemark.merge.delivery.Written;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;

/**
 * One partition's batches, or their parts, of which the first is sent next.
 *
 * <p>A numbered part that another follows needs only the leader's answer. A leader takes a part
 * only after the one before it, and replicas copy its log in order. So a part that they all have
 * vouches for those before it, and only then does any count as stored. If a new leader lacks one,
 * it refuses the next, and they are sent again.
 */
final class PartitionWrite {
  /** A broker knows a resend only among a producer's last five batches. */
  private static final int MOST_UNCONFIRMED = 4;

  /** Kafka's answers to what a batch holds. */
  private static final Set<Errors> OBJECTIONS =
      Set.of(Errors.MESSAGE_TOO_LARGE, Errors.RECORD_LIST_TOO_LARGE, Errors.INVALID_RECORD);

  private record Sent(MemoryRecords part, Written at) {}

  private final TopicPartition partition;
  private final Deque<MemoryRecords> parts;
  private final Consumer<Written> listener;

  /** These may be on their leader alone. */
  private final Deque<Sent> unconfirmed = new ArrayDeque<>();

  private Outcome outcome = Outcome.NONE;

  /** How many copies of the first part have been sent, and may have been stored. */
  private int inDoubt;

  /** How many of the next records are sent again, though a leader may have them. */
  private long repeatedRecords;

  /** The smallest part that was too large. The next write finds out anew, as limits change. */
  private int refusedBytes = Integer.MAX_VALUE;

  /** Takes over the batches. The listener hears of each part, in order, once it is replicated. */
  PartitionWrite(
      TopicPartition partition, Deque<MemoryRecords> batches, Consumer<Written> listener) {
    this.partition = partition;
    parts = batches;
    this.listener = listener;
  }

  TopicPartition partition() {
    return partition;
  }

  boolean isDone() {
    return parts.isEmpty();
  }

  Outcome outcome() {
    return outcome;
  }

  /** A leader that knows nothing of a producer takes any number, so its first part must last. */
  boolean needsReplicas() {
    return parts.size() == 1
        || next().firstBatch().baseSequence() <= 0
        || unconfirmed.size() == MOST_UNCONFIRMED
        || repeatedRecords > 0;
  }

  MemoryRecords next() {
    return parts.getFirst();
  }

  /**
   * Makes the first part fit a request, and smaller than any that the topic has refused if it can
   * be. Returns false if it is refused for that.
   */
  boolean fit(int requestBytes) {
    if (next().sizeInBytes() > requestBytes) {
      // The broker has hung up on it without reading it.
      inDoubt = 0;
    }
    refusedBytes = Math.min(refusedBytes, requestBytes);
    // A broker knows a resend only if it is whole.
    while (repeatedRecords == 0
        && next().sizeInBytes() >= refusedBytes
        && BatchSplitter.records(next()) > 1) {
      cutFirst(next().sizeInBytes() / refusedBytes + 1);
    }
    if (next().sizeInBytes() > requestBytes) {
      refuse(Errors.MESSAGE_TOO_LARGE);
      return false;
    }
    return true;
  }

  void sent() {
    inDoubt++;
  }

  /** The leader has the first part, and so do all in-sync replicas if {@code isReplicated}. */
  void stored(int topicId, long offset, boolean isReplicated) {
    if (!unconfirmed.isEmpty() && unconfirmed.getLast().at().end() != offset) {
      // Another's records lie between, or else the leader has forgotten this producer.
      goBack();
      return;
    }
    int records = BatchSplitter.records(next());
    unconfirmed.add(new Sent(parts.removeFirst(), new Written(topicId, offset, offset + records)));
    inDoubt = 0;
    repeatedRecords = Math.max(0, repeatedRecords - records);
    while (isReplicated && !unconfirmed.isEmpty()) {
      Written at = unconfirmed.removeFirst().at();
      outcome = outcome.and(new Outcome(at, List.of(), null));
      listener.accept(at);
    }
  }

  /** The leader has certainly not stored the copy that was sent last. */
  void rejected() {
    inDoubt--;
  }

  /** Deals with an error that does not pass, or returns false. */
  boolean handles(Errors error) {
    if (OBJECTIONS.contains(error) && BatchSplitter.records(next()) > 1) {
      if (error != Errors.INVALID_RECORD) {
        refusedBytes = next().sizeInBytes();
      }
      cutFirst(2);
    } else if (OBJECTIONS.contains(error) || error == Errors.TOPIC_AUTHORIZATION_FAILED) {
      refuse(error);
    } else if (error == Errors.OUT_OF_ORDER_SEQUENCE_NUMBER && !unconfirmed.isEmpty()) {
      goBack();
    } else {
      return false;
    }
    return true;
  }

  /** A transaction cannot go on without knowing whether it has a record, so it ends there. */
  private void refuse(Errors error) {
    if (!unconfirmed.isEmpty()) {
      // Nothing is left to vouch for them.
      goBack();
      return;
    }
    var refusal = new RefusedWriteException(List.of(partition.topic()), error.exception());
    if ((inDoubt > 0 || repeatedRecords > 0) && next().firstBatch().isTransactional()) {
      throw refusal;
    }
    outcome = outcome.and(Outcome.leftOut(List.copyOf(parts), refusal));
    parts.clear();
  }

  private void goBack() {
    repeatedRecords = inDoubt > 0 ? BatchSplitter.records(next()) : 0;
    inDoubt = 0;
    while (!unconfirmed.isEmpty()) {
      parts.addFirst(unconfirmed.removeLast().part());
      repeatedRecords += BatchSplitter.records(next());
    }
  }

  private void cutFirst(int into) {
    BatchSplitter.cut(parts.removeFirst(), into).reversed().forEach(parts::addFirst);
  }
}
