package dev.tidemark.examples;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.Batch;
import dev.tidemark.client.Change;
import dev.tidemark.client.Cut;
import dev.tidemark.client.Subscription;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;

/** A broker has made some of the pipeline's topics on demand, before its first start. */
class EarlyTopicsIT {
  @Test
  void theClientPassesOverPartitionsThatNoShardWrites() throws Exception {
    try (Rig rig = Rig.on(TestSource.Kind.POSTGRES).nodes(1).set("shards", 2).build()) {
      Map<String, Object> kafka = Map.of("bootstrap.servers", rig.bootstrap());
      try (Admin admin = Admin.create(kafka)) {
        admin
            .createTopics(
                List.of(
                    new NewTopic(Rig.NAME + ".schemas", 5, (short) 1),
                    new NewTopic(Rig.NAME + ".progress", 3, (short) 1)))
            .all()
            .get();
      }
      ((TestPostgres) rig.source())
          .server()
          .execute(
              "CREATE TABLE books AS SELECT 1 AS id", "ALTER TABLE books REPLICA IDENTITY FULL");
      rig.startNodes();

      List<Change> changes = new ArrayList<>();
      try (Subscription all = Subscription.to(Rig.NAME, kafka).open()) {
        Programs.await(
            "an exact cut",
            () -> {
              Batch batch = all.poll(Duration.ofSeconds(1));
              changes.addAll(batch.changes());
              return batch.cut().filter(Cut::isExact).isPresent();
            });
      }

      assertThat(changes).hasSize(1);
    }
  }
}
