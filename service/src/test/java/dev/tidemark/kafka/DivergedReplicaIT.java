package dev.tidemark.kafka;

import static dev.tidemark.kafka.Observe.await;

import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.Journaled;
import dev.tidemark.kafka.common.KafkaOptions;
import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.kafka.protocol.batch.BatchBuilder;
import dev.tidemark.kafka.protocol.connection.Appends;
import dev.tidemark.kafka.protocol.connection.Clients;
import dev.tidemark.kafka.protocol.connection.Futures;
import dev.tidemark.local.Broker;
import dev.tidemark.merge.shard.ShardLog;
import dev.tidemark.testbed.Brokers;
import dev.tidemark.testing.Programs;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The journal is trimmed while its former leader is away with records that no other broker has. */
@Tag("long")
class DivergedReplicaIT {
  private static final TopicPartition JOURNAL = new TopicPartition("p._journal", 0);
  private static final int BATCH_RECORDS = 10;

  @Test
  void theFormerLeaderGetsBackInSync(@TempDir Path directory) throws Exception {
    List<Broker> brokers = Brokers.startCluster(directory, 3);
    Map<String, String> impatient = Map.of("request.timeout.ms", "2000");
    var options = new KafkaOptions("p", brokers.getFirst().bootstrap(), impatient, 1, false);
    try (Pipeline pipeline = Pipeline.open(options);
        Clients clients = new Clients(options)) {
      pipeline.create();
      // Kafka makes its transaction log at first use, which takes all three brokers.
      pipeline.openShard(0, "a").close();
      Broker leader = brokers.get(describe(clients.admin()).leader().id());
      writeToTheLeaderAlone(brokers, leader);

      // Records 0 to 20 are now one batch each on the former leader, and three on the new one.
      for (int batch = 0; batch < 2; batch++) {
        await(() -> tryAppend(clients));
        Programs.sleep(Duration.ofSeconds(1));
      }
      try (ShardLog log = open(pipeline)) {
        log.seek(-1);
        List<Journaled> read = new ArrayList<>();
        await(() -> read.addAll(log.poll(50)) && read.size() > 2 * BATCH_RECORDS);
        log.trim(BATCH_RECORDS + BATCH_RECORDS / 2, Map.of());
        Observe.commit(pipeline, log, 1);
        await(() -> Observe.committed(pipeline, JOURNAL.topic(), 0).getFirst().offset() > 1);
      }

      await(() -> hasInSync(clients.admin(), 2));
      signal(List.of(leader), "CONT");
      // Until it has heard the news, the woken broker still says that it is in sync.
      Programs.sleep(Duration.ofSeconds(5));
      await(() -> hasInSync(clients.admin(), 3));
    } finally {
      brokers.forEach(Broker::close);
    }
  }

  /** All brokers get one record, and the leader twenty more. It is left frozen. */
  private static void writeToTheLeaderAlone(List<Broker> brokers, Broker leader) throws Exception {
    List<Broker> followers = brokers.stream().filter(broker -> !broker.equals(leader)).toList();
    Map<String, Object> properties = Map.of("bootstrap.servers", leader.bootstrap(), "acks", "1");
    var record = new ProducerRecord<String, String>(JOURNAL.topic(), 0, null, "old");
    try (var producer =
        new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer())) {
      producer.send(record).get();
      Programs.sleep(Duration.ofSeconds(1));
      signal(followers, "STOP");
      // The fetches that they have left waiting end empty.
      Programs.sleep(Duration.ofSeconds(1));
      for (int index = 0; index < 2 * BATCH_RECORDS; index++) {
        producer.send(record).get();
      }
    }
    signal(List.of(leader), "STOP");
    signal(followers, "CONT");
  }

  /** Tries again, as a node does, if Kafka's admin client has asked the frozen broker. */
  private static ShardLog open(Pipeline pipeline) {
    List<ShardLog> opened = new ArrayList<>();
    await(() -> {
      try {
        return opened.add(pipeline.openShard(0, "a"));
      } catch (PipelineException passing) {
        return false;
      }
    });
    return opened.getFirst();
  }

  private static boolean tryAppend(Clients clients) {
    BatchBuilder batch = new BatchBuilder(Compression.NONE, 0);
    for (int index = 0; index < BATCH_RECORDS; index++) {
      batch.add(null, Slice.utf8("new"));
    }
    var sealed = Map.of(JOURNAL, batch.build().seal());
    try {
      clients.brokerClients().use(link -> new Appends(link, null, () -> {}).append(sealed));
      return true;
    } catch (PipelineException noLeaderYet) {
      return false;
    }
  }

  private static boolean hasInSync(Admin admin, int replicas) {
    try {
      return describe(admin).isr().size() == replicas;
    } catch (PipelineException askedTheFrozenBroker) {
      return false;
    }
  }

  private static TopicPartitionInfo describe(Admin admin) {
    var topics = admin.describeTopics(List.of(JOURNAL.topic())).allTopicNames();
    return Futures.await("look", topics).get(JOURNAL.topic()).partitions().getFirst();
  }

  private static void signal(List<Broker> brokers, String signal) {
    brokers.forEach(broker -> Programs.signal(broker.process().pid(), signal));
  }
}
