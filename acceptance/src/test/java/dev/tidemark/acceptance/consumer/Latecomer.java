package dev.tidemark.acceptance.consumer;

import dev.tidemark.acceptance.history.Claim;
import dev.tidemark.acceptance.history.Event;
import dev.tidemark.acceptance.history.History;
import dev.tidemark.acceptance.history.Lane;
import dev.tidemark.acceptance.history.Setup;
import dev.tidemark.acceptance.history.Table;
import dev.tidemark.acceptance.process.Time;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** New consumers, which get only what Kafka still has. */
public record Latecomer(String bootstrap, Setup setup) {
  /** The table must have a topic of its own. */
  public List<Event> events(Table table) throws Exception {
    List<Event> events = new ArrayList<>();
    read(
        "read_committed",
        setup.topicOf(table)::equals,
        record -> events.addAll(Recorder.decode(record, setup.formatOf(table))));
    return events;
  }

  /** Each lane's latest report. A shard's reports count from its first full one. */
  public Map<Lane, Claim> progress() throws Exception {
    Map<Lane, Claim> latest = new HashMap<>();
    Time.await(
        "a full report of each shard",
        () -> {
          Reports reports = new Reports();
          read(
              "read_committed",
              setup.topic("progress")::equals,
              record -> reports.read(record).forEach(claim -> latest.put(claim.lane(), claim)));
          return latest.keySet().containsAll(History.lanes());
        });
    return latest;
  }

  /** The topics in which any record has the text, be it aborted or internal. */
  public Set<String> topicsWith(String text) throws Exception {
    Set<String> topics = new TreeSet<>();
    read(
        "read_uncommitted",
        topic -> topic.startsWith(setup.topic("")),
        record -> {
          if (Eavesdropper.text(record).contains(text)) {
            topics.add(record.topic());
          }
        });
    return topics;
  }

  private void read(
      String isolation, Predicate<String> wanted, Consumer<ConsumerRecord<byte[], byte[]>> receiver)
      throws Exception {
    try (Listener listener = new Listener(bootstrap, isolation, wanted, receiver, _ -> {})) {
      listener.finish();
    }
  }
}
