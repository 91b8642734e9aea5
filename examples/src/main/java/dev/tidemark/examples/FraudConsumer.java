package dev.tidemark.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Passes a verdict on every change in some events topics, once each, with Kafka's stock consumer. A
 * change is held for review if it moves a row's {@code amount} by 1,000 or more, if it may be half
 * of such a move, or if the amount cannot be read.
 */
public final class FraudConsumer {
  private static final BigDecimal LIMIT = BigDecimal.valueOf(1_000);

  /**
   * PostgreSQL logs an update that changes partition as a delete and an insert, and nothing pairs
   * them. If it reaches the limit, then one of the two reaches half of it.
   */
  private static final BigDecimal HALF = LIMIT.divide(BigDecimal.valueOf(2));

  /** As PostgreSQL prints its types of number, and {@code money}. */
  private static final Pattern NUMBER =
      Pattern.compile("-?(\\d+(\\.\\d+)?(e[+-]\\d{1,3})?|\\$\\d[\\d,]*\\.\\d\\d)");

  private FraudConsumer() {}

  public static void main(String[] arguments) throws IOException {
    if (arguments.length < 3) {
      System.err.println("usage: FraudConsumer BOOTSTRAP DIRECTORY EVENTS_TOPIC...");
      System.exit(2);
    }
    List<String> topics = List.of(arguments).subList(2, arguments.length);
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            arguments[0],
            "isolation.level",
            "read_committed",
            "auto.offset.reset",
            "earliest",
            "allow.auto.create.topics",
            false);
    var text = new StringDeserializer();
    try (VerdictLog log = new VerdictLog(Path.of(arguments[1]));
        var consumer = new KafkaConsumer<>(settings, text, text)) {
      Map<String, Long> places = log.recover();
      while (true) {
        assign(consumer, topics, places);
        List<String> lines = new ArrayList<>();
        consumer.poll(Duration.ofSeconds(1)).forEach(record -> lines.addAll(judge(record, places)));
        if (!lines.isEmpty()) {
          log.append(lines, places);
        }
      }
    }
  }

  /** A topic that tables share gets more partitions when the pipeline gets more shards. */
  private static void assign(
      Consumer<String, String> consumer, List<String> topics, Map<String, Long> places) {
    for (String topic : topics) {
      if (consumer.partitionsFor(topic).isEmpty()) {
        throw new IllegalArgumentException("there is no topic " + topic + "; see tidemark status");
      }
    }
    Set<TopicPartition> all =
        topics.stream()
            .flatMap(topic -> consumer.partitionsFor(topic).stream())
            .map(info -> new TopicPartition(info.topic(), info.partition()))
            .collect(Collectors.toSet());
    if (!all.equals(consumer.assignment())) {
      consumer.assign(all);
      all.forEach(one -> consumer.seek(one, places.getOrDefault("offset of " + one, 0L)));
    }
  }

  /** {@code places} has each partition's next offset and each table's last seq, and is updated. */
  static List<String> judge(ConsumerRecord<String, String> record, Map<String, Long> places) {
    JsonNode event = JsonMapper.shared().readTree(String.valueOf(record.value()));
    if (!event.has("seq") || header(record, "events").isEmpty()) {
      throw new IllegalArgumentException(record.topic() + " is no events topic in the json format");
    }
    var partition = new TopicPartition(record.topic(), record.partition());
    places.put("offset of " + partition, record.offset() + 1);

    String table = header(record, "table");
    String run = "seq of " + header(record, "placement") + " " + table;
    long seq = event.required("seq").asLong();
    long last = places.getOrDefault(run, seq - 1);
    if (seq <= last) {
      return List.of();
    }
    places.put(run, seq);
    long pos = event.required("pos").asLong();
    if (event.path("op").asString().equals("gap")) {
      return List.of(unseen(event.required("from").asLong(), event.required("to").asLong(), table));
    }
    // Kafka has deleted the events in between before they were read.
    return seq > last + 1
        ? List.of(unseen(0, pos, table), verdict(event, table))
        : List.of(verdict(event, table));
  }

  static String verdict(JsonNode event, String table) {
    String op = event.path("op").asString();
    BigDecimal before = amount(event.path("before"));
    BigDecimal after = amount(event.path("after"));
    BigDecimal limit = op.equals("update") ? LIMIT : HALF;
    boolean held =
        before == null || after == null || after.subtract(before).abs().compareTo(limit) >= 0;
    return "%s %d %d %s %s"
        .formatted(
            held ? "review" : "pass",
            event.required("pos").asLong(),
            event.required("txid").asLong(),
            op.toUpperCase(Locale.ROOT),
            table);
  }

  private static String unseen(long from, long to, String table) {
    return "unseen %d %d GAP %s".formatted(from, to, table);
  }

  /** Zero if the row has no amount, and null if it has one that is no finite number. */
  private static @Nullable BigDecimal amount(JsonNode row) {
    String text = row.hasNonNull("amount") ? row.path("amount").asString("") : "0";
    return NUMBER.matcher(text).matches() ? new BigDecimal(text.replaceAll("[$,]", "")) : null;
  }

  /** Empty if the record has none. */
  private static String header(ConsumerRecord<String, String> record, String name) {
    Header header = record.headers().lastHeader(name);
    return header == null ? "" : new String(header.value(), UTF_8);
  }
}
