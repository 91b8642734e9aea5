package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import dev.tidemark.testing.TopicAccess;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A table's topic is deleted while no node runs. */
class DeletedTopicIT {
  @AutoClose private final Rig rig = Rig.on(Kind.POSTGRES).nodes(1).set("shards", 1).build();

  private final PostgresServer server = ((TestPostgres) rig.source()).server();

  @Test
  void aFreshCopyThatIsAskedForMeanwhileMendsIt() {
    server.execute("CREATE TABLE t AS SELECT 1 AS id; ALTER TABLE t REPLICA IDENTITY FULL");
    rig.startNodes();
    rig.run("status", "--wait-live=120").succeeded();
    rig.killNodes();
    new TopicAccess(rig).delete("rig.public.t");
    server.execute("INSERT INTO t VALUES (2)");
    Programs.await(
        "it is known", () -> rig.run("status").toString().contains("no node is running"));

    assertThat(rig.run("resnapshot", "--fresh", "public.t").toString())
        .contains("is in the source's log");
    rig.startNodes();

    rig.run("status", "--wait-live=120").succeeded();
    rig.run("verify").succeeded();
  }
}
