package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Debezium has no truncate, so the lanes of a shard must delete their rows in turn. */
class LanesInOneShardIT {
  @AutoClose
  private final Rig rig =
      Rig.on(TestSource.Kind.POSTGRES)
          .nodes(2)
          .set("shards", 2)
          .set("output.format", "debezium")
          .set("tables.\"public.orders\".partitions", 5)
          .build();

  private final PostgresServer server = ((TestPostgres) rig.source()).server();

  @Test
  void aRewrittenTableIsExactThoughItsMergerDies() {
    rig.set("source.on_schema_change", "copy");

    server.execute(
        """
        CREATE TABLE orders (id bigint PRIMARY KEY, amount int);
        ALTER TABLE orders REPLICA IDENTITY FULL;
        INSERT INTO orders SELECT id, id FROM generate_series(1, 20000) id
        """);
    rig.startNodes();
    awaitLive();
    server.execute("UPDATE orders SET id = -id WHERE id % 10 = 0");
    rig.assertExact();

    rig.checker()
        .rebase(
            () -> server.execute("ALTER TABLE orders ALTER amount TYPE text USING amount || '!'"));
    rig.watch().nodeWith("merger").kill();
    server.execute("DELETE FROM orders WHERE id % 7 = 0");
    awaitLive();

    assertThat(rig.assertExact().gaps()).isZero();
    assertThat(rig.run("verify").succeeded().out()).startsWith("Exact");
    assertThat(rig.watch().shards().stream().flatMap(shard -> shard.lanes().stream()))
        .filteredOn(lane -> lane.placement().table().table().equals("orders"))
        .hasSize(5)
        .allMatch(lane -> lane.seq() > 3 * lane.digest().rows() && lane.digest().rows() > 0);
  }

  private void awaitLive() {
    rig.run("status", "--wait-live", "150").succeeded();
  }
}
