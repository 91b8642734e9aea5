package dev.tidemark.compatibility;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource;
import dev.tidemark.testing.TopicAccess;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Debezium and Tidemark capture the same changes. Every leaf of every record is compared. */
class DebeziumIT {
  private static final List<String> TABLES = List.of("types", "keyless", "pairs");

  /** Each of these is in docs/from-debezium.md. */
  private static final Pattern DIFFERENT_BY_DESIGN =
      Pattern.compile(
          String.join(
              "|",
              "header/(table|seq|pos|part|__debezium\\.context\\..*)",
              "value/schema/(before|after)/(note/default|mood_array/items/(name|optional|version|parameters/allowed))",
              "value/payload/ts_.s",
              "value/payload/source/(version|db|sequence|lsn)",
              "value/(payload|schema)/source/(seq|tidemark_origin|last|exact|key_change|before_text|after_text)(/.*)?"));

  private static final Pattern DIFFERENT_IN_COPIED_ROWS =
      Pattern.compile("value/payload/source/(snapshot|txId|ts_.s)");

  private static final Pattern COLUMN_IS_OPTIONAL =
      Pattern.compile("value/schema/(?:before|after)/([^/]+)/optional");

  @ParameterizedTest
  @ValueSource(strings = {"precise", "string"})
  void recordsAreTheSame(String decimals) throws IOException {
    try (Rig rig =
        Rig.on(TestSource.Kind.POSTGRES)
            .nodes(1)
            .set("output.format", "debezium")
            .set("output.debezium_schemas", true)
            .set("source.accept_risks", List.of("debezium"))
            .set("output.tombstones", true)
            .set("output.decimal_strings", decimals.equals("string"))
            .build()) {
      PostgresServer server = ((TestPostgres) rig.source()).server();
      createTables(server);
      rig.startNodes();
      try (EmbeddedDebezium debezium = new EmbeddedDebezium(server, decimals)) {
        rig.run("status", "--wait-live", "150").succeeded();
        Programs.await(
            "Debezium's snapshot",
            () -> TABLES.stream().noneMatch(table -> debezium.read(topic(table)).isEmpty()));
        change(server);
        Programs.await(
            "Debezium's last change",
            () -> debezium.read(topic("keyless")).toString().contains("the end"));
        rig.run("status", "--wait-live", "150").succeeded();

        assertThat(rig.run("check").toString())
            .contains("Debezium reads the slot", "message.prefix.exclude.list");
        assertThat(debezium.read(Rig.NAME + ".message"))
            .as("the marks that it has forwarded")
            .isEmpty();

        Set<String> differences = new TreeSet<>();
        long leaves = 0;
        for (String table : TABLES) {
          List<Message> theirs = copiedRowsSorted(withoutEmpty(debezium.read(topic(table))));
          List<Message> ours = copiedRowsSorted(read(rig, topic(table)));
          assertThat(ours.stream().map(DebeziumIT::op))
              .as(table)
              .isEqualTo(theirs.stream().map(DebeziumIT::op).toList());
          for (int index = 0; index < ours.size(); index++) {
            leaves += compare(theirs.get(index), ours.get(index), differences);
          }
        }
        System.out.println(leaves + " leaves compared");
        assertThat(String.join("\n", differences)).isEmpty();
        assertThat(leaves).isGreaterThan(10_000);
      }
    }
  }

  private static void createTables(PostgresServer server) {
    server.execute(
        "CREATE TYPE mood AS ENUM ('calm', 'rough')",
        "CREATE DOMAIN quantity AS integer",
        "CREATE DOMAIN price AS numeric(8,2)",
        Types.create(),
        "CREATE TABLE keyless (depot integer NOT NULL, code text)",
        "CREATE TABLE pairs (note text DEFAULT 'none', b bigint, a text, PRIMARY KEY (a, b))",
        "INSERT INTO keyless VALUES (1, 'x'), (1, 'x'), (2, NULL)",
        "INSERT INTO pairs VALUES ('first', 1, 'a')");
    TABLES.forEach(table -> server.execute("ALTER TABLE " + table + " REPLICA IDENTITY FULL"));
    Types.inserts(0).forEach(server::execute);
  }

  private static void change(PostgresServer server) {
    Types.inserts(10).forEach(server::execute);
    server.execute(
        "UPDATE types SET \"integer\" = 8 WHERE id > 10",
        "DELETE FROM types WHERE id < 10",
        // Too long to stay in the row, so the update after it logs no new value for it.
        "INSERT INTO pairs SELECT string_agg(md5(n::text), ''), 2, 'b' FROM generate_series(1, 500) n",
        "ALTER TABLE pairs ADD later integer",
        "UPDATE pairs SET later = 1",
        "UPDATE pairs SET b = 5 WHERE a = 'a'",
        "DELETE FROM pairs",
        "INSERT INTO keyless VALUES (1, 'x'), (1, 'x')",
        "UPDATE keyless SET code = 'y' WHERE depot = 2",
        "DELETE FROM keyless WHERE depot = 1",
        "INSERT INTO keyless VALUES (3, 'the end')");
  }

  /** Returns how many leaves it compared. */
  private static long compare(Message theirs, Message ours, Set<String> differences) {
    Map<String, String> expected = theirs.leaves();
    Map<String, String> found = ours.leaves();
    Set<String> paths = new TreeSet<>(expected.keySet());
    paths.addAll(found.keySet());
    paths.removeIf(DIFFERENT_BY_DESIGN.asMatchPredicate());
    paths.removeIf(DIFFERENT_IN_COPIED_ROWS.asMatchPredicate().and(_ -> op(theirs).equals("r")));
    // Only the key's columns are required.
    expected.replaceAll((path, value) -> {
      Matcher column = COLUMN_IS_OPTIONAL.matcher(path);
      return column.matches() && !expected.containsKey("key/schema/" + column.group(1) + "/type")
          ? "true"
          : value;
    });
    for (String path : paths) {
      if (!Objects.equals(expected.get(path), found.get(path))) {
        differences.add(
            "%s: Debezium has %s, Tidemark %s"
                .formatted(path, expected.get(path), found.get(path)));
      }
    }
    return paths.size();
  }

  /** Debezium follows a keyless delete with a record that has neither key nor value. */
  private static List<Message> withoutEmpty(List<Message> messages) {
    return messages.stream()
        .filter(message -> !message.key().isMissingNode() || !message.value().isMissingNode())
        .toList();
  }

  /** Neither program promises an order within a copy. */
  private static List<Message> copiedRowsSorted(List<Message> messages) {
    return messages.stream()
        .sorted(
            Comparator.comparing(message ->
                op(message).equals("r") ? message.value().at("/payload/after").toString() : "~"))
        .toList();
  }

  private static String op(Message message) {
    return message.value().at("/payload/op").asString("tombstone");
  }

  private static String topic(String table) {
    return Rig.NAME + ".public." + table;
  }

  private static List<Message> read(Rig rig, String topic) {
    List<Message> messages = new ArrayList<>();
    new TopicAccess(rig)
        .forEachRecord(
            topic,
            record -> {
              Map<String, String> headers = new TreeMap<>();
              record
                  .headers()
                  .forEach(header -> headers.put(header.key(), new String(header.value(), UTF_8)));
              messages.add(Message.parse(record.key(), record.value(), headers));
            });
    return messages;
  }
}
