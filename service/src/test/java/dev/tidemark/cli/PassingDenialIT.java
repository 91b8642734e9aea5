package dev.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.Programs;
import java.nio.file.Path;
import java.util.Map;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PassingDenialIT extends OnGuardedKafka {
  @BeforeAll
  static void startKafka(@TempDir Path directory) {
    kafka = new GuardedKafka(directory, 1, Map.of());
  }

  @Test
  void aTableWhoseTopicIsDeniedForAMomentLosesNoEvent() throws Exception {
    table("people", 10);
    configure(GuardedKafka.NODE);
    up();
    operator.ok("status", "--wait-live=60");

    AclBinding denial = kafka.deny(topic("people"), AclOperation.ALL);
    sql("INSERT INTO people VALUES (0)");
    Programs.await(
        "the write is refused", () -> operator.ok("status").contains("denied to this Kafka user"));
    kafka.revoke(denial);

    Programs.await("the insert has arrived", () -> kafka.read(topic("people")).size() >= 11);
    assertThat(kafka.read(topic("people"))).hasSize(11).last().asString().contains("insert");
    await("people", "live");
  }

  @Test
  void aRecordThatWasTooLargeArrivesOnceTheLimitIsRaised() throws Exception {
    table("people", 10);
    configure(GuardedKafka.NODE, "\"topic.max.message.bytes\" = '200000'");
    up();
    operator.ok("status", "--wait-live=60");
    sql(
        "INSERT INTO people SELECT 0, string_agg(md5(i::text), '') FROM generate_series(1, 30000) i");
    await("people", "failed");

    kafka.set(topic("people"), "max.message.bytes", "2000000");
    await("people", "live");

    assertThat(
            kafka.read(topic("people")).stream()
                .filter(record -> record.value().contains("insert"))
                .count())
        .isOne();
    assertThat(kafka.read(topic("people"))).hasSize(11);
  }

  @Test
  void aFreshCopyGivesUpARecordThatCanNeverArriveAsAGap() throws Exception {
    table("people", 10);
    configure(GuardedKafka.NODE, "\"topic.max.message.bytes\" = '200000'");
    up();
    operator.ok("status", "--wait-live=60");
    sql(
        "INSERT INTO people SELECT 0, string_agg(md5(i::text), '') FROM generate_series(1, 30000) i");
    await("people", "failed");
    sql("UPDATE people SET phone = '' WHERE id = 0");

    assertThat(operator.fails(1, "resnapshot", "people")).contains("--fresh");
    operator.ok("resnapshot", "--fresh", "people");
    await("people", "live");

    operator.ok("verify", "people");
    assertThat(kafka.read(topic("people")))
        .hasSize(10 + 1 + 11)
        .element(10)
        .asString()
        .contains("truncate");
    assertThat(kafka.read(name + ".progress"))
        .anyMatch(report -> report.value().contains("\"gap\""));
  }

  @Test
  void aTableWhoseTopicIsDeletedFailsUntilAFreshCopy() throws Exception {
    table("people", 10);
    configure(GuardedKafka.NODE);
    up();
    operator.ok("status", "--wait-live=60");

    kafka.delete(topic("people"));
    sql("INSERT INTO people VALUES (0)");
    Programs.await("it asks for one", () -> await("people", "failed").contains("--fresh"));
    assertThat(kafka.read(topic("people"))).isEmpty();
    operator.ok("resnapshot", "--fresh", "people");
    await("people", "live");

    operator.ok("verify", "people");
    assertThat(kafka.read(topic("people"))).hasSize(1 + 11).first().asString().contains("truncate");
  }
}
