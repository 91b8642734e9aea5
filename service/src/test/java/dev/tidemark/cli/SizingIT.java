package dev.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.follow.journal.Shards;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A first start at default settings. The tables are large only by their statistics. */
class SizingIT {
  @AutoClose
  private final Rig rig = Rig.on(TestSource.Kind.POSTGRES).nodes(2).unset("shards").build();

  private final PostgresServer server = ((TestPostgres) rig.source()).server();
  private final AtomicBoolean stopped = new AtomicBoolean();

  @Test
  void shardsAndPartitionsFollowTheDataThoughTheCoordinatorDies() {

    claim("giant", 54_000);
    claim("large", 16_000);
    claim("small", 0);

    CompletableFuture<Void> writer = CompletableFuture.runAsync(this::write);

    try (Pipeline pipeline = Pipeline.open(rig.config())) {
      // As up does. The nodes then find eight shards.
      pipeline.create();
      rig.startNodes();
      Programs.await(
          "it has begun to grow",
          () -> pipeline.binding().map(bound -> bound.history().shards()).isPresent());
    }
    rig.watch().nodeWith("coordinator").kill();
    rig.run("status", "--wait-live", "90").succeeded();
    // The relay or the coordinator may place it, and at this size they agree.
    claim("draft", 4_500);
    rig.checker().rebase(() -> server.execute("ALTER TABLE draft RENAME TO late"));
    rig.startNodes();
    rig.run("status", "--wait-live", "90").succeeded();
    stopped.set(true);
    writer.join();

    assertThat(rig.assertExact().gaps()).isZero();
    assertThat(rig.run("verify").succeeded().out()).startsWith("Exact");
    assertThat(rig.watch().shards()).hasSize(16);
    assertThat(
            rig.watch().shards().stream()
                .flatMap(shard -> shard.lanes().stream())
                .map(lane -> lane.placement().table().table() + " " + lane.placement().lanes())
                .distinct())
        .contains("giant 16", "large 8", "small 1", "late 2");
  }

  @Test
  void nodesThatMakeTheTopicsGiveThemTheShardsThatTheDataCallsFor() {
    claim("giant", 74_000);

    CompletableFuture<Void> started = CompletableFuture.runAsync(rig::startNodes);
    try (Pipeline pipeline = Pipeline.open(rig.config())) {
      Programs.await("the topics exist", pipeline::exists);
      assertThat(pipeline.preparedShards()).isEqualTo(16);

      started.join();
      rig.run("status", "--wait-live", "90").succeeded();
      assertThat(pipeline.binding().orElseThrow().history().shards()).isEqualTo(Shards.of(16));
    }
    assertThat(rig.assertExact().gaps()).isZero();
  }

  private void claim(String table, long megabytes) {
    server.execute(
        """
        CREATE TABLE %1$s (id bigserial PRIMARY KEY) WITH (autovacuum_enabled = off);
        ALTER TABLE %1$s REPLICA IDENTITY FULL;
        INSERT INTO %1$s SELECT FROM generate_series(1, 1000);
        UPDATE pg_class SET relpages = %2$d, reltuples = %2$d WHERE relname = '%1$s'
        """
            .formatted(table, megabytes * 1_000_000 / 8192));
  }

  private void write() {
    while (!stopped.get()) {
      server.execute("INSERT INTO giant DEFAULT VALUES; INSERT INTO small DEFAULT VALUES");
    }
  }
}
