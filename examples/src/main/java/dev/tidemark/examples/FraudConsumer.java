package dev.tidemark.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Passes a verdict on every change in some events topics, once each, with Kafka's stock consumer. A
 * change is held for review if it moves a row's {@code amount} by 1,000 or more, if it may be half
 * of such a move, or if the amount cannot be read, as for a truncate.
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

  public static void main(String[] arguments)
      throws IOException, InterruptedException, ExecutionException {
    if (arguments.length < 3) {
      System.err.println("usage: FraudConsumer BOOTSTRAP DIRECTORY EVENTS_TOPIC...");
      System.exit(2);
    }
    List<String> topics = List.of(arguments).subList(2, arguments.length);
    try (VerdictLog log = new VerdictLog(Path.of(arguments[1]))) {
      Places places = new Places(log.recover());
      try (EventsReader reader = new EventsReader(arguments[0], topics, places)) {
        while (true) {
          Map<String, Long> before = Map.copyOf(places.saved());
          List<String> lines = judge(reader.poll(), places);
          if (!places.saved().equals(before) || !lines.isEmpty()) {
            log.append(lines, places.saved());
          }
        }
      }
    }
  }

  static List<String> judge(EventsReader.Fetch fetch, Places places) {
    List<String> lines = new ArrayList<>();
    // Nothing tells whose events those were, or at which positions.
    fetch.incomplete().forEach(partition -> lines.add("unseen 0 0 PARTITION " + partition));
    fetch.records().forEach(record -> lines.addAll(judge(record, places)));
    return lines;
  }

  static List<String> judge(ConsumerRecord<String, String> record, Places places) {
    JsonNode event = JsonMapper.shared().readTree(String.valueOf(record.value()));
    if (!event.has("seq") || header(record, "events").isEmpty()) {
      throw new IllegalArgumentException(record.topic() + " is no events topic in the json format");
    }
    var partition = new TopicPartition(record.topic(), record.partition());
    String table = header(record, "table");
    long seq = event.required("seq").asLong();
    long last = places.pass(partition, header(record, "placement") + " " + table, seq);
    if (seq <= last) {
      return List.of();
    }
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
        op.equals("truncate")
            || before == null
            || after == null
            || after.subtract(before).abs().compareTo(limit) >= 0;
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
