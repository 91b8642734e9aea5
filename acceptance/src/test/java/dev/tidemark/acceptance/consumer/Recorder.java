package dev.tidemark.acceptance.consumer;

import static org.assertj.core.api.Assertions.assertThat;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.tidemark.acceptance.history.Delivery;
import dev.tidemark.acceptance.history.Event;
import dev.tidemark.acceptance.history.History;
import dev.tidemark.acceptance.history.Table;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/** Writes into a history what consumers receive under both isolation levels. */
public final class Recorder implements AutoCloseable {
  private static final String PROGRESS = "progress";
  private static final String SCHEMAS = "schemas";
  private static final String EARLY = "early";

  private final History history;
  private final Reports reports = new Reports();
  private final Listener committed;
  private final Listener uncommitted;

  public Recorder(String bootstrap, History history) {
    this.history = history;
    committed =
        new Listener(
            bootstrap,
            "read_committed",
            this::isPublic,
            this::committed,
            partition -> {
              requireProgress(partition);
              reports.skipped(partition.partition());
            });
    uncommitted =
        new Listener(
            bootstrap,
            "read_uncommitted",
            this::isPublic,
            this::uncommitted,
            this::requireProgress);
  }

  private boolean isPublic(String topic) {
    return topic.startsWith(history.setup.topic("")) && !kind(topic).startsWith("_");
  }

  private String kind(String topic) {
    return topic.substring(history.setup.topic("").length());
  }

  private void requireProgress(TopicPartition partition) {
    assertThat(kind(partition.topic()))
        .as("the only topic that may drop records")
        .isEqualTo(PROGRESS);
  }

  private void committed(ConsumerRecord<byte[], byte[]> record) {
    switch (kind(record.topic())) {
      case PROGRESS -> history.claims.addAll(reports.read(record));
      case SCHEMAS -> history.shapes.add(Reports.shape(record));
      case EARLY -> history.early.addAll(decode(record, "json"));
      default -> {
        Table table = new Headers(record).lane().table();
        for (Event event : decode(record, history.setup.formatOf(table))) {
          history.events.add(event);
          if (event.is("read")) {
            history.lastReadPos.put(table, event.pos());
          }
        }
      }
    }
    delivery(record).ifPresent(history.committed::add);
  }

  private void uncommitted(ConsumerRecord<byte[], byte[]> record) {
    delivery(record).ifPresent(history.uncommitted::add);
  }

  static List<Event> decode(ConsumerRecord<byte[], byte[]> record, String format) {
    List<Event> events =
        switch (format) {
          case "arrow" -> ArrowRecords.decode(record);
          case "debezium" -> List.of(JsonRecords.debezium(record));
          default -> List.of(JsonRecords.json(record));
        };
    Headers headers = new Headers(record);
    assertThat(
            List.of(
                headers.number("seq"),
                headers.number("pos"),
                headers.number(format.equals("arrow") ? "last_seq" : "seq")))
        .as("the headers seq, pos and last_seq")
        .isEqualTo(
            List.of(events.getFirst().seq(), events.getLast().pos(), events.getLast().seq()));
    return events;
  }

  private Optional<Delivery> delivery(ConsumerRecord<byte[], byte[]> record) {
    if (kind(record.topic()).equals(PROGRESS) || kind(record.topic()).equals(SCHEMAS)) {
      return Optional.empty();
    }
    HashStream64 hash = Hashing.komihash5_0().hashStream();
    hash.putNullable(record.key(), (bytes, sink) -> sink.putByteArray(bytes));
    hash.putNullable(record.value(), (bytes, sink) -> sink.putByteArray(bytes));
    record.headers().forEach(header -> hash.putString(header.key()).putByteArray(header.value()));
    Headers headers = new Headers(record);
    Delivery.Id id =
        new Delivery.Id(
            headers.lane(),
            kind(record.topic()).equals(EARLY),
            headers.number("seq"),
            (int) headers.number("part"));
    return Optional.of(new Delivery(id, record.topic(), record.partition(), hash.getAsLong()));
  }

  public void finish() throws Exception {
    committed.finish();
    uncommitted.finish();
  }

  @Override
  public void close() {
    committed.close();
    uncommitted.close();
  }
}
