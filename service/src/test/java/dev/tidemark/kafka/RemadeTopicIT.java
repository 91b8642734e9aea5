package dev.tidemark.kafka;

import static dev.tidemark.kafka.protocol.connection.Futures.await;
import static dev.tidemark.output.Samples.image;
import static dev.tidemark.output.Samples.insert;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.local.Broker;
import dev.tidemark.merge.shard.ShardLog;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.output.Lane;
import dev.tidemark.output.RecordFlags;
import dev.tidemark.output.Samples;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RemadeTopicIT {
  @Test
  void nothingIsCommittedToATopicThatWasMadeAgainWithOneReplica(@TempDir Path directory) {
    List<Broker> brokers = Broker.startCluster(directory, 3);
    try (Pipeline pipeline = Observe.create(brokers.getFirst().bootstrap(), "p", Map.of());
        Admin admin = Admin.create(pipeline.clientProperties())) {
      Placement table = Samples.placement("p", "t", 0);
      List<String> names = List.of(table.topic());
      pipeline.catalog().add(List.of(new Catalog.Route(7, table)));
      pipeline.createTopics(List.of(table));
      await("delete", admin.deleteTopics(names).all());
      await("create", admin.createTopics(List.of(new NewTopic(table.topic(), 1, (short) 1))).all());

      try (ShardLog log = pipeline.openShard(0, "node")) {
        Lane lane = new Lane(Samples.capture(table, Format.JSON), 0);
        log.output().change(lane, insert(1, 9, image("1")), RecordFlags.LAST);
        Observe.commit(pipeline, log, 9);
      }

      // No coordinator runs, so only the shard's owner can have done this.
      Observe.await(() -> Observe.committed(pipeline, table.topic(), 0).size() == 1);
      var found = await("look", admin.describeTopics(names).allTopicNames()).get(table.topic());
      assertThat(found.partitions().getFirst().isr()).hasSizeGreaterThan(1);
    } finally {
      brokers.forEach(Broker::close);
    }
  }
}
