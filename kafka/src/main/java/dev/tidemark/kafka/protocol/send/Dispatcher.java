package dev.tidemark.kafka.protocol.send;

import dev.tidemark.kafka.protocol.connection.Appends;
import dev.tidemark.kafka.protocol.connection.BrokerClient;
import dev.tidemark.kafka.protocol.connection.Clients;
import dev.tidemark.merge.delivery.Delivery;
import dev.tidemark.merge.delivery.Delivery.Written;
import dev.tidemark.merge.delivery.Destination;
import dev.tidemark.merge.delivery.Offsets;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Carries a shard's turns out as {@link Delivery} decides. It has plain batches stored, and hands
 * all else to a second sender, so that a commit holds up no later batch.
 */
public final class Dispatcher implements Sender.Worker {
  /**
   * What a shard commits besides its output.
   *
   * @param partitions those of checkpoints, reports and schemas, which take no plain batches
   * @param offsets makes the pending batch that saves them
   * @param described gives the partitions of the tables that have had a schema since it was asked
   */
  public record Bookkeeping(
      Set<TopicPartition> partitions,
      Function<Offsets, PendingBatch> offsets,
      Supplier<Set<TopicPartition>> described) {}

  private final Delivery delivery;
  private final Bookkeeping bookkeeping;
  private final Committer committer;
  private final Sender commits;
  private final BrokerClient brokerClient;
  private final Writes writes;

  /** Takes over the link and the committer. */
  public Dispatcher(
      Delivery delivery,
      Bookkeeping bookkeeping,
      Committer committer,
      Transactions transactions,
      BrokerClient brokerClient,
      Clients clients,
      Runnable recreateTopics) {
    this.delivery = delivery;
    this.bookkeeping = bookkeeping;
    this.committer = committer;
    this.brokerClient = brokerClient;
    commits = new Sender("committer", committer, clients.buffers());
    writes =
        new Writes(
            brokerClient,
            clients.brokerClients(),
            on ->
                new Appends(on, null, recreateTopics)
                    .under(delivery.lease(), () -> transactions.isCurrent(on)),
            transactions::numberPlain);
  }

  @Override
  public void work(Sender.Turn turn) {
    delivery.deliver(new Steps(turn));
  }

  @Override
  public boolean canResume() {
    return delivery.canResume();
  }

  @Override
  public void resume() {
    delivery.resume();
  }

  @Override
  public void check() {
    commits.check();
  }

  @Override
  public void close() {
    commits.close();
    writes.close();
  }

  private Map<Destination, Written> output(Map<TopicPartition, Written> all) {
    Map<Destination, Written> output = new HashMap<>();
    all.forEach((partition, written) -> {
      if (!bookkeeping.partitions().contains(partition)) {
        output.put(Destinations.of(partition), written);
      }
    });
    return output;
  }

  /** What stays in the turn's queues goes to the second sender at its end, all at once. */
  private final class Steps implements Delivery.Turn {
    private final Sender.Turn turn;
    private CompletableFuture<Map<TopicPartition, Written>> plain = new CompletableFuture<>();

    Steps(Sender.Turn turn) {
      this.turn = turn;
    }

    @Override
    public boolean isWithheld() {
      return turn.withheld();
    }

    @Override
    public boolean commits() {
      return turn.commits();
    }

    @Override
    public Set<Destination> destinations() {
      Set<TopicPartition> described = turn.withheld() ? bookkeeping.described().get() : Set.of();
      return Stream.concat(turn.queues().keySet().stream(), described.stream())
          .filter(partition -> !bookkeeping.partitions().contains(partition))
          .map(Destinations::of)
          .collect(Collectors.toSet());
    }

    @Override
    public Map<Destination, Offsets.Next> ends(Set<Destination> destinations) {
      return Destinations.ends(brokerClient, destinations);
    }

    @Override
    public void writePlain() {
      commits.check();
      Map<TopicPartition, Deque<PendingBatch>> output = new HashMap<>(turn.queues());
      output.keySet().removeAll(bookkeeping.partitions());
      turn.queues().keySet().retainAll(bookkeeping.partitions());
      plain = writes.store(output, turn.release());
      // A release wakes the sender's thread.
      var _ = plain.whenComplete((_, _) -> turn.release().accept(0));
    }

    @Override
    public boolean isAnswered() {
      return plain.isDone();
    }

    @Override
    public Map<Destination, Written> awaitPlain() {
      Map<TopicPartition, Written> stored = Writes.await(plain);
      committer.mendTopicsOf(stored);
      handOverUnlessItCommits();
      return output(stored);
    }

    @Override
    public void writeInTransaction() {
      handOverUnlessItCommits();
    }

    @Override
    public Map<Destination, Written> awaitTransaction() {
      if (!bookkeeping.partitions().containsAll(turn.queues().keySet())) {
        handOver(List.of(), null);
      }
      commits.awaitIdle();
      return output(committer.uncommitted());
    }

    @Override
    public void commit(Offsets offsets, Runnable then) {
      handOver(
          List.of(bookkeeping.offsets().apply(offsets)),
          () -> {
            then.run();
            turn.afterCommit().forEach(Runnable::run);
          });
    }

    @Override
    public void awaitCommits() {
      commits.awaitIdle();
    }

    private void handOverUnlessItCommits() {
      if (!turn.commits()) {
        handOver(List.of(), null);
      }
    }

    private void handOver(List<PendingBatch> more, @Nullable Runnable afterCommit) {
      List<PendingBatch> pendingBatches = new ArrayList<>();
      turn.queues().values().forEach(pendingBatches::addAll);
      turn.queues().clear();
      long bytes = pendingBatches.stream().mapToLong(PendingBatch::bytes).sum();
      pendingBatches.addAll(more);
      if (afterCommit == null) {
        commits.write(pendingBatches);
      } else {
        commits.commit(pendingBatches, afterCommit);
      }
      pendingBatches.clear();
      commits.awaitRoom();
      turn.release().accept(bytes);
    }
  }
}
