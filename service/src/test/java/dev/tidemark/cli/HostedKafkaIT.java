package dev.tidemark.cli;

import static dev.tidemark.cli.GuardedKafka.NODE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.bytes.Slice;
import dev.tidemark.config.Config;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.model.blob.Blob;
import dev.tidemark.model.table.TableName;
import dev.tidemark.testing.CommandResult;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A Kafka that caps messages at 8 MiB, and forbids most settings of topics or gives them a floor.
 */
class HostedKafkaIT extends OnGuardedKafka {
  private static final String LARGE =
      "(SELECT string_agg(md5(i::text), '') FROM generate_series(1, %d << 15) i)";

  @BeforeAll
  static void startKafka(@TempDir Path directory) {
    kafka =
        new GuardedKafka(
            directory, 1, Map.of("create.topic.policy.class.name", HostedPolicy.class.getName()));
  }

  @Test
  void aRowOverTheCapFailsOnlyItsTable() throws Exception {
    table("many", 300_000);
    table("large", 2);
    table("huge", 2);
    operator.configure(kafka.config("fixed", postgres.url(name), NODE) + "[copy]\nchunk_mb = 32");
    assertThat(operator.ok("check")).contains("Kafka caps messages at 8 MiB");
    up();
    operator.ok("status", "--wait-live=60");

    sql("UPDATE large SET phone = " + LARGE.formatted(4) + " WHERE id = 1");
    sql("UPDATE large SET id = 3 WHERE id = 1");
    // Hex digits shrink by half at most, so this is over the cap under any compression.
    sql("UPDATE huge SET phone = " + LARGE.formatted(18) + " WHERE id = 1");
    assertThat(await("huge", "failed")).contains("too large");
    sql("INSERT INTO many VALUES (0)");
    assertThat(operator.ok("verify", "many", "large")).contains("300,003 rows");

    sql("UPDATE huge SET phone = '' WHERE id = 1");
    operator.ok("resnapshot", "--fresh", "huge");
    await("huge", "live");
    operator.ok("verify", "huge");
  }

  @Test
  @KnownIssue("the table waits until an operator gives up the record that can never be delivered")
  void aTableWithARowOverTheCapHealsOnceTheRowHasShrunk() throws Exception {
    table("huge", 2);
    operator.configure(kafka.config("shrunk", postgres.url(name), NODE));
    up();
    operator.ok("status", "--wait-live=60");
    sql("UPDATE huge SET phone = " + LARGE.formatted(18) + " WHERE id = 1");
    await("huge", "failed");

    sql("UPDATE huge SET phone = '' WHERE id = 1");

    assertThat(operator.run("status", "--wait-live=15").code()).isZero();
  }

  @Test
  void segmentsAreAsSmallAsTheFloorAllows() throws Exception {
    table("people", 10);
    operator.configure(kafka.config("floors", postgres.url(name), NODE));
    up();
    operator.ok("status", "--wait-live=60");
    assertThat(kafka.setting("floors._checkpoints", "segment.bytes")).isEqualTo("52428800");
    assertThat(kafka.setting("floors._beats", "segment.ms")).isEqualTo("600000");
  }

  @Test
  void blobsAreStoredThoughTheirTopicMayNotBeSynced() {
    Blob blob = new Blob("0".repeat(64), 1);
    try (Pipeline pipeline =
        Pipeline.open(Config.parse(kafka.config("unsynced", postgres.url(name), NODE)))) {
      pipeline.create();
      pipeline
          .blobs()
          .store(new Blob.Piece(new TableName("public", "t"), blob, 0, Slice.utf8("x")));
      assertThat(pipeline.blobs().missing(Set.of(blob))).isEmpty();
    }
  }

  @Test
  void aPolicyUnderWhichRecordsWouldExpireIsReportedAndNotGivenInTo() throws Exception {
    operator.configure(kafka.config("expiring", postgres.url(name), NODE));
    CommandResult checked = operator.run("check");
    assertThat(checked.code()).isOne();
    assertThat(checked.out()).contains("retention.ms may not be -1");
    assertThat(operator.fails(1, "up", "--nodes=1")).contains("retention.ms may not be -1");
  }
}
