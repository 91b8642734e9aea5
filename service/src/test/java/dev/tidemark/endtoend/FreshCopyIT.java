package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Recovery;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import dev.tidemark.testing.TopicAccess;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A sink that goes by key, and knows nothing of fresh_seq, follows a fresh debezium copy. */
class FreshCopyIT {
  private Rig rig;
  private PostgresServer server;

  @BeforeEach
  void copyATable() {
    rig =
        Rig.on(Kind.POSTGRES)
            .nodes(1)
            .set("output.format", "debezium")
            .set("tables.\"public.cards\".partitions", 2)
            .build();
    server = ((TestPostgres) rig.source()).server();
    server.execute(
        "CREATE TABLE cards (id int PRIMARY KEY); ALTER TABLE cards REPLICA IDENTITY FULL",
        "INSERT INTO cards SELECT generate_series(1, 9)");
    rig.startNodes();
    awaitLive();
    server.execute("UPDATE cards SET id = 10 WHERE id = 9");
    awaitLive();
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  @Test
  void aFreshCopyDeletesTheRowsThatWentMeanwhile() {
    deleteUnseenAndCopyAfresh();

    assertSinkHas(1, 2);
  }

  /** The topic then has records of both columns, among them the deletes of 8 and 10. */
  @Test
  void recordsOfFormerColumnsNeitherStopItNorBringADeleteTwice() {
    server.execute("ALTER TABLE cards ADD note text DEFAULT 'x'");
    awaitLive();
    server.execute("DELETE FROM cards WHERE id > 7", "ALTER TABLE cards DROP note");
    awaitLive();

    deleteUnseenAndCopyAfresh();

    assertSinkHas(1, 2);
  }

  @Test
  void aFreshCopyDeletesTheRowsThatWentAfterKafkaHasLostTheCheckpoints() {
    copyAfreshAfterALoss("DELETE FROM cards WHERE id > 2");

    assertSinkHas(1, 2);
  }

  @Test
  void aFreshCopyDeletesTheRowsThatWentAfterLostCheckpointsAndAChangedColumn() {

    copyAfreshAfterALoss("DELETE FROM cards WHERE id > 2; ALTER TABLE cards ALTER id TYPE text");

    assertSinkHas(1, 2);
  }

  @Test
  void aTableThatWasDroppedMeanwhileIsEmptied() {
    copyAfreshAfterALoss("DROP TABLE cards");

    assertSinkHas();
  }

  private void deleteUnseenAndCopyAfresh() {
    server.execute("ALTER TABLE cards REPLICA IDENTITY DEFAULT", "DELETE FROM cards WHERE id > 2");
    rig.run("resnapshot", "--fresh", "public.cards").succeeded();
    server.execute("ALTER TABLE cards REPLICA IDENTITY FULL");
  }

  private void copyAfreshAfterALoss(String meanwhile) {
    rig.nodes().getFirst().stop();
    new TopicAccess(rig).delete("rig._checkpoints");
    server.execute(meanwhile);
    rig.startNodes();
    Recovery.beginNewEpoch(rig, "checkpoints");
  }

  private List<JsonNode> records() {
    return new TopicAccess(rig).read("rig.public.cards");
  }

  private void awaitLive() {
    rig.run("status", "--wait-live=120").succeeded();
  }

  private void assertSinkHas(Integer... ids) {
    awaitLive();
    Set<Integer> sink = new HashSet<>();
    for (JsonNode record : records()) {
      if (record.get("after").isNull()) {
        assertThat(sink.remove(record.at("/before/id").asInt())).isTrue();
      } else {
        sink.add(record.at("/after/id").asInt());
      }
    }
    assertThat(sink).containsExactlyInAnyOrder(ids);
    assertThat(rig.run("verify").succeeded().out()).startsWith("Exact");
  }
}
