package dev.tidemark.testing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PostgresServerIT {
  @Test
  void keepsCommitsThroughACrash() {
    try (PostgresServer server = PostgresServer.start("max_connections = 71")) {
      server.execute("CREATE TABLE kept AS SELECT 7 AS value");
      server.crash();
      server.resume();
      assertThat(server.query("SELECT value FROM kept")).isEqualTo("7");
      assertThat(server.query("SHOW max_connections")).isEqualTo("71");
    }
  }
}
