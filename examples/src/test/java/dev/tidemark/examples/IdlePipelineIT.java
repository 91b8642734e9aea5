package dev.tidemark.examples;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.Cut;
import dev.tidemark.client.Subscription;
import dev.tidemark.local.JavaProcess;
import dev.tidemark.testing.FakeClock;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The client on a pipeline in which no node runs. */
class IdlePipelineIT {
  private static Rig rig;

  @BeforeAll
  static void start() {
    rig = Rig.on(TestSource.Kind.POSTGRES).nodes(1).set("shards", 1).build();
    PostgresServer server = ((TestPostgres) rig.source()).server();
    server.execute(
        "CREATE TABLE books AS SELECT 1 AS id", "ALTER TABLE books REPLICA IDENTITY FULL");
    catchUp();
    server.execute(
        """
        CREATE TABLE brief (id int); ALTER TABLE brief REPLICA IDENTITY FULL;
        WITH moved AS (DELETE FROM books RETURNING id) INSERT INTO brief TABLE moved
        """,
        "INSERT INTO books TABLE brief; DROP TABLE brief");
    catchUp();
  }

  @AfterAll
  static void stop() {
    rig.close();
  }

  @Test
  void aTableThatCameAndWentIsKnownToConsumers() {
    List<Cut> cuts = new ArrayList<>();
    try (Subscription all = open(rig.bootstrap())) {
      Programs.await(
          "a cut", () -> all.poll(Duration.ofSeconds(1)).cut().map(cuts::add).isPresent());
    }

    assertThat(cuts.getFirst().tables()).containsKey("public.brief");
  }

  @Test
  void aPollEndsInTimeThoughTheClockIsSetBack() {
    Path clock = rig.directory().resolve("consumer/clock");
    try (JavaProcess poller =
        JavaProcess.start(
            rig.directory().resolve("poller.log"),
            List.of("-Xmx128m"),
            FakeClock.environment(clock),
            Poller.class.getName(),
            List.of(rig.bootstrap()))) {
      poller.awaitOutput(Poller.EMPTY, Duration.ofMinutes(2));
      // A step between two polls does no harm, so there are several.
      for (int hours = 1; hours <= 3; hours++) {
        FakeClock.set(clock, "-" + hours + "h");
        Programs.sleep(Duration.ofSeconds(2));
      }
      long polls = polls(poller);

      Programs.sleep(Duration.ofSeconds(5));

      assertThat(polls(poller)).isGreaterThan(polls);
    }
  }

  private static long polls(JavaProcess poller) {
    return poller.output().lines().filter(Poller.EMPTY::equals).count();
  }

  private static void catchUp() {
    rig.startNodes();
    rig.run("status", "--wait-live=120").succeeded();
    // A kill could leave a report uncommitted, for which a new subscription waits.
    rig.nodes().forEach(node -> node.stop());
  }

  private static Subscription open(String bootstrap) {
    return Subscription.to(Rig.NAME, Map.of("bootstrap.servers", bootstrap)).open();
  }

  /** Prints a line for each poll that has waited out its time. */
  static final class Poller {
    static final String EMPTY = "nothing came";

    private Poller() {}

    public static void main(String[] arguments) {
      try (Subscription all = open(arguments[0])) {
        while (true) {
          if (all.poll(Duration.ofSeconds(1)).cut().isEmpty()) {
            System.out.println(EMPTY);
          }
        }
      }
    }
  }
}
