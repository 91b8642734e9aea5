package dev.tidemark.kafka.protocol.send;

import dev.tidemark.kafka.protocol.connection.Appends;
import dev.tidemark.kafka.protocol.connection.BrokerClient;
import dev.tidemark.kafka.protocol.connection.BrokerClientPool;
import dev.tidemark.merge.delivery.Delivery;
import dev.tidemark.merge.delivery.Delivery.Written;
import dev.tidemark.merge.delivery.Destination;
import dev.tidemark.merge.delivery.Offsets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.apache.kafka.common.TopicPartition;

/** Writes each turn into the open transaction, and ends that as {@link Delivery} decides. */
public final class Committer implements Sender.Worker {
  /**
   * What a shard commits besides its output, and how it keeps its topics.
   *
   * @param partitions those of checkpoints, reports and schemas
   * @param offsets makes the pending batch that saves them
   * @param mendTopics is given those that have just had a partition's first record, before its
   *     commit
   */
  public record Bookkeeping(
      Set<TopicPartition> partitions,
      Function<Offsets, PendingBatch> offsets,
      Runnable recreateTopics,
      Consumer<Set<String>> mendTopics) {}

  private final Transactions transactions;
  private final Delivery delivery;
  private final Bookkeeping bookkeeping;
  private final Writes writes;
  private final Map<TopicPartition, Long> uncommittedEnds = new HashMap<>();
  private final Set<TopicPartition> distrusted = ConcurrentHashMap.newKeySet();

  /** Takes over the client, which is that of the transactions. */
  public Committer(
      BrokerClient brokerClient,
      BrokerClientPool spareClients,
      Transactions transactions,
      Delivery delivery,
      Bookkeeping bookkeeping) {
    this.transactions = transactions;
    this.delivery = delivery;
    this.bookkeeping = bookkeeping;
    writes =
        new Writes(
            brokerClient,
            spareClients,
            on -> new Appends(on, transactions.id(), bookkeeping.recreateTopics()),
            transactions::number);
  }

  @Override
  public void work(Sender.Turn turn) {
    delivery.deliver(new Steps(turn));
  }

  /** Commits this and nothing else. Call it only before the first turn. */
  public void commitAlone(PendingBatch pendingBatch) {
    store(
        new HashMap<>(Map.of(pendingBatch.partition(), new ArrayDeque<>(List.of(pendingBatch)))),
        _ -> {});
    commitAnd(List.of());
  }

  /**
   * Has the partition's next record count as its first, as an earlier owner may have died before it
   * looked at the topic. Call it only before the first turn.
   */
  public void distrust(TopicPartition partition) {
    distrusted.add(partition);
  }

  @Override
  public void close() {
    writes.close();
  }

  private Map<TopicPartition, Written> store(
      Map<TopicPartition, Deque<PendingBatch>> queues, LongConsumer release) {
    transactions.join(queues.keySet(), bookkeeping.recreateTopics());
    Map<TopicPartition, Written> stored = Writes.await(writes.store(queues, release));
    Set<String> begun = new HashSet<>();
    stored.forEach((at, written) -> {
      uncommittedEnds.put(at, written.end());
      if (distrusted.remove(at) || written.offset() == 0) {
        begun.add(at.topic());
      }
    });
    if (!begun.isEmpty()) {
      bookkeeping.mendTopics().accept(begun);
    }
    return stored;
  }

  private void commitAnd(List<Runnable> actions) {
    transactions.commit(uncommittedEnds);
    uncommittedEnds.clear();
    actions.forEach(Runnable::run);
    // Before the next turn is taken, so that it carries what arrives meanwhile.
    transactions.awaitCompletion();
  }

  private final class Steps implements Delivery.Turn {
    private final Sender.Turn turn;

    Steps(Sender.Turn turn) {
      this.turn = turn;
    }

    @Override
    public Map<Destination, Written> write() {
      Map<Destination, Written> output = new HashMap<>();
      // A turn with no output goes in one request with its offsets.
      if (!commits() || !bookkeeping.partitions().containsAll(turn.queues().keySet())) {
        store(turn.queues(), turn.release())
            .forEach((partition, written) -> {
              if (!bookkeeping.partitions().contains(partition)) {
                output.put(Destinations.of(partition), written);
              }
            });
      }
      return output;
    }

    @Override
    public boolean commits() {
      return turn.commits();
    }

    @Override
    public void commit(Offsets offsets) {
      turn.add(bookkeeping.offsets().apply(offsets));
      store(turn.queues(), turn.release());
      commitAnd(turn.afterCommit());
    }
  }
}
