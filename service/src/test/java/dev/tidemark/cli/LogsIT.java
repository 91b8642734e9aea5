package dev.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.local.JavaProcess;
import dev.tidemark.local.Ports;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node's log tells what happened to each table, once and with its cause. */
class LogsIT {
  @TempDir Path directory;
  private final String bootstrap = Ports.freeAddress();

  @Test
  void tellsTheStoryOfATableAndStaysBounded() throws IOException {
    try (PostgresServer postgres = PostgresServer.start();
        Operator operator = new Operator(directory)) {
      postgres.execute(
          "CREATE TABLE t AS SELECT generate_series(1, 3) AS id",
          "ALTER TABLE t REPLICA IDENTITY FULL");
      operator.configure(
          """
          name = "orders"
          shards = 1
          source.url = "%s"
          source.on_schema_change = "copy"
          kafka.bootstrap = "%s"
          kafka.embedded = true
          """
              .formatted(postgres.url(), bootstrap));
      operator.ok("up", "--nodes=1", "--heap-mb=256");
      await(1, "public.t is live after its copy, with 3 rows");
      assertThat(lines("public.t is being copied")).hasSize(1);

      postgres.execute("ALTER TABLE t ADD note text");
      await(1, "public.t has a new schema");
      postgres.execute("ALTER TABLE t ALTER id TYPE int USING id + 1");
      await(2, "public.t is live after its copy");
      postgres.execute("ALTER TABLE t REPLICA IDENTITY DEFAULT");
      await(1, "WARN TableEvent - public.t has failed: the log lacks the old rows");
      postgres.execute("ALTER TABLE t REPLICA IDENTITY FULL");
      await(3, "public.t is live");

      operator.cluster().nodes().forEach(JavaProcess::kill);
      Programs.await(
          "the slot is free",
          () -> postgres.query("SELECT active FROM pg_replication_slots").equals("f"));
      postgres.execute(
          "SELECT pg_drop_replication_slot('tidemark_orders')", "INSERT INTO t VALUES (9)");
      operator.ok("up", "--nodes=1", "--heap-mb=256");
      await(1, "public.t is live after its repair, with 4 rows");

      assertThat(lines("public.t is live")).hasSize(4);
      assertThat(lines("will be read again, as its schema changed")).hasSize(1);
      assertThat(lines("is being copied, and its output is truncated")).hasSize(1);
      assertThat(lines("public.t has failed")).hasSize(1);
      assertThat(lines("the source's log lacks the changes from")).hasSize(1);
      assertThat(operator.ok("status", "--wait-live=60"))
          .containsPattern("public.t +live +4 +changes from \\d+ to \\d+ may have no events")
          .containsPattern("(?m)^HOST +PID");

      Files.write(log(), new byte[16 << 20], StandardOpenOption.APPEND);
      Programs.await("the log is rotated", () -> log().toFile().length() < 1 << 20);
      assertThat(log().resolveSibling("node-0.log.1")).content().contains("public.t has failed");
      operator.ok("resnapshot", "t");
      await(1, "public.t will be read again, as tidemark resnapshot asked for that");

      await(1, "public.t is live after its repair");
      operator.cluster().nodes().forEach(JavaProcess::kill);
      try (Admin admin = Admin.create(Map.of("bootstrap.servers", bootstrap))) {
        GuardedKafka.get(admin.deleteTopics(List.of("orders._journal")).all());
      }
      operator.ok("up", "--nodes=1", "--heap-mb=256");
      await(1, "shard 0 has stopped, as the topic orders._journal was deleted");
      operator.ok("new-epoch", "--yes");
      await(1, "public.t is live after its copy, with 4 rows");
      postgres.execute("DROP TABLE t");
      await(1, "public.t is no longer captured");
      assertThat(lines("as it was dropped or renamed, and its output is truncated")).hasSize(1);
    }
  }

  private void await(int count, String text) {
    Programs.await("the log says that " + text, () -> lines(text).size() >= count);
  }

  private List<String> lines(String text) {
    try {
      return Files.readAllLines(log()).stream().filter(line -> line.contains(text)).toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Path log() {
    return directory.resolve("a folder").resolve("node-0.log");
  }
}
