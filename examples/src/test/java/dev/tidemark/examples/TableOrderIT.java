package dev.tidemark.examples;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.Change;
import dev.tidemark.client.Subscription;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.RigBuilder;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

/** Each row version has the next step of a sequence, so the source's order is that of the steps. */
class TableOrderIT {
  private static final List<String> TABLES = List.of("in_json", "in_arrow", "in_debezium");

  private final AtomicLong rounds = new AtomicLong();
  private final AtomicBoolean stopped = new AtomicBoolean();

  @ParameterizedTest
  @ValueSource(strings = {"per-table", "shared"})
  void theClientTheCheckerAndTailFindOneOrder(String topics) {
    RigBuilder builder =
        Rig.on(TestSource.Kind.POSTGRES).nodes(2).set("shards", 3).set("output.topics", topics);
    // In a topic of its own, a table has up to three lanes in a shard.
    int lanes = topics.equals("shared") ? 3 : 7;
    for (String table : TABLES) {
      builder.set(key(table, "format"), table.substring(3)).set(key(table, "partitions"), lanes);
    }
    try (Rig rig = builder.build()) {
      PostgresServer server = ((TestPostgres) rig.source()).server();
      rig.startNodes();
      awaitLive(rig);
      server.execute("CREATE SEQUENCE steps");
      TABLES.forEach(table ->
          server.execute("CREATE TABLE " + table + " (id bigint PRIMARY KEY, step bigint)"));
      awaitLive(rig);

      CompletableFuture<Void> writer = CompletableFuture.runAsync(() -> write(server));
      awaitRounds();
      rig.watch().nodeWith("relay").kill();
      awaitRounds();
      // The changes go to early while this copy waits.
      rig.run("pause").succeeded();
      rig.run("resnapshot", "--all").succeeded();
      awaitRounds();
      rig.run("resume").succeeded();
      awaitLive(rig);
      stopped.set(true);
      writer.join();
      assertThat(rig.assertExact().early()).isPositive();

      for (String table : TABLES.subList(0, 2)) {
        assertThat(events(rig, table)).hasSize(20 * rounds.intValue()).isSorted();
        assertThat(
                rig.run("tail", table)
                    .succeeded()
                    .out()
                    .lines()
                    .map(JsonMapper.shared()::readTree)
                    .filter(record -> record.has("txid") && record.hasNonNull("after"))
                    .map(record -> record.at("/after/step").asLong()))
            .isNotEmpty()
            .isSorted();
      }
    }
  }

  private void write(PostgresServer server) {
    while (!stopped.get()) {
      long first = 10 * rounds.get() + 1;
      server.execute(
          Stream.of(
                  "INSERT INTO %s SELECT id, nextval('steps') FROM generate_series(%d, %d) id",
                  "UPDATE %s SET id = -id, step = nextval('steps') WHERE id BETWEEN %d AND %d")
              .flatMap(sql -> TABLES.stream().map(table -> sql.formatted(table, first, first + 9)))
              .collect(Collectors.joining(";")));
      rounds.incrementAndGet();
    }
  }

  private List<Long> events(Rig rig, String table) {
    List<Long> steps = new ArrayList<>();
    Set<Long> ids = new HashSet<>();
    try (Subscription events =
        Subscription.to(Rig.NAME, Map.of("bootstrap.servers", rig.bootstrap()))
            .tables(List.of("public." + table))
            .events()
            .open()) {
      Programs.await(
          "every event",
          () -> {
            for (Change change : events.poll(Duration.ofSeconds(1)).changes()) {
              if (change.before() != null) {
                ids.remove((Long) change.before().get("id"));
              }
              if (change.after() != null) {
                assertThat(ids.add(Math.abs((Long) change.after().get("id"))))
                    .as("the delete comes before %s", change)
                    .isTrue();
                steps.add((Long) change.after().get("step"));
              }
            }
            return steps.size() >= 20 * rounds.get();
          });
    }
    return steps;
  }

  private void awaitRounds() {
    long least = rounds.get() + 20;
    Programs.await("more writes", () -> rounds.get() >= least);
  }

  private static String key(String table, String setting) {
    return "tables.\"public." + table + "\"." + setting;
  }

  private static void awaitLive(Rig rig) {
    rig.run("status", "--wait-live", "150").succeeded();
  }
}
