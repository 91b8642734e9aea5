package dev.tidemark.cli;

import static dev.tidemark.cli.GuardedKafka.NODE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.CommandResult;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A Kafka that caps messages at 8 MiB, and forbids most settings of topics or gives them a floor.
 */
class HostedKafkaIT extends OnGuardedKafka {
  @BeforeAll
  static void startKafka(@TempDir Path directory) {
    kafka =
        new GuardedKafka(
            directory, 1, Map.of("create.topic.policy.class.name", HostedPolicy.class.getName()));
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
  void aPolicyUnderWhichRecordsWouldExpireIsReportedAndNotGivenInTo() throws Exception {
    operator.configure(kafka.config("expiring", postgres.url(name), NODE));
    CommandResult checked = operator.run("check");
    assertThat(checked.code()).isOne();
    assertThat(checked.out()).contains("retention.ms may not be -1");
    assertThat(operator.fails(1, "up", "--nodes=1")).contains("retention.ms may not be -1");
  }
}
