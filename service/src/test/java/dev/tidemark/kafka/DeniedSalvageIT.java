package dev.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.merge.delivery.Track;
import dev.tidemark.merge.shard.ShardLog;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.output.Lane;
import dev.tidemark.output.RecordFlags;
import dev.tidemark.output.Samples;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard starts blank while the topic of a table with parked records is denied to it. */
class DeniedSalvageIT extends OnOpenBroker {
  @ParameterizedTest
  @ValueSource(strings = {"READ WRITE", "ALL"})
  void theParkedRecordsFollowOnceTheTopicIsAllowed(String denied) {
    String name = "denied" + denied.length();
    Placement table = Samples.placement(name, "t", 0);
    Lane lane = new Lane(Samples.capture(table, Format.JSON), 0);
    AtomicLong pos = new AtomicLong();
    try (Pipeline pipeline = Observe.create(broker.bootstrap(), name, Map.of())) {
      pipeline.catalog().add(List.of(new Catalog.Route(1, table)));
      ByHand.createTopics(pipeline, List.of(table));
      List<AclBinding> denials;
      try (ShardLog log = pipeline.openShard(0, "owner")) {
        log.output().change(lane, Samples.insert(1, 1, Samples.image("1")), RecordFlags.LAST);
        Observe.commit(pipeline, log, pos.incrementAndGet());
        denials =
            List.of(denied.split(" ")).stream()
                .map(operation -> deny(table.topic(), AclOperation.valueOf(operation)))
                .toList();
        log.output().change(lane, Samples.insert(2, 2, Samples.image("2")), RecordFlags.LAST);
        Observe.commit(pipeline, log, pos.incrementAndGet());
        assertThat(log.parkedTables()).containsExactly("public.t");
      }

      try (ShardLog log = pipeline.openShard(0, "new-epoch")) {
        log.keepParked(Map.of(Track.of(table, 0), 1L));
        var _ = log.takeOver(List.of());
        denials.forEach(OnOpenBroker::revoke);
        Observe.await(() -> {
          Observe.commit(pipeline, log, pos.incrementAndGet());
          return log.parkedTables().isEmpty();
        });
      }
      assertThat(Observe.committed(pipeline, table.topic(), 0))
          .map(record -> Observe.header(record, "seq"))
          .containsExactly("1", "2");
    }
  }
}
