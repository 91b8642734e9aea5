package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.CommandResult;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import dev.tidemark.testing.TopicAccess;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Rows are taken back where that is hard: their records have expired, or a gap hid the drop. */
class EmptyingIT {
  @AutoClose
  private final Rig rig =
      Rig.on(Kind.POSTGRES)
          .nodes(1)
          .set("shards", 2)
          .set("output.format", "debezium")
          .set("tables.\"public.split\".partitions", 2)
          .build();

  private final TopicAccess topics = new TopicAccess(rig);

  @Test
  void expiredRowsGetATruncateOrElseStopTheirTableUntilTheSinksAreEmptied() {
    rig.set("output.truncate_events", true);
    rig.set("kafka.properties.\"topic.retention.ms\"", "86400000");
    copy("whole", "split");
    assertThat(rig.run("check").out()).contains("public.split: once records have expired");
    topics.empty("rig.public.whole");
    topics.empty("rig.public.split");

    execute(
        "TRUNCATE whole, split", "INSERT INTO whole VALUES (1)", "INSERT INTO split VALUES (1)");

    assertThat(rig.run("status", "--wait-live=120").err()).contains("public.split", "--emptied");
    CommandResult unverified = rig.run("verify", "split");
    assertThat(unverified.code()).isOne();
    assertThat(unverified.out()).contains("empty the table in every sink");
    assertThat(rig.run("resnapshot", "--fresh", "split").code()).isOne();
    rig.run("resnapshot", "--fresh", "--emptied", "split").succeeded();
    awaitExact();
    assertThat(ops("whole")).containsExactly("t", "r");
    assertThat(ops("split")).containsExactly("r");
  }

  @Test
  void expiredRowsGetNoTruncateEventUnlessTheConfigAllowsIt() {
    copy("whole");
    topics.empty("rig.public.whole");

    execute("TRUNCATE whole", "INSERT INTO whole VALUES (1)");

    assertThat(rig.run("status", "--wait-live=120").err()).contains("public.whole", "--emptied");
    rig.run("resnapshot", "--fresh", "--emptied", "whole").succeeded();
    awaitExact();
    assertThat(ops("whole")).containsExactly("r");
  }

  @Test
  void oneFreshCopyCuresADeletedTopicThatNoNodeHasMissed() {
    rig.set("tables.\"public.split\".format", "json");
    copy("split");
    topics.delete("rig.public.split");

    rig.run("resnapshot", "--fresh", "split").succeeded();

    awaitExact();
  }

  @Test
  void aTableThatIsDroppedBeforeItsNewCopyEndsEmpty() {
    rig.set("source.on_schema_change", "copy");

    List<String> tables = List.of("plain", "split", "dropped");
    rig.set("tables.\"public.plain\".format", "json");
    copy("plain", "split", "dropped");
    rig.run("pause").succeeded();
    tables.forEach(table -> execute("ALTER TABLE " + table + " RENAME note TO remark"));
    assertThat(rig.run("status", "--wait-live=3").code()).isOne();

    execute("DROP TABLE dropped");
    rig.run("resume").succeeded();

    awaitExact();
    assertThat(ops("dropped")).hasSize(100).filteredOn("d"::equals).hasSize(50);
    assertThat(ops("plain")).hasSize(101).containsOnlyOnce("truncate");
    assertThat(ops("split")).hasSize(150).filteredOn("d"::equals).hasSize(50);
    assertThat(origins("split")).containsOnly("recopy");
  }

  @Test
  void tablesThatAreDroppedOrReplacedInAGapLoseTheirRowsWithNoOperator() {
    copy("dropped", "replaced");
    rig.nodes().getFirst().stop();
    execute(
        "DROP TABLE dropped, replaced",
        "CREATE TABLE replaced (id int PRIMARY KEY, note text)",
        "INSERT INTO replaced VALUES (51)");
    ((TestPostgres) rig.source()).expireLog();
    rig.startNodes();

    awaitExact();
    assertThat(ops("replaced")).hasSize(101).filteredOn("d"::equals).hasSize(50);
    assertThat(origins("dropped")).hasSize(50).containsOnly("incomplete");
  }

  private void copy(String... tables) {
    for (String table : tables) {
      execute(
          "CREATE TABLE %1$s (id int PRIMARY KEY, note text); ALTER TABLE %1$s REPLICA IDENTITY FULL"
              .formatted(table),
          "INSERT INTO " + table + " SELECT generate_series(1, 50)");
    }
    rig.startNodes();
    rig.run("status", "--wait-live=120").succeeded();
  }

  private void execute(String... commands) {
    ((TestPostgres) rig.source()).server().execute(commands);
  }

  private void awaitExact() {
    rig.run("status", "--wait-live=120").succeeded();
    assertThat(rig.run("verify").succeeded().out()).contains("Exact");
  }

  private List<String> ops(String table) {
    return topics.read("rig.public." + table).stream()
        .map(record -> record.get("op").asString())
        .toList();
  }

  /** Of its deletes. */
  private List<String> origins(String table) {
    return topics.read("rig.public." + table).stream()
        .filter(record -> record.get("op").asString().equals("d"))
        .map(record -> record.at("/source/tidemark_origin").asString())
        .toList();
  }
}
