package dev.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.config.Config;
import dev.tidemark.control.Checks;
import dev.tidemark.source.SourceAdmin.Problem;
import dev.tidemark.testing.PostgresServer;
import org.junit.jupiter.api.Test;

class KafkaKeysCheckIT {
  @Test
  void checkNotesADebeziumTableThatDebeziumWouldKeyByItsUniqueIndex() {
    try (PostgresServer server = PostgresServer.start()) {
      server.execute(
          "CREATE TABLE keyed (id int PRIMARY KEY, code int UNIQUE)",
          "CREATE TABLE indexed (id int NOT NULL UNIQUE)",
          "CREATE TABLE keyless (id int)",
          "CREATE TABLE counted (id int NOT NULL UNIQUE)");
      Config config =
          Config.parse(
              """
              name = "keys"
              kafka.bootstrap = "127.0.0.1:1"
              source.url = "postgresql://postgres@127.0.0.1:%d/postgres"
              output.format = "debezium"
              tables."public.counted".format = "json"
              """
                  .formatted(server.port()));

      assertThat(Checks.source(config))
          .filteredOn(problem -> problem.cause().contains("no Kafka keys"))
          .allMatch(Problem::tolerated)
          .extracting(Problem::cause)
          .singleElement()
          .asString()
          .contains("public.indexed");
    }
  }
}
