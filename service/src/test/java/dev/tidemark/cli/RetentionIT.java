package dev.tidemark.cli;

import static dev.tidemark.cli.GuardedKafka.NODE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.Programs;
import java.nio.file.Path;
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
      [tables.'public.dbz']
      format = 'debezium'
      [tables.'public.dbz_unwanted']
      format = 'debezium'
      partitions = 2
      """;

  @BeforeAll
  static void startKafka(@TempDir Path directory) {
    kafka = new GuardedKafka(directory, 1, Map.of());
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
    assertThat(operator.ok("check")).contains("note: ", "records expire by age");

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
}
