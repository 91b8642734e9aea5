package dev.tidemark.audit;

import dev.tidemark.checker.consumer.Consumers;
import dev.tidemark.checker.consumer.Deliveries;
import dev.tidemark.checker.consumer.Subscription;
import dev.tidemark.checker.evidence.Balances;
import dev.tidemark.checker.evidence.Columns;
import dev.tidemark.checker.evidence.Deadline;
import dev.tidemark.checker.evidence.Findings;
import dev.tidemark.checker.rules.DigestEvidence;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.LongAdder;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/** A part's share of the output's partitions, summed as they are written. */
final class AuditedOutput implements AutoCloseable {
  private static final int CONSUMERS =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8);

  private static final Duration LAST_DELETION = Duration.ofSeconds(5);

  private final DigestEvidence evidence = new DigestEvidence();
  private final List<Subscription> consumers = new ArrayList<>();
  private final Map<TopicPartition, RecordsToDelete> summed = new ConcurrentHashMap<>();
  private final LongAdder records = new LongAdder();
  private final Findings findings;
  private final Admin admin;

  AuditedOutput(
      String name,
      Map<String, Object> connection,
      AuditPart part,
      Map<String, Columns> columns,
      Findings findings) {
    this.findings = findings;
    admin = Admin.create(connection);
    Map<String, Object> bulk = new HashMap<>(connection);
    bulk.putIfAbsent("receive.buffer.bytes", -1);
    bulk.putIfAbsent("max.partition.fetch.bytes", 4 << 20);
    for (int index = 0; index < CONSUMERS; index++) {
      AuditPart share =
          new AuditPart(index * part.count() + part.index(), CONSUMERS * part.count());
      Deliveries deliveries = new Deliveries(name, true, () -> columns, evidence, findings);
      consumers.add(
          new Subscription(bulk, true, Consumers.outputOf(name), batch -> add(batch, deliveries))
              .only(at -> share.owns(at.topic().hashCode() % Short.MAX_VALUE + at.partition())));
    }
    consumers.forEach(Subscription::start);
  }

  private void add(List<ConsumerRecord<byte[], byte[]>> batch, Deliveries deliveries) {
    long before = deliveries.records();
    deliveries.add(batch);
    records.add(deliveries.records() - before);
    for (ConsumerRecord<byte[], byte[]> record : batch) {
      summed.put(
          new TopicPartition(record.topic(), record.partition()),
          RecordsToDelete.beforeOffset(record.offset() + 1));
    }
  }

  long records() {
    consumers.forEach(Subscription::requireAlive);
    return records.sum();
  }

  /** Does not wait: a request that fails is made up for by the partition's next. */
  void deleteSummed() {
    Map<TopicPartition, RecordsToDelete> request = new HashMap<>(summed);
    request.forEach(summed::remove);
    admin.deleteRecords(request);
  }

  /** Reads to the present end, and adds the sums to the balances. */
  void drainInto(Balances balances, Deadline deadline) throws TimeoutException {

    for (Subscription consumer : consumers) {
      consumer.readToEnd(deadline);
    }
    consumers.forEach(Subscription::close);
    evidence.addOutputTo(balances, findings);
  }

  @Override
  public void close() {
    consumers.forEach(Subscription::close);
    admin.close(LAST_DELETION);
  }
}
