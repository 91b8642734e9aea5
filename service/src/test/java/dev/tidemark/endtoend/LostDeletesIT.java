package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.local.Broker;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import dev.tidemark.testing.TopicAccess;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The topics of dropped and forgotten debezium tables lose the deletes that emptied them. */
class LostDeletesIT {
  private static final List<String> PARTITIONS =
      List.of("rig.public.cards-0", "rig.public.notes-0", "rig.public.former-0");

  @AutoClose
  private final Rig rig =
      Rig.on(Kind.POSTGRES)
          .nodes(1)
          .set("output.format", "debezium")
          .set("tables.\"public.cards\".partitions", 2)
          .set("output.truncate_events", true)
          .build();

  private final PostgresServer server = ((TestPostgres) rig.source()).server();
  private final TopicAccess topics = new TopicAccess(rig);
  private final Path disk = rig.directory().resolve("broker/data");

  @Test
  void rowsAreDeletedAgainAndThenTruncatedOrConfirmedAsEmptied() {
    create("cards", "PRIMARY KEY");
    create("notes", "");
    create("former", "PRIMARY KEY");
    rig.startNodes();
    rig.run("status", "--wait-live=120").succeeded();
    withBrokerDown(one -> Programs.copy(disk.resolve(one), rig.directory().resolve(one)));
    server.execute("ALTER TABLE former RENAME TO renamed");
    Programs.await("its former name is emptied", () -> downstream("former").isEmpty());
    server.execute("DROP TABLE cards, notes, renamed");
    Programs.await("all are forgotten", () -> lastReports().size() == 4);
    assertThat(downstream("cards")).isEmpty();

    withBrokerDown(one -> {
      Programs.delete(disk.resolve(one));
      Programs.copy(rig.directory().resolve(one), disk.resolve(one));
    });
    Programs.await(
        "all have failed", () -> rig.run("status").out().split("Kafka has lost").length == 4);
    assertThat(rig.run("status", "--wait-live=6").err())
        .contains("public.cards", "resnapshot --fresh");
    assertThat(downstream("cards")).isNotEmpty();
    assertThat(downstream("former")).hasSize(20);

    rig.run("resnapshot", "--fresh", "public.cards", "public.notes", "public.former").succeeded();
    Programs.await(
        "the one with two lanes asks for its sinks to be emptied",
        () -> rig.run("status").out().split("cannot be deleted").length == 2);
    rig.run("resnapshot", "--fresh", "--emptied", "public.cards").succeeded();
    Programs.await(
        "all are forgotten again",
        () -> lastReports().stream().filter(record -> record.has("fresh_seq")).count() >= 3);
    assertThat(downstream("former")).isEmpty();

    assertThat(downstream("cards")).isEmpty();
    assertThat(lastReports().stream().filter(record -> record.has("fresh_seq")))
        .map(record -> record.get("name").asString())
        .containsExactlyInAnyOrder("cards", "notes", "former");

    assertThat(topics.read("rig.public.notes").getLast().get("op").asString()).isEqualTo("t");
    int inherited = topics.read("rig.public.notes").size();
    create("cards", "PRIMARY KEY");
    create("notes", "");
    rig.run("status", "--wait-live=120").succeeded();
    assertThat(downstream("cards")).hasSize(20);
    assertThat(topics.read("rig.public.notes").stream().skip(inherited))
        .hasSize(20)
        .noneMatch(record -> record.at("/source/exact").asBoolean(false));
    assertThat(rig.run("verify").succeeded().out()).startsWith("Exact");
  }

  private void create(String table, String key) {
    server.execute(
        "CREATE TABLE %1$s (id int %2$s); ALTER TABLE %1$s REPLICA IDENTITY FULL"
            .formatted(table, key),
        "INSERT INTO " + table + " SELECT generate_series(1, 20)");
  }

  private List<JsonNode> lastReports() {
    return topics.read("rig.schemas").stream()
        .filter(one -> one.has("last_report"))
        .filter(one -> !one.get("name").asString().equals("renamed"))
        .toList();
  }

  private Set<Integer> downstream(String table) {
    Set<Integer> sink = new HashSet<>();
    for (JsonNode record : topics.read("rig.public." + table)) {
      if (record.get("after").isNull()) {
        sink.remove(record.at("/before/id").asInt());
      } else {
        sink.add(record.at("/after/id").asInt());
      }
    }
    return sink;
  }

  private void withBrokerDown(Consumer<String> forEachPartition) {
    rig.killNodes();
    Broker broker = rig.brokers().getFirst();
    broker.close();
    PARTITIONS.forEach(forEachPartition);
    broker.restart();
    rig.startNodes();
  }
}
