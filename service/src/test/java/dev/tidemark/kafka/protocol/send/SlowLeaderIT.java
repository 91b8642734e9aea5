package dev.tidemark.kafka.protocol.send;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Slice;
import dev.tidemark.kafka.Observe;
import dev.tidemark.kafka.common.KafkaOptions;
import dev.tidemark.kafka.protocol.connection.Appends;
import dev.tidemark.kafka.protocol.connection.BrokerClient;
import dev.tidemark.kafka.protocol.connection.Clients;
import dev.tidemark.local.Broker;
import dev.tidemark.testbed.Brokers;
import dev.tidemark.testing.Programs;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One leader waits for a frozen follower, and another has all that it needs. */
class SlowLeaderIT {
  private static final TopicPartition SLOW = new TopicPartition("p.slow", 0);
  private static final TopicPartition QUICK = new TopicPartition("p.quick", 0);
  private static final int FOLLOWER = 2;
  private static final int BATCHES = 30;

  /** The frozen follower stays in sync. */
  private static final Map<String, String> PATIENT =
      Map.of("broker.session.timeout.ms", "600000", "replica.lag.time.max.ms", "600000");

  private static List<Broker> brokers;
  private static Clients clients;

  private final List<Long> slowOffsets = new CopyOnWriteArrayList<>();
  private final List<Long> quickOffsets = new CopyOnWriteArrayList<>();

  @BeforeAll
  static void start(@TempDir Path directory) throws Exception {
    brokers = Brokers.startCluster(directory, 3, PATIENT);
    clients =
        new Clients(new KafkaOptions("p", brokers.getFirst().bootstrap(), Map.of(), 1, false));
    clients
        .admin()
        .createTopics(List.of(topic(SLOW, List.of(0, FOLLOWER)), topic(QUICK, List.of(1))))
        .all()
        .get();
  }

  @AfterAll
  static void stop() {
    clients.close();
    brokers.forEach(Broker::close);
  }

  @Test
  void aTurnGoesOnAtTheQuickLeader() {
    try (BrokerClient client = clients.brokerClient("owner")) {
      requireQuickLeaderToGoOn(batches -> {
        Map<TopicPartition, Deque<PendingBatch>> queues = new HashMap<>();
        batches.forEach(
            batch -> queues.computeIfAbsent(batch.partition(), _ -> new ArrayDeque<>()).add(batch));
        Writes.store(
            queues, (_, batch) -> batch.seal(), new Appends(client, null, () -> {}), _ -> {});
      });
    }
  }

  @Test
  void theJournalGoesOnAtTheQuickLeader() {
    var writes = new JournalWrites(clients.brokerClient("relay"), () -> {}, 1 << 20);
    try (Sender sender = new Sender("sender-journal", writes, clients.buffers())) {
      requireQuickLeaderToGoOn(batches -> {
        sender.write(batches);
        sender.awaitEmpty();
      });
    }
  }

  private void requireQuickLeaderToGoOn(Consumer<List<PendingBatch>> store) {
    store.accept(List.of(batch(SLOW, new ArrayList<>()), batch(QUICK, new ArrayList<>())));
    List<PendingBatch> batches = new ArrayList<>();
    for (int number = 0; number < BATCHES; number++) {
      batches.add(batch(SLOW, slowOffsets));
      batches.add(batch(QUICK, quickOffsets));
    }
    long follower = brokers.get(FOLLOWER).process().pid();
    Programs.signal(follower, "STOP");
    var stored =
        CompletableFuture.runAsync(
            () -> store.accept(batches), Thread.ofPlatform().daemon()::start);
    try {
      Observe.await(() -> quickOffsets.size() == BATCHES);
      assertThat(slowOffsets).isEmpty();
    } finally {
      Programs.signal(follower, "CONT");
    }
    stored.join();
    assertThat(slowOffsets).hasSize(BATCHES).isSorted();
    assertThat(quickOffsets).isSorted();
  }

  private static NewTopic topic(TopicPartition partition, List<Integer> replicas) {
    return new NewTopic(partition.topic(), Map.of(0, replicas))
        .configs(Map.of("min.insync.replicas", "1"));
  }

  private static PendingBatch batch(TopicPartition partition, List<Long> offsets) {
    PendingBatch batch = new PendingBatch(partition, Compression.NONE, Runnable::run);
    batch.add(1, false, builder -> builder.add(null, Slice.utf8("x")));
    batch.keepAlone();
    batch.whenStored(offsets::add);
    return batch;
  }
}
