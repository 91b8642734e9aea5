package dev.tidemark.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The manual's typed Flink job gets every event of a keyless table, whole and in order. */
class FlinkEventsIT {
  @AutoClose
  private final Rig rig =
      Rig.on(TestSource.Kind.POSTGRES)
          .nodes(2)
          .set("copy.chunk_mb", 0.05)
          .set("source.max_read_mb_s", 0.1)
          .set("tables.\"public.payments\".events", true)
          .set("tables.\"public.payments\".partitions", 3)
          .build();

  private final PostgresServer server = ((TestPostgres) rig.source()).server();
  private final List<String> expected = new ArrayList<>();
  private int lastAccount;

  @Test
  void throughAFirstCopyAMigrationANodesDeathAndLostLog() throws Exception {
    server.execute(
        """
        CREATE TABLE payments (account bigint, amount numeric(12, 2), memo text);
        CREATE INDEX ON payments (account);
        ALTER TABLE payments REPLICA IDENTITY FULL;
        INSERT INTO payments SELECT n, 5, md5(n::text) FROM generate_series(1, 20000) n
        """);
    rig.startNodes();
    Programs.await("it is being copied", () -> rig.run("status").out().contains("copying"));
    rig.run("pause").succeeded();
    String[] manual =
        Manual.block("events.md", "sql", 0)
            .replace("orders.", Rig.NAME + ".")
            .replace("kafka:9092", rig.bootstrap())
            .split(";", -1);

    try (FlinkJob job = new FlinkJob(List.of(manual[0]), manual[1])) {
      write();
      awaitEvents(job);
      assertThat(rig.run("status").out()).contains("copying");

      rig.run("resume").succeeded();
      write();
      server.execute("ALTER TABLE payments ADD flagged boolean DEFAULT false, DROP memo");
      write();
      rig.watch().nodeWith("relay").kill();
      write();
      rig.run("status", "--wait-live", "150").succeeded();
      write();
      awaitEvents(job);

      rig.killNodes();
      server.execute("DELETE FROM payments WHERE account = 1");
      rig.source().expireLog();
      rig.startNodes();
      Programs.await("the gap shows", () -> alerts(job).contains("gap|null|0.00"));
    }
  }

  /** Changes rows all over the table. The small change is no alert. */
  private void write() {
    for (int count = 0; count < 20; count++) {
      int account = 1 + (lastAccount += 7919) % 20_000;
      server.execute(
          """
          UPDATE payments SET amount = amount + 1500.25 WHERE account = %1$d;
          UPDATE payments SET amount = amount + 1 WHERE account = %1$d;
          DELETE FROM payments WHERE account = %1$d;
          INSERT INTO payments (account, amount) VALUES (%1$d, 1000)
          """
              .formatted(account));
      for (String alert : List.of("update|%d|1500.25", "delete|%d|-1506.25", "insert|%d|1000.00")) {
        expected.add(alert.formatted(account));
      }
    }
  }

  private void awaitEvents(FlinkJob job) {
    Programs.await("Flink has every event", () -> job.result().size() >= expected.size());
    assertThat(alerts(job)).isEqualTo(expected);
  }

  /** Each one's op, account and amount, in the order of their seqs. */
  private static List<String> alerts(FlinkJob job) {
    return job.result().stream()
        .map(row -> List.of(row.split("\\|", -1)))
        .sorted(Comparator.comparingLong(fields -> Long.parseLong(fields.getFirst())))
        .map(fields -> String.join("|", fields.subList(1, 4)))
        .toList();
  }
}
