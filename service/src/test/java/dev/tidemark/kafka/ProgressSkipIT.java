package dev.tidemark.kafka;

import static dev.tidemark.kafka.Observe.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.checker.consumer.Progress;
import dev.tidemark.checker.consumer.Subscription;
import dev.tidemark.checker.evidence.Findings;
import dev.tidemark.checker.rules.DigestEvidence;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.testing.Programs;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A trim overtakes a reader of progress, and the oldest report that it leaves is a partial one. */
class ProgressSkipIT extends OnOneBroker {
  private static final String REPORT =
      """
      {"version":1,"shard":0,"epoch":0,"pos":%d,"ts":1,"changes":0,"full":%b,"lanes":[%s]}\
      """;
  private static final String LANE =
      """
      {"table":"public.t","schema":"public","name":"t","topic":"p.public.t","partition":0,"lane":0,\
      "shards":[0],"state":"live","seq":%d,"first_seq":1,"early_seq":0,"rows":0,\
      "digest":"00000000000000000000000000000000","relation":7,"layout":1,"generation":1,\
      "copied_rows":0,"copied_bytes":0,"estimated_rows":0}\
      """;

  @AutoClose private final KafkaProducer<byte[], byte[]> producer = producer();
  private final TopicPartition partition = new TopicPartition(name + ".progress", 0);

  @Test
  void nodesAndCommandsDoNotPairANewPositionWithOldLanes() throws Exception {
    ProgressView progress = pipeline.progress();
    reportInFull(10, 1);
    await(() -> progress.pos(0) == 10);
    skipAChange();
    Programs.sleep(Duration.ofSeconds(3));
    assertThat(progress.pos(0)).isEqualTo(10);
    reportInFull(40, 2);
    await(() -> progress.pos(0) == 40);
    assertThat(progress.shard(0).orElseThrow().lanes().getFirst().seq()).isEqualTo(2);
  }

  @Test
  void theCheckerCountsTheSkipAndWaitsForAFullReport() throws Exception {
    Progress progress = new Progress(new DigestEvidence(), new Findings());
    Set<String> table = Set.of("public.t");
    try (Subscription reports =
        Subscription.toReports(pipeline.clientProperties(), name, progress)) {
      reports.start();
      reportInFull(10, 1);
      await(() -> progress.unfinished(table, 0, 10).isEmpty());
      assertThat(progress.skips()).isZero();
      skipAChange();
      await(() -> progress.skips() == 1);
      assertThat(progress.unfinished(table, 0, 10)).contains("public.t awaits a full report");
      reportInFull(40, 2);
      await(() -> progress.unfinished(table, 0, 40).isEmpty());
      assertThat(progress.tables(Map.of()).getFirst().lanes().getFirst().latest())
          .extracting("pos", "previousPos")
          .containsExactly(40L, 10L);
    }
  }

  @Test
  void aPlannerIsNotKeptWaitingByADeadNodesTransaction() throws Exception {
    reportInFull(10, 1);
    producer.beginTransaction();
    send(REPORT.formatted(20, false, ""));
    assertThat(pipeline.progressSoFar().pos(0)).isLessThanOrEqualTo(10);
    producer.commitTransaction();
    await(() -> pipeline.progressSoFar().pos(0) == 20);
  }

  /** The open transaction keeps readers back until its first report is gone. */
  private void skipAChange() throws Exception {
    producer.beginTransaction();
    send(REPORT.formatted(20, false, LANE.formatted(2)));
    long kept = send(REPORT.formatted(30, false, ""));
    admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(kept))).all().get();
    producer.commitTransaction();
  }

  private void reportInFull(long pos, long seq) throws Exception {
    producer.beginTransaction();
    send(REPORT.formatted(pos, true, LANE.formatted(seq)));
    producer.commitTransaction();
  }

  private long send(String report) throws Exception {
    var record =
        new ProducerRecord<byte[], byte[]>(partition.topic(), 0, null, report.getBytes(UTF_8));
    record.headers().add("pos", "0".getBytes(UTF_8));
    return producer.send(record).get().offset();
  }

  private KafkaProducer<byte[], byte[]> producer() {
    Map<String, Object> properties = pipeline.clientProperties();
    properties.put("transactional.id", name);
    var made =
        new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer());
    made.initTransactions();
    return made;
  }
}
