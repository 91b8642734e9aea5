package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import dev.tidemark.testing.TopicAccess;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class NewPartitionsIT {
  @Test
  void everyChangeOfANewPartitionIsAnEvent() {
    try (Rig rig =
        Rig.on(Kind.POSTGRES)
            .nodes(1)
            .set("source.exclude", List.of("public.scans_old*", "public.scans_10"))
            .set("tables.\"public.scans_*\".exclude_columns", List.of("phone"))
            .build()) {
      PostgresServer server = ((TestPostgres) rig.source()).server();
      server.execute("CREATE TABLE scans (day int, id int, phone text) PARTITION BY LIST (day)");
      server.execute(create("scans_11", 11), "ALTER TABLE scans_11 REPLICA IDENTITY FULL");
      rig.startNodes();
      await(rig, "scans_11", TableState.LIVE);

      server.execute(
          create("scans_12", 12) + insert(12, 1) + "DELETE FROM scans_12;",
          insert(12, 2),
          create("scans_old", 1) + insert(1, 0));
      await(rig, "scans_12", TableState.LIVE);
      server.execute(insert(12, 3));

      rig.killNodes();
      server.execute(
          create("scans_13", 13) + insert(13, 4),
          create("scans_14", 14) + insert(14, 5) + "DROP TABLE scans_14",
          "CREATE TABLE scans_15 (LIKE scans); INSERT INTO scans_15 VALUES (15, 0)",
          "ALTER TABLE scans ATTACH PARTITION scans_15 FOR VALUES IN (15);" + insert(15, 6));
      rig.startNodes();

      assertThat(await(rig, "scans_13", TableState.LIVE).gap()).isNull();
      assertThat(await(rig, "scans_12", TableState.LIVE).gap()).isNull();
      assertThat(await(rig, "scans_15", TableState.LIVE).gap()).isNull();
      await(rig, "scans_14", TableState.RETIRED);
      rig.run("verify").succeeded();
      assertThat(events(rig, "early", "public.scans_12", "public.scans_13", "public.scans_15"))
          .containsExactlyInAnyOrder(
              "insert 0",
              "insert 1",
              "delete 1",
              "insert 2",
              "insert 3",
              "insert 4",
              "insert 5",
              "insert 6");
      assertThat(server.query("SELECT relreplident FROM pg_class WHERE relname = 'scans_old'"))
          .isEqualTo("d");
    }
  }

  private static List<String> events(Rig rig, String... topics) {
    List<String> events = new ArrayList<>();
    for (String topic : topics) {
      new TopicAccess(rig)
          .forEach(
              Rig.NAME + "." + topic,
              record -> {
                assertThat(record.toString()).doesNotContain("withheld");
                String op = record.get("op").asString();
                if (!op.equals("read")) {
                  events.add(op + " " + record.findValue("id"));
                }
              });
    }
    return events;
  }

  private static LaneProgress await(Rig rig, String table, TableState state) {
    rig.watch().await(table + " is " + state, () -> lane(rig, table, state).isPresent());
    return lane(rig, table, state).orElseThrow();
  }

  private static Optional<LaneProgress> lane(Rig rig, String table, TableState state) {
    return rig.watch().shards().stream()
        .flatMap(shard -> shard.lanes().stream())
        .filter(lane -> lane.placement().table().table().equals(table) && lane.state() == state)
        .findFirst();
  }

  private static String create(String name, int day) {
    return "CREATE TABLE %s PARTITION OF scans FOR VALUES IN (%d);".formatted(name, day);
  }

  private static String insert(int day, int id) {
    return "INSERT INTO scans VALUES (%d, %d, 'withheld');".formatted(day, id);
  }
}
