package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Recovery;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import dev.tidemark.testing.TopicAccess;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

/** The keys of debezium tables with several partitions change. */
class NewKeysIT {
  @AutoClose
  private final Rig rig =
      Rig.on(Kind.POSTGRES)
          .nodes(1)
          .set("shards", 2)
          .set("output.format", "debezium")
          .set("tables.\"public.wider\".partitions", 2)
          .set("tables.\"public.shifted\".partitions", 2)
          .build();

  private final PostgresServer server = ((TestPostgres) rig.source()).server();
  private final TopicAccess topics = new TopicAccess(rig);

  @Test
  void noRowChangesItsPartitionWithinATopic() {
    server.execute(
        """
        CREATE TABLE wider (id int PRIMARY KEY, depot int);
        CREATE TABLE shifted (id int, at timestamp, PRIMARY KEY (id, at));
        ALTER TABLE wider REPLICA IDENTITY FULL;
        ALTER TABLE shifted REPLICA IDENTITY FULL;
        INSERT INTO wider SELECT generate_series(1, 50), 7;
        INSERT INTO shifted SELECT generate_series(1, 50), '2026-01-01'
        """);
    rig.startNodes();
    awaitLive();

    server.execute(
        "ALTER TABLE wider DROP CONSTRAINT wider_pkey, ADD PRIMARY KEY (id, depot)",
        "SET timezone = 2; ALTER TABLE shifted ALTER at TYPE timestamptz");
    Programs.await(
        "it asks", () -> rig.run("status", "--json").out().contains("or set another topic"));
    rig.set("tables.\"public.shifted\".topic", "next");
    rig.restartNodesInTurn();
    awaitLive();

    rig.killNodes();
    topics.delete("rig._catalog");
    rig.startNodes();
    Recovery.beginNewEpoch(rig, "Kafka");
    awaitLive();

    assertOnePartitionEach("rig.public.wider");
    assertOnePartitionEach("rig.public.shifted");
    assertOnePartitionEach("next");
    rig.run("verify").succeeded();
  }

  private void assertOnePartitionEach(String topic) {
    Map<Integer, Set<Integer>> partitions = new HashMap<>();
    topics.forEachRecord(
        topic,
        record ->
            partitions
                .computeIfAbsent(
                    JsonMapper.shared().readTree(record.key()).get("id").asInt(),
                    _ -> new HashSet<>())
                .add(record.partition()));
    assertThat(partitions.values()).as(topic).hasSize(50).allMatch(used -> used.size() == 1);
  }

  private void awaitLive() {
    rig.run("status", "--wait-live=120").succeeded();
  }
}
