package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import dev.tidemark.testing.TopicAccess;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A table is dropped while its topic refuses records, and its shard then loses its state. */
class DroppedWhileParkedIT {
  private static final String TOPIC = "rig.public.gone";

  @AutoClose private final Rig rig = Rig.on(Kind.POSTGRES).nodes(1).set("shards", 1).build();

  private final PostgresServer server = ((TestPostgres) rig.source()).server();
  private final TopicAccess topics = new TopicAccess(rig);

  @Test
  void aTableThatWasDroppedWhileParkedHasItsTopicEmptiedOnceThatTakesRecordsAgain() {
    server.execute(
        "CREATE TABLE gone (id int); ALTER TABLE gone REPLICA IDENTITY FULL",
        "CREATE TABLE other (id int); ALTER TABLE other REPLICA IDENTITY FULL");
    rig.startNodes();
    rig.run("status", "--wait-live=120").succeeded();
    // While this one has a backlog, the records that have been delivered are not trimmed.
    park("other", 0, 1);
    park("gone", 1, 2);
    topics.refuseWrites(TOPIC, false);
    awaitParked(1);
    park("gone", 2, 2);

    rig.killNodes();
    server.execute("DROP TABLE gone");
    topics.empty("rig._checkpoints");
    rig.run("new-epoch", "--yes").succeeded();
    rig.run("new-epoch", "--yes").succeeded();
    rig.startNodes();
    topics.refuseWrites(TOPIC, false);

    Programs.await("the truncate has come", () -> ops().contains("truncate"));
    Programs.await(
        "the other table's truncate is parked",
        () -> rig.run("status").out().contains("the topic rig.public.other refuses"));
    topics.refuseWrites("rig.public.other", false);
    awaitParked(0);
    rig.run("status", "--wait-live=120").succeeded();
    assertThat(ops()).startsWith("insert").endsWith("truncate");
  }

  @Test
  void theParkedRowsOfATableWhoseDropIsIgnoredOutlastTwoNewEpochs() {
    rig.set("tables.\"public.gone\".format", "debezium");
    rig.set("tables.\"public.gone\".on_drop", "ignore");
    String create =
        "CREATE TABLE gone (id int PRIMARY KEY); ALTER TABLE gone REPLICA IDENTITY FULL";
    server.execute(create, "CREATE TABLE other (id int); ALTER TABLE other REPLICA IDENTITY FULL");
    rig.startNodes();
    rig.run("status", "--wait-live=120").succeeded();
    park("other", 0, 1);
    park("gone", 1, 2);
    topics.refuseWrites(TOPIC, false);
    awaitParked(1);
    park("gone", 2, 2);

    rig.killNodes();
    server.execute("DROP TABLE gone");
    topics.empty("rig._checkpoints");
    rig.run("new-epoch", "--kafka-intact", "--yes").succeeded();
    rig.run("new-epoch", "--kafka-intact", "--yes").succeeded();
    rig.startNodes();
    topics.refuseWrites(TOPIC, false);
    topics.refuseWrites("rig.public.other", false);
    Programs.await("the last row has come", () -> keyedChanges().size() > 1);
    assertThat(keyedChanges()).containsExactly("c 1", "c 2");

    server.execute(create, "INSERT INTO gone VALUES (3)");
    Programs.await("its name is closed", () -> rig.run("status").out().contains("--fresh"));
    rig.run("resnapshot", "--fresh", "gone").succeeded();
    rig.run("status", "--wait-live=120").succeeded();
    assertThat(keyedChanges()).containsExactlyInAnyOrder("c 1", "c 2", "d 1", "d 2", "r 3");
  }

  private List<String> keyedChanges() {
    List<String> changes = new ArrayList<>();
    topics.forEachRecord(
        TOPIC,
        record -> {
          if (record.value() != null) {
            JsonNode value = JsonMapper.shared().readTree(record.value());
            String op = value.findPath("op").asString();
            changes.add(op + " " + value.findPath(op.equals("d") ? "before" : "after").get("id"));
          }
        });
    return changes;
  }

  private void park(String table, int id, int tables) {
    topics.refuseWrites("rig.public." + table, true);
    server.execute("INSERT INTO %s VALUES (%d)".formatted(table, id));
    awaitParked(tables);
  }

  private void awaitParked(int tables) {
    Programs.await(
        tables + " are parked",
        () ->
            rig.watch().shards().stream()
                    .flatMap(shard -> shard.lanes().stream())
                    .filter(lane -> lane.parked() != null)
                    .count()
                == tables);
  }

  private List<String> ops() {
    return topics.read(TOPIC).stream().map(record -> record.get("op").asString()).toList();
  }
}
