package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import dev.tidemark.testing.TopicAccess;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A kept table's parked records can be the only copy of its rows. */
class KeptParkedRowsIT {
  private static final String TOPIC = "rig.public.gone";

  @AutoClose
  private final Rig rig =
      Rig.on(Kind.POSTGRES)
          .nodes(1)
          .set("shards", 1)
          .set("tables.\"public.gone\".on_drop", "keep")
          .build();

  private final PostgresServer server = ((TestPostgres) rig.source()).server();
  private final TopicAccess topics = new TopicAccess(rig);

  @Test
  void thoseThatWereNotDeliveredOutlastTwoNewEpochs() {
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
    assertThat(rig.run("new-epoch", "--yes").succeeded().out()).contains("parked records");
    rig.run("new-epoch", "--yes").succeeded();
    rig.startNodes();
    topics.refuseWrites(TOPIC, false);

    Programs.await("the last row has come", () -> ids().contains(2));
    assertThat(ids()).containsExactly(1, 2);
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

  private List<Integer> ids() {
    return topics.read(TOPIC).stream().map(record -> record.at("/after/id").asInt()).toList();
  }
}
