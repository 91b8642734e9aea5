package dev.tidemark.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.cli.Main;
import dev.tidemark.load.Client;
import dev.tidemark.load.Database;
import dev.tidemark.testing.PostgresServer;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class BenchIT {
  @TempDir Path work;

  @Test
  void measuresACopyAndTheLagBesideItOnTheStore() {
    JsonNode result =
        bench(
            "lag-during-copy",
            "rows=100000",
            "rate=1000",
            "tidewater_tables=10",
            "tidewater_rows=1000");
    assertThat(result.get("rows").asLong()).isEqualTo(100_000);
    assertThat(result.at("/verdict/rows").asLong()).isGreaterThan(101_000);
    assertThat(
            result.get("source_bytes_per_second").asDouble()
                / result.get("rows_per_second").asDouble())
        .isBetween(190.0, 225.0);
    assertThat(result.at("/lag/samples").asLong()).isPositive();
    assertThat(result.at("/cpu_seconds/nodes").asDouble()).isPositive();
  }

  @Test
  void drainsABacklogFromPostgresAndLeavesNothingInIt() {
    try (PostgresServer server = PostgresServer.start()) {
      JsonNode result = bench("--url", server.url(), "drain", "rows=1000", "changes=20000");
      assertThat(result.get("changes").asLong()).isGreaterThanOrEqualTo(20_000);
      assertThat(result.at("/verdict/records").asLong())
          .isEqualTo(1_000 + result.get("changes").asLong());
      assertThat(server.query("SELECT count(*) FROM pg_replication_slots")).isEqualTo("0");
      try (Client client = Database.at(server.url()).connect()) {
        assertThat(client.tables()).isEmpty();
      }
    }
  }

  @Test
  void timesTheRoofline() {
    try (PostgresServer server = PostgresServer.start()) {
      JsonNode result = bench("--url", server.url(), "roofline", "rows=50000");
      assertThat(result.at("/verdict/records").asLong()).isEqualTo(50_000);
      assertThat(result.at("/cpu_seconds/nodes").asDouble()).isPositive();
    }
  }

  @Test
  void timesARepairThatEmitsNothing() {
    JsonNode result = bench("repair", "rows=20000");
    assertThat(result.get("seconds").asDouble()).isPositive();
    assertThat(result.at("/verdict/records").asLong()).isEqualTo(20_000);
  }

  private JsonNode bench(String... words) {
    List<String> arguments =
        new ArrayList<>(List.of("bench", "--dir", work.toString(), "heap_mb=256"));
    arguments.addAll(List.of(words));
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    int code =
        Main.run(new PrintWriter(out), new PrintWriter(err), arguments.toArray(String[]::new));
    assertThat(code).as(err + "\n" + out).isZero();
    assertThat(work).isEmptyDirectory();
    JsonNode result = new JsonMapper().readTree(out.toString());
    assertThat(result.get("exact").asBoolean()).isTrue();
    return result;
  }
}
