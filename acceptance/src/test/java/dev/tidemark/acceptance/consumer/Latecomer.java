package dev.tidemark.acceptance.consumer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.acceptance.history.Purge;
import dev.tidemark.acceptance.history.Setup;
import dev.tidemark.acceptance.history.Table;
import dev.tidemark.acceptance.process.Time;
import dev.tidemark.checker.consumer.Decoded;
import dev.tidemark.checker.consumer.Delivery;
import dev.tidemark.checker.consumer.Progress;
import dev.tidemark.checker.consumer.Subscription;
import dev.tidemark.checker.evidence.Columns;
import dev.tidemark.checker.evidence.Deadline;
import dev.tidemark.checker.evidence.Findings;
import dev.tidemark.checker.evidence.Report;
import dev.tidemark.checker.evidence.Timeline;
import dev.tidemark.checker.rules.DigestEvidence;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** New consumers, which get only what Kafka still has. */
public record Latecomer(String bootstrap, Setup setup) {
  /**
   * The table must have a topic of its own. Of a compacted one, this gives each key's last record,
   * unless that is a tombstone.
   */
  public List<Purge.Found> records(Table table) throws Exception {
    List<Purge.Found> found = new ArrayList<>();
    Map<String, Purge.Found> byKey = new LinkedHashMap<>();
    read(
        true,
        setup.topicOf(table)::equals,
        record -> {
          int lane = Delivery.of(record).lane().lane();
          Decoded decoded = Decoded.of(record, Columns.UNKNOWN, true);
          boolean hasNote =
              decoded.values().stream().anyMatch(value -> value.column().equals("note"));
          decoded.records().forEach(one -> found.add(new Purge.Found(lane, one, hasNote)));
          if (setup.isCompacted(table)) {
            String key = new String(record.key(), UTF_8);
            byKey.remove(key);
            if (record.value() != null) {
              byKey.put(key, found.getLast());
            }
          }
        });
    return setup.isCompacted(table) ? List.copyOf(byKey.values()) : found;
  }

  /** Whether Kafka has removed any record from the middle or the start of the table's topic. */
  public boolean seesHoles(Table table) throws Exception {
    Map<Integer, Long> seqs = new HashMap<>();
    boolean[] holes = {false};
    read(
        true,
        setup.topicOf(table)::equals,
        record -> {
          Delivery delivery = Delivery.of(record);
          holes[0] |= delivery.seq() > seqs.getOrDefault(delivery.lane().lane(), 0L) + 1;
          seqs.put(delivery.lane().lane(), delivery.seq());
        });
    return holes[0];
  }

  /**
   * The latest report on each of the table's lanes, once there is one on every lane of every table.
   */
  public List<Report> progress(Table table) throws Exception {
    Progress progress = new Progress(new DigestEvidence(), new Findings());
    Set<String> all = Stream.of(Table.values()).map(Table::toString).collect(Collectors.toSet());
    try (Subscription reports = Subscription.toReports(connection(), setup.pipeline(), progress)) {
      reports.start();
      reports.readToEnd(new Deadline(Time.PATIENCE));
      Time.await("a full report of each shard", () -> progress.unfinished(all, 0, 0).isEmpty());
    }
    return progress.tables(Map.of()).stream()
        .filter(one -> one.name().equals(table.toString()))
        .flatMap(one -> one.lanes().stream())
        .map(Timeline::latest)
        .toList();
  }

  /** The topics in which any record has the text, be it aborted or internal. */
  public Set<String> topicsWith(String text) throws Exception {
    Set<String> topics = new TreeSet<>();
    read(
        false,
        setup::owns,
        record -> {
          if (Eavesdropper.text(record).contains(text)) {
            topics.add(record.topic());
          }
        });
    return topics;
  }

  private void read(
      boolean committed,
      Predicate<String> wanted,
      Consumer<ConsumerRecord<byte[], byte[]>> receiver)
      throws Exception {
    try (Subscription subscription =
        new Subscription(connection(), committed, wanted, batch -> batch.forEach(receiver))) {
      subscription.start();
      subscription.readToEnd(new Deadline(Time.PATIENCE));
    }
  }

  private Map<String, Object> connection() {
    return Map.of("bootstrap.servers", bootstrap);
  }
}
