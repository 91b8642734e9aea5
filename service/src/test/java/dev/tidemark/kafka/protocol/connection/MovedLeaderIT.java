package dev.tidemark.kafka.protocol.connection;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.Fixtures;
import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.kafka.ByHand;
import dev.tidemark.kafka.Observe;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.kafka.common.KafkaOptions;
import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.kafka.protocol.batch.EncodedBatch;
import dev.tidemark.kafka.topics.Topics;
import dev.tidemark.local.Broker;
import dev.tidemark.merge.shard.ShardLog;
import dev.tidemark.model.mark.Staged;
import dev.tidemark.model.row.Segment;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.output.Lane;
import dev.tidemark.output.OutputReader;
import dev.tidemark.output.RecordFlags;
import dev.tidemark.output.Samples;
import dev.tidemark.testbed.Brokers;
import dev.tidemark.testing.Programs;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionReplica;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MovedLeaderIT {
  private static final TopicPartition PARTITION = new TopicPartition("staged", 0);
  private static final int RECORDS = 20;

  @Test
  void aFormerLeaderThatIsBehindDoesNotMakeARecordSeemLost(@TempDir Path directory)
      throws Exception {
    List<Broker> brokers = Brokers.startCluster(directory, 3);
    KafkaOptions options =
        new KafkaOptions("p", brokers.getFirst().bootstrap(), Map.of(), 1, false);
    try (Clients clients = new Clients(options);
        BrokerClient idle = clients.brokerClient("idle");
        BrokerClient writer = clients.brokerClient("writer")) {
      Admin admin = clients.admin();
      NewTopic topic =
          new NewTopic(PARTITION.topic(), Map.of(0, List.of(0)))
              .configs(Map.of("follower.replication.throttled.replicas", "*"));
      admin.createTopics(List.of(topic)).all().get();
      assertThat(new Fetches(idle, () -> {}).end(PARTITION)).isZero();

      reassign(admin, 1);
      Observe.await(() -> isLedBy(writer, 1));
      for (int record = 0; record < RECORDS; record++) {
        var batch = EncodedBatch.of(Slice.of(new byte[900_000])).seal();
        new Appends(writer, null, () -> {}).append(Map.of(PARTITION, batch));
      }
      var throttle = new ConfigEntry("follower.replication.throttled.rate", "1");
      var broker = new ConfigResource(ConfigResource.Type.BROKER, "0");
      admin
          .incrementalAlterConfigs(
              Map.of(broker, List.of(new AlterConfigOp(throttle, AlterConfigOp.OpType.SET))))
          .all()
          .get();
      reassign(admin, 1, 0);
      Observe.await(() -> {
        var replica = new TopicPartitionReplica(PARTITION.topic(), 0, 0);
        var found = Futures.await("look", admin.describeReplicaLogDirs(List.of(replica)).all());
        return found.get(replica).getCurrentReplicaLogDir() != null;
      });

      assertThat(new Fetches(idle, () -> {}).from(PARTITION, RECORDS - 1, 1)).hasSize(1);
    } finally {
      brokers.forEach(Broker::close);
    }
  }

  @Test
  void aDeposedLeaderThatWakesHidesNeitherTheCatalogsEndNorAChunk(@TempDir Path directory)
      throws Exception {
    List<Broker> brokers = Brokers.startCluster(directory, 3);
    String bootstrap = brokers.getFirst().bootstrap();
    Catalog.Binding first = Fixtures.binding("a", "x", 1);
    Catalog.Binding second = Fixtures.binding("a", "x", 2);
    List<Segment> rows = Samples.segments(1, Samples.images(10));
    try (Pipeline binder = open(bootstrap, 60_000);
        Pipeline merger = open(bootstrap, 60_000);
        Pipeline busy = open(bootstrap, 2_000);
        Admin admin = Admin.create(binder.clientProperties())) {
      binder.create();
      binder.catalog().bind(first);
      int leader = leaders(admin, "p._catalog").getFirst();
      int shard = leaders(admin, "p._staging").indexOf(leader);
      Placement table = Samples.placement("p", "t", shard);
      merger.stagingWriter().stage(table, List.of(rows));
      try (ShardLog log = merger.openShard(shard, "a")) {
        long pid = brokers.get(leader).process().pid();
        Programs.signal(pid, "STOP");
        CompletableFuture<Catalog.Binding> bound;
        CompletableFuture<Optional<List<Segment>>> fetched;
        try {
          retry(() -> busy.catalog().bind(second));
          retry(() -> busy.stagingWriter().stage(table, List.of(rows)));
          Staged staged = retry(() -> busy.stagingWriter().stage(table, List.of(rows))).getFirst();
          bound =
              CompletableFuture.supplyAsync(
                  () -> binder.catalog().bind(first), Thread::startVirtualThread);
          fetched =
              CompletableFuture.supplyAsync(
                  () -> log.staging().fetch(staged), Thread::startVirtualThread);
          Thread.sleep(200);
        } finally {
          Programs.signal(pid, "CONT");
        }
        assertThat(bound.get()).isEqualTo(second);
        assertThat(fetched.get()).contains(rows);
      }
    } finally {
      brokers.forEach(Broker::close);
    }
  }

  @Test
  void aDeposedLeaderThatWakesDoesNotMakeABlockSeemLost(@TempDir Path directory) throws Exception {
    List<Broker> brokers = Brokers.startCluster(directory, 3);
    String bootstrap = brokers.getFirst().bootstrap();
    byte[] block = "block".getBytes(UTF_8);
    try (Pipeline late = open(bootstrap, 60_000);
        Pipeline busy = open(bootstrap, 2_000);
        Admin admin = Admin.create(late.clientProperties())) {
      late.create();
      long pid = brokers.get(leaders(admin, "p._windows").getFirst()).process().pid();
      try (ShardLog writer = busy.openShard(0, "b");
          ShardLog reader = late.openShard(0, "a")) {
        assertThat(reader.windowStore().get(writer.windowStore().append(block).orElseThrow()))
            .contains(block);
        Programs.signal(pid, "STOP");
        CompletableFuture<Optional<byte[]>> fetched;
        try {
          Observe.await(() -> writer.windowStore().append(block).isPresent());
          // The former leader may yet store a request that it has been sent.
          for (int more = 0; more < RECORDS; more++) {
            writer.windowStore().append(block).orElseThrow();
          }
          long offset = writer.windowStore().append(block).orElseThrow();
          fetched =
              CompletableFuture.supplyAsync(
                  () -> reader.windowStore().get(offset), Thread::startVirtualThread);
          Thread.sleep(200);
        } finally {
          Programs.signal(pid, "CONT");
        }
        assertThat(fetched.get()).contains(block);
      }
    } finally {
      brokers.forEach(Broker::close);
    }
  }

  @Test
  void aDeposedLeaderThatWakesDoesNotPassOffAnOldCheckpoint(@TempDir Path directory)
      throws Exception {
    List<Broker> brokers = Brokers.startCluster(directory, 3);
    String bootstrap = brokers.getFirst().bootstrap();
    try (Pipeline late = open(bootstrap, 60_000);
        Pipeline busy = open(bootstrap, 2_000);
        Admin admin = Admin.create(late.clientProperties())) {
      late.create();
      int leader = leaders(admin, "p._checkpoints").getFirst();
      commit(late, "old");
      try (ShardLog log = late.openShard(0, "a")) {
        assertThat(place(log)).isEqualTo("old");
        long pid = brokers.get(leader).process().pid();
        Programs.signal(pid, "STOP");
        CompletableFuture<String> recovered;
        try {
          retry(() -> commit(busy, "new"));
          recovered =
              CompletableFuture.supplyAsync(
                  () ->
                      retry(() -> {
                        try (ShardLog next = late.openShard(0, "a")) {
                          return place(next);
                        }
                      }),
                  Thread::startVirtualThread);
          Thread.sleep(200);
        } finally {
          Programs.signal(pid, "CONT");
        }
        assertThat(recovered.get()).isEqualTo("new");
      }
    } finally {
      brokers.forEach(Broker::close);
    }
  }

  @Test
  void aDeposedLeaderThatWakesDoesNotMakeOutputSeemLost(@TempDir Path directory) throws Exception {
    List<Broker> brokers = Brokers.startCluster(directory, 3);
    String bootstrap = brokers.getFirst().bootstrap();
    try (Pipeline late = open(bootstrap, 60_000);
        Pipeline busy = open(bootstrap, 2_000);
        Admin admin = Admin.create(late.clientProperties())) {
      late.create();
      Placement table = Samples.placement("p", "t", 0);
      Lane lane = new Lane(Samples.capture(table, Format.DEBEZIUM), 0);
      ByHand.createTopics(late, List.of(table));
      long pid = brokers.get(leaders(admin, table.topic()).getFirst()).process().pid();
      OutputReader emitted = late.emitted(directory);
      emit(late, lane, 1);
      assertThat(emitted.read(lane, 1, 1, Long.MAX_VALUE, _ -> {})).isEqualTo(1);
      Programs.signal(pid, "STOP");
      CompletableFuture<Long> reached;
      try {
        retry(() -> emit(busy, lane, 2));
        reached =
            CompletableFuture.supplyAsync(
                () -> retry(() -> emitted.read(lane, 1, 2, Long.MAX_VALUE, _ -> {})),
                Thread::startVirtualThread);
        Thread.sleep(200);
      } finally {
        Programs.signal(pid, "CONT");
      }
      assertThat(reached.get()).isEqualTo(2);
    } finally {
      brokers.forEach(Broker::close);
    }
  }

  @Test
  void trimsFollowTheLeaderAndDrawNoErrorFromADeposedOne(@TempDir Path directory) throws Exception {
    List<Broker> brokers = Brokers.startCluster(directory, 3);
    var options = new KafkaOptions("p", brokers.getFirst().bootstrap(), Map.of(), 1, false);
    PrintStream console = System.err;
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    try (Clients clients = new Clients(options);
        Clients busy = new Clients(options)) {
      System.setErr(new PrintStream(log, true, UTF_8));
      Topics topics = new Topics(options, clients);
      Topics watched = new Topics(options, busy);
      topics.create(PARTITION.topic(), 1, Map.of());
      long pid = brokers.get(leaders(busy.admin(), PARTITION.topic()).getFirst()).process().pid();
      topics.trim(Map.of(PARTITION, append(busy)));
      Observe.await(() -> watched.extent(PARTITION).start() == 1);
      Programs.signal(pid, "STOP");
      try {
        long end = append(busy);
        topics.trim(Map.of(PARTITION, end));
        Programs.sleep(Duration.ofSeconds(5));
        assertThat(watched.extent(PARTITION).start()).isEqualTo(end);
      } finally {
        Programs.signal(pid, "CONT");
      }
      Programs.sleep(Duration.ofSeconds(2));
      assertThat(log.toString(UTF_8)).doesNotContain("ERROR", "WARN");
    } finally {
      System.setErr(console);
      brokers.forEach(Broker::close);
    }
  }

  @Test
  void aLeaderIsNotBelievedWhileADeadReplicaCouldReplaceIt(@TempDir Path directory)
      throws Exception {
    List<Broker> brokers =
        Brokers.startCluster(directory, 3, Map.of("max.request.partition.size.limit", "1"));
    Map<String, String> properties = Map.of("request.timeout.ms", "2000");
    var options = new KafkaOptions("p", brokers.getFirst().bootstrap(), properties, 1, false);
    try (Clients clients = new Clients(options);
        Admin admin = Admin.create(Map.of("bootstrap.servers", options.bootstrap()))) {
      for (String inSync : List.of("2", "3")) {
        var topic = new NewTopic("needs" + inSync, Map.of(0, List.of(0, 1, 2)));
        admin
            .createTopics(List.of(topic.configs(Map.of("min.insync.replicas", inSync))))
            .all()
            .get();
      }
      Function<List<String>, Set<String>> confirm =
          names -> clients.brokerClients().use(on -> TopicMetadata.present(on, names));
      List<String> both = List.of("needs2", "needs3");
      // Brokers hear of a topic only after it has been made.
      Observe.await(() -> confirm.apply(both).containsAll(both));
      brokers.getLast().close();
      Observe.await(() -> clients.lostBrokers().contains(2));

      assertThat(confirm.apply(List.of("needs2"))).containsExactly("needs2");
      assertThatThrownBy(() -> confirm.apply(both)).hasMessageContaining("ask the replicas");
      brokers.getLast().restart();
      assertThat(retry(() -> confirm.apply(both))).containsAll(both);
    } finally {
      brokers.forEach(Broker::close);
    }
  }

  /** Returns the partition's end. */
  private static long append(Clients clients) {
    var batch = Map.of(PARTITION, EncodedBatch.of(Slice.utf8("chunk")).seal());
    return 1
        + clients
            .brokerClients()
            .use(brokerClient -> new Appends(brokerClient, null, () -> {}).append(batch))
            .get(PARTITION);
  }

  private static long emit(Pipeline pipeline, Lane lane, long seq) {
    try (ShardLog log = pipeline.openShard(0, "b")) {
      if (!place(log).equals("seq " + seq)) {
        log.output()
            .change(lane, Samples.insert(seq, seq, Samples.image("" + seq)), RecordFlags.LAST);
        commit(log, "seq " + seq);
      }
      return seq;
    }
  }

  private static String commit(Pipeline pipeline, String place) {
    try (ShardLog log = pipeline.openShard(0, "b")) {
      commit(log, place);
      return place;
    }
  }

  private static void commit(ShardLog log, String place) {
    AtomicBoolean committed = new AtomicBoolean();
    log.afterNextCommit(() -> committed.set(true));
    log.commit(place.getBytes(UTF_8), new byte[1], null);
    Observe.await(() -> {
      log.poll(0);
      return committed.get();
    });
  }

  private static String place(ShardLog log) {
    return log.recover().map(saved -> saved.place().text()).orElse("");
  }

  private static Pipeline open(String bootstrap, int requestMillis) {
    Map<String, String> properties = Map.of("request.timeout.ms", String.valueOf(requestMillis));
    return Pipeline.open(new KafkaOptions("p", bootstrap, properties, 3, false));
  }

  private static List<Integer> leaders(Admin admin, String topic) {
    return retry(() -> Futures.await("look", admin.describeTopics(List.of(topic)).allTopicNames()))
        .get(topic)
        .partitions()
        .stream()
        .map(partition -> partition.leader().id())
        .toList();
  }

  private static <T> T retry(Supplier<T> call) {
    List<T> results = new ArrayList<>();
    Observe.await(() -> {
      try {
        return results.add(call.get());
      } catch (PipelineException noLeaderYet) {
        return false;
      }
    });
    return results.getFirst();
  }

  private static void reassign(Admin admin, Integer... replicas) throws Exception {
    var target = Optional.of(new NewPartitionReassignment(List.of(replicas)));
    admin.alterPartitionReassignments(Map.of(PARTITION, target)).all().get();
  }

  private static boolean isLedBy(BrokerClient brokerClient, int broker) {
    brokerClient.refresh();
    return brokerClient.leaders(List.of(PARTITION)).values().stream()
        .anyMatch(node -> node.id() == broker);
  }
}
