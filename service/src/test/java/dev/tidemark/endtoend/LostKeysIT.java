package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Recovery;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import dev.tidemark.testing.TopicAccess;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Debezium tables lose their primary keys, while sinks that go by Kafka key read their topics. */
class LostKeysIT {
  @AutoClose
  private final Rig rig =
      Rig.on(Kind.POSTGRES)
          .nodes(1)
          .set("shards", 2)
          .set("output.format", "debezium")
          .set("output.topic", "rig.{root}")
          .set("tables.\"public.plain\".partitions", 2)
          .build();

  private final PostgresServer server = ((TestPostgres) rig.source()).server();
  private final TopicAccess topics = new TopicAccess(rig);
  private final RootSinks sinks = new RootSinks(rig);

  @Test
  void rowsStandAndChangesGoToEarlyUntilAKeyIsBack() {
    start();
    server.execute(
        "ALTER TABLE plain DROP CONSTRAINT plain_pkey",
        "ALTER TABLE root DROP CONSTRAINT root_pkey");
    awaitFailed(3);
    server.execute(
        "CREATE TABLE root_c PARTITION OF root FOR VALUES IN (3)",
        "INSERT INTO plain VALUES (3, 'keyless'); INSERT INTO root VALUES (3, 'keyless')",
        "UPDATE root SET note = 'keyless' WHERE id = 2");
    awaitFailed(4);
    rig.watch().await("three events have come", () -> earlyEvents("keyless") == 3);
    rig.restartNodesInTurn();
    assertThat(ops("plain")).containsExactly("r", "r");
    assertThat(ops("root")).containsExactly("r", "r");

    server.execute(
        "ALTER TABLE plain ADD PRIMARY KEY (id, note)",
        "ALTER TABLE root_a ADD PRIMARY KEY (id)",
        "ALTER TABLE root ADD PRIMARY KEY (id)");

    awaitFailed(0);
    sinks.assertHas("plain", "1a", "2b", "3keyless");
    sinks.assertHas("root", "1a", "2keyless", "3keyless");
    assertThat(ops("root")).doesNotContain("d");
  }

  @Test
  void tablesThatStayKeylessGoOnInOtherTopics() {
    start();
    server.execute("ALTER TABLE plain DROP id", "ALTER TABLE root DROP CONSTRAINT root_pkey");
    awaitFailed(3);

    rig.set("tables.\"public.plain\".topic", "rig.public.next_plain");
    rig.set("tables.\"public.root\".topic", "rig.public.next_root");
    rig.restartNodesInTurn();

    awaitFailed(0);
    sinks.awaitLive();
    assertThat(List.of("plain", "root", "next_plain", "next_root"))
        .allSatisfy(topic -> assertThat(ops(topic)).containsExactly("r", "r"));
    rig.run("verify").succeeded();
  }

  @Test
  void aTopicRemembersItsKeysThoughAllPartitionsHaveLeftIt() {
    start();
    server.execute("ALTER TABLE root DROP CONSTRAINT root_pkey", "ALTER TABLE root RENAME TO away");
    rig.watch().await("their rows have gone", () -> ops("root").size() == 4);
    sinks.awaitLive();
    server.execute("ALTER TABLE away RENAME TO root");
    awaitFailed(2);

    server.execute("ALTER TABLE root ADD PRIMARY KEY (id)");

    awaitFailed(0);
    sinks.assertHas("root", "1a", "2b");
  }

  @Test
  void keysThatGoWhileTheCatalogIsLostStopTheirTablesToo() {
    start();
    rig.killNodes();
    topics.delete("rig._catalog");
    server.execute(
        "ALTER TABLE plain DROP CONSTRAINT plain_pkey",
        "ALTER TABLE root DROP CONSTRAINT root_pkey");
    rig.startNodes();
    Recovery.beginNewEpoch(rig, "catalog");
    awaitFailed(3);

    server.execute(
        "ALTER TABLE plain ADD PRIMARY KEY (id)", "ALTER TABLE root ADD PRIMARY KEY (id)");

    awaitFailed(0);
    sinks.assertHas("plain", "1a", "2b");
    sinks.assertHas("root", "1a", "2b");
  }

  @Test
  void aRootThatLosesItsKeyWithTheCatalogStopsThoughItsPartitionsHaveTheirOwn() {
    start();
    server.execute(
        """
        CREATE TABLE leafy (id int, note text) PARTITION BY LIST (note);
        CREATE TABLE leafy_a PARTITION OF leafy (PRIMARY KEY (id)) FOR VALUES IN ('a');
        INSERT INTO leafy VALUES (1, 'a')
        """);
    sinks.awaitLive();
    rig.killNodes();
    topics.delete("rig._catalog");
    server.execute(
        "ALTER TABLE root DROP CONSTRAINT root_pkey",
        "ALTER TABLE root_a ADD PRIMARY KEY (id)",
        "ALTER TABLE root_b ADD PRIMARY KEY (id)",
        "INSERT INTO leafy VALUES (2, 'a')");
    rig.startNodes();
    Recovery.beginNewEpoch(rig, "catalog");
    awaitFailed(2);
    rig.watch()
        .await("the family that always had such keys goes on", () -> ops("leafy").size() > 2);
    assertThat(ops("root")).containsExactly("r", "r");

    server.execute("ALTER TABLE root ADD PRIMARY KEY (id)");

    awaitFailed(0);
    sinks.assertHas("root", "1a", "2b");
    sinks.assertHas("leafy", "1a", "2a");
  }

  private void start() {
    rig.startNodes();
    sinks.awaitLive();
    server.execute(
        """
        CREATE TABLE plain (id int PRIMARY KEY, note text);
        CREATE TABLE root (id int PRIMARY KEY, note text) PARTITION BY LIST (id);
        CREATE TABLE root_a PARTITION OF root FOR VALUES IN (1);
        CREATE TABLE root_b PARTITION OF root FOR VALUES IN (2);
        INSERT INTO plain VALUES (1, 'a'), (2, 'b');
        INSERT INTO root TABLE plain
        """);
    sinks.awaitLive();
  }

  private void awaitFailed(int tables) {
    sinks.awaitInStatus("give it a primary key", tables);
  }

  private long earlyEvents(String note) {
    return topics.read("rig.early").stream()
        .filter(record -> record.at("/after/note").asString("").equals(note))
        .count();
  }

  private List<String> ops(String topic) {
    return topics.read("rig.public." + topic).stream()
        .map(record -> record.get("op").asString())
        .toList();
  }
}
