package dev.tidemark.kafka.protocol.send;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Slice;
import dev.tidemark.kafka.Observe;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.kafka.common.KafkaOptions;
import dev.tidemark.kafka.protocol.connection.Appends;
import dev.tidemark.kafka.protocol.connection.BrokerClient;
import dev.tidemark.kafka.protocol.connection.Clients;
import dev.tidemark.kafka.protocol.connection.Futures;
import dev.tidemark.local.Broker;
import dev.tidemark.testbed.Brokers;
import dev.tidemark.testing.Programs;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.DescribeProducersOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WritesIT {
  private static final String ID = "p._shard-0";
  private static final TopicPartition PARTITION = new TopicPartition("p.t", 0);
  private static final long BATCHES = 60;

  /** The transaction outlives the other two brokers. */
  private static final Map<String, String> LONE_COORDINATOR =
      Map.of(
          "transaction.state.log.num.partitions", "1",
          "transaction.state.log.replication.factor", "1",
          "transaction.state.log.min.isr", "1");

  private final List<Long> offsets = new CopyOnWriteArrayList<>();

  @Test
  void batchesThatDieWithTheirLeaderAreSentAgain(@TempDir Path directory) throws Exception {
    List<Broker> brokers = Brokers.startCluster(directory, 3, LONE_COORDINATOR);
    var options = new KafkaOptions("p", brokers.getFirst().bootstrap(), Map.of(), 1, false);
    try (Pipeline pipeline = Pipeline.open(options);
        Clients clients = new Clients(options);
        BrokerClient own = clients.brokerClient("owner")) {
      var owner =
          new Transactions(own, ID, 900_000, new ProducerFencer.Past(Set::of, Assertions::fail));
      int coordinator =
          clients.admin().describeTransactions(List.of(ID)).description(ID).get().coordinatorId();
      int leader = (coordinator + 1) % 3;
      int follower = (coordinator + 2) % 3;
      NewTopic topic =
          new NewTopic(PARTITION.topic(), Map.of(0, List.of(leader, follower)))
              .configs(Map.of("min.insync.replicas", "1"));
      clients.admin().createTopics(List.of(topic)).all().get();
      owner.join(List.of(PARTITION), () -> {});
      store(own, owner, 0, 1);

      Programs.signal(brokers.get(follower).process().pid(), "STOP");
      // The fetch that it has left waiting ends empty.
      Programs.sleep(Duration.ofSeconds(1));
      var stored =
          CompletableFuture.runAsync(
              () -> store(own, owner, 1, BATCHES), Thread.ofPlatform().daemon()::start);
      Observe.await(() -> lastSequence(clients, leader) == 5);
      assertThat(offsets).containsExactly(0L);
      Programs.signal(brokers.get(leader).process().pid(), "KILL");
      Programs.signal(brokers.get(follower).process().pid(), "CONT");
      stored.get();
      owner.commit(Map.of(PARTITION, BATCHES));
      owner.settle();

      List<Long> all = LongStream.range(0, BATCHES).boxed().toList();
      assertThat(offsets).isEqualTo(all);
      assertThat(Observe.committed(pipeline, PARTITION.topic(), 0))
          .map(record -> Long.parseLong(new String(record.value(), UTF_8)))
          .isEqualTo(all);
    } finally {
      brokers.forEach(Broker::close);
    }
  }

  private void store(BrokerClient client, Transactions owner, long from, long to) {
    Deque<PendingBatch> batches = new ArrayDeque<>();
    for (long number = from; number < to; number++) {
      Slice value = Slice.utf8(String.valueOf(number));
      PendingBatch batch = new PendingBatch(PARTITION, Compression.NONE, Runnable::run);
      batch.add(value.length(), false, builder -> builder.add(null, value));
      batch.whenStored(offsets::add);
      batches.add(batch);
    }
    Writes.store(
        new HashMap<>(Map.of(PARTITION, batches)),
        owner::number,
        new Appends(client, ID, () -> {}),
        _ -> {});
  }

  private static int lastSequence(Clients clients, int leader) {
    var asked =
        clients
            .admin()
            .describeProducers(List.of(PARTITION), new DescribeProducersOptions().brokerId(leader));
    return Futures.await("look", asked.partitionResult(PARTITION))
        .activeProducers()
        .getFirst()
        .lastSequence();
  }
}
