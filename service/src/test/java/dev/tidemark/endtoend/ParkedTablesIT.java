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
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Parked records either arrive, or consumers are told that they never will. */
class ParkedTablesIT {
  @AutoClose
  private final Rig rig = Rig.on(Kind.POSTGRES).nodes(1).set("output.topic", "rig.{root}").build();

  private final PostgresServer server = ((TestPostgres) rig.source()).server();
  private final TopicAccess topics = new TopicAccess(rig);

  @Test
  void parkedRecordsOfAFormerPlacementOrEpochAreGivenUpOpenly() {
    server.execute(
        "CREATE TABLE root (id int) PARTITION BY LIST (id)",
        "CREATE TABLE leaf PARTITION OF root DEFAULT; ALTER TABLE leaf REPLICA IDENTITY FULL",
        "CREATE TABLE gone (id int); ALTER TABLE gone REPLICA IDENTITY FULL",
        "INSERT INTO leaf VALUES (1); INSERT INTO gone VALUES (1)");
    rig.startNodes();
    rig.run("status", "--wait-live=120").succeeded();

    long leafPos = park("rig.public.root", "leaf");
    server.execute("ALTER TABLE root DETACH PARTITION leaf");
    Programs.await(
        "it has new lanes",
        () -> topics.read("rig.schemas").stream().anyMatch(one -> one.has("placement")));
    rig.run("resnapshot", "--fresh", "public.leaf").succeeded();
    topics.refuseWrites("rig.public.root", false);
    Programs.await("its old lane has ended", () -> !lastReports("leaf").isEmpty());
    rig.run("status", "--wait-live=120").succeeded();

    JsonNode gap = lastReports("leaf").getLast().get("gap");
    assertThat(leafPos).isBetween(gap.get("from").asLong(), gap.get("to").asLong());
    assertThat(ops("rig.public.root")).containsExactly("read", "truncate");
    assertThat(ops("rig.public.leaf")).containsExactly("truncate", "read", "read");

    long gonePos = park("rig.public.gone", "gone");
    rig.killNodes();
    server.execute("DROP TABLE gone");
    topics.refuseWrites("rig.public.gone", false);
    rig.run("new-epoch", "--yes").succeeded();

    JsonNode last = lastReports("gone").getLast();
    assertThat(last.get("events_to").asLong()).isLessThan(gonePos);
    assertThat(last.has("error")).isTrue();
  }

  @Test
  @Tag("long")
  void overAGibibyteCostsNoEvent() {
    server.execute("CREATE TABLE t (id int, note text); ALTER TABLE t REPLICA IDENTITY FULL");
    rig.startNodes();
    rig.run("status", "--wait-live=120").succeeded();
    park("rig.public.t", "t");
    for (int batch = 0; batch < 130; batch++) {
      server.execute("INSERT INTO t SELECT n, repeat('x', 100000) FROM generate_series(1, 100) n");
    }
    // This waits until the merger has caught up.
    rig.run("resume", "--timeout=600").succeeded();
    server.execute("DELETE FROM t WHERE id = 1");
    topics.refuseWrites("rig.public.t", false);

    Programs.await("it is exact", () -> rig.run("verify").code() == 0);
    List<Boolean> areEvents = new ArrayList<>();
    topics.forEach("rig.public.t", record -> areEvents.add(record.has("txid")));
    assertThat(areEvents).hasSize(1 + 13_000 + 130).containsOnly(true);
  }

  /** Returns a position at or just above that of a parked insert. */
  private long park(String topic, String table) {
    topics.refuseWrites(topic, true);
    server.execute("INSERT INTO " + table + " VALUES (2)");
    long pos = Long.parseLong(server.query("SELECT pg_current_wal_insert_lsn() - '0/0'"));
    Programs.await("it is parked", () -> rig.run("status").out().contains("records are kept"));
    return pos;
  }

  private List<String> ops(String topic) {
    return topics.read(topic).stream().map(record -> record.get("op").asString()).toList();
  }

  private List<JsonNode> lastReports(String table) {
    return topics.read("rig.schemas").stream()
        .filter(one -> one.has("last_report") && one.get("name").asString().equals(table))
        .map(one -> one.at("/last_report/lanes/0"))
        .toList();
  }
}
