package dev.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.Programs;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A denial holds up no other table, and does not pass for a missing topic. */
class DeniedTopicsIT extends OnGuardedKafka {
  @BeforeAll
  static void startKafka(@TempDir Path directory) {
    kafka = new GuardedKafka(directory, 1, Map.of());
  }

  @Test
  void deniedTopicsHoldUpNoOtherAndLoseNothing() throws Exception {
    List<String> denied = List.of("pay", "leave", "reviews");
    for (String table : denied) {
      table(table, 1);
    }
    table("ledger", 1);
    operator.configure(
        "shards = 1\n"
            + kafka
                .config(name, postgres.url(name), GuardedKafka.NODE)
                .replaceAll("(?m)^shards *=.*$", ""));
    up();
    operator.ok("status", "--wait-live=60");

    List<AclBinding> denials =
        denied.stream().map(table -> kafka.deny(topic(table), AclOperation.WRITE)).toList();
    long start = System.nanoTime();
    sql("INSERT INTO pay VALUES (2); INSERT INTO leave VALUES (2); INSERT INTO reviews VALUES (2)");
    sql("INSERT INTO ledger VALUES (2)");
    while (kafka.read(topic("ledger")).size() < 2) {
      assertThat(Duration.ofNanos(System.nanoTime() - start)).isLessThan(Duration.ofSeconds(20));
      Thread.sleep(500);
    }
    denied.forEach(table -> assertThat(await(table, "failed")).contains("denied"));
    sql("INSERT INTO pay VALUES (3)");

    denials.forEach(kafka::revoke);
    denied.forEach(table -> await(table, "live"));
    assertThat(denied).map(table -> kafka.read(topic(table)).size()).containsExactly(3, 2, 2);
  }

  @Test
  void commandsNameATopicThatTheyMayNotSee() throws Exception {
    sql(
        """
        CREATE TABLE calls (id int) PARTITION BY LIST (id);
        CREATE TABLE calls_1 PARTITION OF calls FOR VALUES IN (1);
        CREATE TABLE calls_2 PARTITION OF calls FOR VALUES IN (2);
        ALTER TABLE calls_1 REPLICA IDENTITY FULL;
        ALTER TABLE calls_2 REPLICA IDENTITY FULL;
        INSERT INTO calls VALUES (1), (2)
        """);
    configure(GuardedKafka.NODE);
    up();
    operator.ok("status", "--wait-live=60");
    operator.ok("down");

    AclBinding denial = kafka.deny(name + "._staging", AclOperation.ALL);
    assertThat(operator.run("check").out()).contains(name + "._staging: denied");
    kafka.revoke(denial);

    denial = kafka.deny(topic("calls_2"), AclOperation.ALL);
    assertThat(operator.fails(1, "tail", "calls")).contains(topic("calls_2"));
    assertThat(operator.fails(1, "destroy", "--yes")).contains(topic("calls_2"), "denied");
    kafka.revoke(denial);

    assertThat(operator.ok("destroy", "--yes")).contains(topic("calls_2"));
    Programs.await(
        "all are gone", () -> kafka.topics().stream().noneMatch(one -> one.startsWith(name + ".")));
  }
}
