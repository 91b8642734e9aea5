package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.config.Config;
import dev.tidemark.kafka.FixedSettings;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.kafka.common.Problem;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Partitions began in one json topic, and so in different Kafka partitions. */
class FormatSwitchIT {
  private static Rig rig;

  @BeforeAll
  static void start() {
    rig = Rig.on(Kind.POSTGRES).nodes(1).set("output.topic", "rig.{root}").build();
    ((TestPostgres) rig.source())
        .server()
        .execute(
            """
            CREATE TABLE keyed (id int PRIMARY KEY) PARTITION BY LIST (id);
            CREATE TABLE keyless (id int) PARTITION BY LIST (id);
            CREATE TABLE lone (id int PRIMARY KEY) PARTITION BY LIST (id);
            """
                + partitions("keyed", 8)
                + partitions("keyless", 8)
                + partitions("lone", 1));
    rig.startNodes();
    rig.run("status", "--wait-live=120").succeeded();
  }

  @AfterAll
  static void stop() {
    rig.close();
  }

  @Test
  void theyCannotBeSwitchedToDebezium() {
    assertThat(refusalsOfASwitch("keyed"))
        .singleElement()
        .asString()
        .contains("rig.public.keyed", "format = \"json\"");
  }

  @Test
  void theyCanIfNoKeyPassesBetweenThem() {
    assertThat(refusalsOfASwitch("keyless")).isEmpty();
    assertThat(refusalsOfASwitch("lone")).isEmpty();
  }

  private static List<String> refusalsOfASwitch(String root) {
    Config switched =
        Config.parse(
            """
            name = 'rig'
            kafka.bootstrap = 'k:1'
            source.url = 'store://s:1'
            output.topic = 'rig.{root}'
            tables.'public.%s_*'.format = 'debezium'
            """
                .formatted(root));
    try (Pipeline pipeline = Pipeline.open(rig.config())) {
      return FixedSettings.conflicts(switched, pipeline).stream()
          .filter(problem -> !problem.note())
          .map(Problem::sentence)
          .toList();
    }
  }

  private static String partitions(String root, int count) {
    StringBuilder sql = new StringBuilder();
    for (int id = 0; id < count; id++) {
      sql.append(
          """
          CREATE TABLE %1$s_%2$d PARTITION OF %1$s FOR VALUES IN (%2$d);
          ALTER TABLE %1$s_%2$d REPLICA IDENTITY FULL;
          """
              .formatted(root, id));
    }
    return sql.toString();
  }
}
