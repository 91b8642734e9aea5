package dev.tidemark.kafka.protocol.send;

import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.kafka.common.RefusedWriteException;
import dev.tidemark.kafka.protocol.connection.Appends;
import dev.tidemark.kafka.protocol.connection.BrokerClient;
import dev.tidemark.kafka.protocol.connection.BrokerClientPool;
import dev.tidemark.merge.delivery.Delivery.Written;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Writes each turn into the open transaction, and ends that if the turn ends with a commit. */
public final class Committer implements Sender.Worker {
  private final Transactions transactions;
  private final Runnable recreateTopics;
  private final Consumer<Set<String>> mendTopics;
  private final Writes writes;
  private final Map<TopicPartition, Written> uncommitted = new HashMap<>();
  private final Set<TopicPartition> distrusted = ConcurrentHashMap.newKeySet();

  /**
   * Takes over the link, which is that of the transactions.
   *
   * @param mendTopics is given those that have just had a partition's first record, before its
   *     commit
   */
  public Committer(
      BrokerClient brokerClient,
      BrokerClientPool spareLinks,
      Transactions transactions,
      Runnable recreateTopics,
      Consumer<Set<String>> mendTopics) {
    this.mendTopics = mendTopics;
    this.transactions = transactions;
    this.recreateTopics = recreateTopics;
    writes =
        new Writes(
            brokerClient,
            spareLinks,
            on -> new Appends(on, transactions.id(), recreateTopics),
            transactions::number);
  }

  @Override
  public void work(Sender.Turn turn) {
    transactions.join(turn.queues().keySet(), recreateTopics);
    Map<TopicPartition, Written> stored = Writes.await(writes.store(turn.queues(), turn.release()));
    stored.forEach((at, written) -> uncommitted.merge(at, written, Written::and));
    mendTopicsOf(stored);
    if (turn.commits()) {
      Map<TopicPartition, Long> ends = new HashMap<>();
      uncommitted.forEach((at, written) -> ends.put(at, written.end()));
      transactions.commit(ends);
      uncommitted.clear();
      turn.afterCommit().forEach(Runnable::run);
      // Before the next turn is taken, so that it carries what arrives meanwhile.
      transactions.awaitCompletion();
    }
  }

  /**
   * Commits the pending batch, if there is one, with a marker of the main id in each of these
   * partitions. Returns those that were not denied. Call it only before the first turn.
   */
  public Set<TopicPartition> commitOver(
      Set<TopicPartition> partitions, @Nullable PendingBatch pendingBatch) {
    Set<TopicPartition> allowed = new HashSet<>(partitions);
    while (true) {
      Set<TopicPartition> all = new HashSet<>(allowed);
      Map<TopicPartition, Deque<PendingBatch>> queues = new HashMap<>();
      if (pendingBatch != null) {
        all.add(pendingBatch.partition());
        queues.put(pendingBatch.partition(), new ArrayDeque<>(List.of(pendingBatch)));
      }
      try {
        transactions.join(all, recreateTopics);
      } catch (RefusedWriteException e) {
        if (allowed.removeIf(partition -> partition.topic().equals(e.topic()))) {
          continue;
        }
        throw e;
      }
      if (transactions.isOnSpare()) {
        throw new PipelineException(
            "cannot take over with " + transactions.id() + ": a broker has died");
      }
      work(new Sender.Turn(queues, false, List.of(() -> {}), _ -> {}));
      return allowed;
    }
  }

  /**
   * Has the partition's next record count as its first, as an earlier owner may have died before it
   * looked at the topic. Call it only before the first turn.
   */
  public void distrust(TopicPartition partition) {
    distrusted.add(partition);
  }

  /** Call it before the commit that follows these records, on any thread. */
  void mendTopicsOf(Map<TopicPartition, Written> stored) {
    Set<String> begun = new HashSet<>();
    stored.forEach((at, written) -> {
      if (distrusted.remove(at) || written.offset() == 0) {
        begun.add(at.topic());
      }
    });
    if (!begun.isEmpty()) {
      mendTopics.accept(begun);
    }
  }

  /** Where the open transaction's records are. Call it only between turns. */
  Map<TopicPartition, Written> uncommitted() {
    return Map.copyOf(uncommitted);
  }

  @Override
  public void close() {
    writes.close();
  }
}
