package dev.tidemark.cli;

import static dev.tidemark.cli.GuardedKafka.NODE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tidemark.testing.Programs;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tables whose topics have a retention can be checked, verified and started again. */
class RetentionIT extends OnGuardedKafka {
  private static final String RETENTION = "\"topic.retention.ms\" = '86400000'";
  private static final String DEBEZIUM =
      """
      [output]
      truncate_events = true
      [tables.'public.dbz']
      format = 'debezium'
      [tables.'public.dbz_unwanted']
      format = 'debezium'
      partitions = 2
      """;

  @BeforeAll
  static void startKafka(@TempDir Path directory) {
    kafka = new GuardedKafka(directory, 1, Map.of("log.cleaner.backoff.ms", "100"));
  }

  @Test
  void aTableWhoseRecordsHaveExpiredIsCopiedAgainOrCanBeLeftOut() throws Exception {
    for (String table : List.of("dbz", "dbz_unwanted", "plain")) {
      table(table, 10);
    }
    sql("ALTER TABLE dbz ALTER phone TYPE varchar(40)");
    configure(NODE, RETENTION, DEBEZIUM);
    up();
    operator.ok("status", "--wait-live=60");
    assertThat(operator.ok("check"))
        .contains("note: ", "records expire by age", "on_drop = \"ignore\"");

    kafka.expire(topic("dbz"));
    kafka.expire(topic("dbz_unwanted"));
    sql("ALTER TABLE dbz ALTER phone TYPE varchar(80)");
    sql("DELETE FROM dbz WHERE id = 1");
    assertThat(operator.ok("verify"))
        .contains("public.dbz was compared by its digest", "3 tables, 29 rows");

    operator.ok("resnapshot", "dbz", "dbz_unwanted");
    assertThat(await("dbz_unwanted", "failed")).contains("resnapshot --fresh --emptied");
    assertThat(operator.fails(1, "resnapshot", "dbz_unwanted")).contains("add --fresh --emptied");

    operator.ok("resnapshot", "--fresh", "plain");
    operator.ok("down");
    operator.configure(
        "source.exclude = ['public.dbz_unwanted']\n"
            + kafka.config(name, postgres.url(name), NODE)
            + RETENTION
            + "\n"
            + DEBEZIUM);
    up();
    operator.ok("status", "--wait-live=60");
    Programs.await(
        "the excluded table is gone", () -> !operator.ok("status").contains("dbz_unwanted"));
    sql("INSERT INTO dbz VALUES (0)");
    assertThat(operator.ok("verify")).contains("2 tables, 20 rows").doesNotContain("digest");

    var records = kafka.read(topic("dbz"));
    assertThat(records)
        .map(record -> record.value().replaceFirst(".*\"op\":\"(.)\".*", "$1"))
        .containsExactly("d", "t", "r", "r", "r", "r", "r", "r", "r", "r", "r", "c");
    assertThat(records.get(1).key()).isNull();
    assertThat(operator.tail("plain"))
        .map(record -> record.get("op").asString())
        .hasSize(21)
        .element(10)
        .isEqualTo("truncate");

    operator.ok("resnapshot", "dbz");
    operator.ok("status", "--wait-live=60");
    assertThat(kafka.read(topic("dbz"))).as("a repair works again").hasSameSizeAs(records);
  }

  @Test
  void aFreshCopyStopsIfKeysHaveExpiredFromACompactedTopicButNotIfTheyWereReplaced()
      throws Exception {
    table("expired", 10);
    table("replaced", 10);
    configure(
        NODE,
        RETENTION,
        """
        "topic.cleanup.policy" = 'compact,delete'
        "topic.segment.ms" = '100'
        "topic.min.cleanable.dirty.ratio" = '0'
        [output]
        format = 'debezium'
        """);
    assertThat(operator.run("check").out()).contains("stops the table until you empty its sinks");
    up();
    operator.ok("status", "--wait-live=60");
    kafka.expire(topic("expired"), kafka.read(topic("expired")).get(5).offset());
    Programs.await(
        "compaction has taken the copy",
        () -> {
          assertThatCode(() -> sql("UPDATE replaced SET phone = md5(phone)"))
              .doesNotThrowAnyException();
          return kafka.read(topic("replaced")).stream().noneMatch(one -> one.offset() < 10);
        });

    operator.ok("resnapshot", "--fresh", "expired", "replaced");
    assertThat(await("expired", "failed")).contains("resnapshot --fresh --emptied");
    await("replaced", "live");
    assertThat(operator.run("verify").code()).isOne();
    assertThat(kafka.read(topic("expired"))).hasSize(5);
    long emptiedAt = kafka.read(topic("expired")).getLast().offset();

    sql("DELETE FROM expired WHERE id > 2");
    operator.ok("resnapshot", "--fresh", "--emptied", "expired");
    operator.ok("status", "--wait-live=60");
    assertThat(operator.ok("verify")).contains("2 tables, 12 rows");
    Map<String, String> sink = new HashMap<>();
    kafka.read(topic("expired")).stream()
        .filter(record -> record.offset() > emptiedAt)
        .forEach(record -> sink.compute(record.key(), (_, _) -> record.value()));
    assertThat(sink).containsOnlyKeys("{\"id\":1}", "{\"id\":2}");
  }
}
