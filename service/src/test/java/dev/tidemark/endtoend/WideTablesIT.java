package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("long")
class WideTablesIT {
  private static final int TABLES = 4000;
  private static final List<String> TYPES =
      List.of("int", "text", "numeric(12,2)", "timestamptz", "varchar(40)");

  @Test
  void thousandsOfThemFitTwoSmallNodesAndThenOne() {
    try (Rig rig = Rig.on(Kind.POSTGRES).nodes(2).heapMegabytes(256).build()) {
      PostgresServer server = ((TestPostgres) rig.source()).server();
      server.execute(
          IntStream.range(0, TABLES).mapToObj(WideTablesIT::create).toArray(String[]::new));
      rig.startNodes();
      rig.run("status", "--wait-live", "600").succeeded();

      insertIntoEach(server, 2);
      rig.run("status", "--wait-live", "600").succeeded();

      assertThat(rig.watch().shards().stream().flatMap(shard -> shard.lanes().stream()))
          .hasSize(TABLES)
          .allMatch(lane -> lane.digest().rows() == 2);
      rig.watch().awaitCaughtUp();

      rig.nodes().getFirst().kill();
      insertIntoEach(server, 3);
      rig.run("status", "--wait-live", "600").succeeded();

      assertThat(rig.watch().shards().stream().flatMap(shard -> shard.lanes().stream()))
          .hasSize(TABLES)
          .allMatch(lane -> lane.digest().rows() == 3);
    }
  }

  private static void insertIntoEach(PostgresServer server, int id) {
    server.execute(
        IntStream.range(0, TABLES)
            .mapToObj(table -> "INSERT INTO t%d VALUES (%d)".formatted(table, id))
            .toArray(String[]::new));
  }

  /** No two columns share a name, which is the worst case. */
  private static String create(int table) {
    String columns =
        IntStream.range(1, 104)
            .mapToObj(n -> "column_%d_%d %s".formatted(table, n, TYPES.get(n % TYPES.size())))
            .collect(Collectors.joining(", "));
    return ("CREATE TABLE t%d (id int PRIMARY KEY, %s); ALTER TABLE t%1$d REPLICA IDENTITY FULL;"
            + " INSERT INTO t%1$d VALUES (1)")
        .formatted(table, columns);
  }
}
