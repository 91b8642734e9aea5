package dev.tidemark.kafka;

import static dev.tidemark.kafka.Observe.await;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.bytes.Slice;
import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.kafka.protocol.connection.Futures;
import dev.tidemark.local.Broker;
import dev.tidemark.merge.shard.ShardLog;
import dev.tidemark.model.mark.Staged;
import dev.tidemark.model.row.Segment;
import dev.tidemark.model.table.Placement;
import dev.tidemark.output.Samples;
import dev.tidemark.testbed.Brokers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Chunks that a reader writes to two brokers itself. The merger is on another node. */
class ChunkCopiesIT {
  private static final List<Segment> ROWS = megabyte();
  private static List<Broker> brokers;
  private static int pipelines;

  private final String name = "p" + ++pipelines;
  private final String topic = name + "._chunks";
  private final Placement table = Samples.placement(name, "t", 1);
  @AutoClose private final Pipeline reader = open();
  @AutoClose private final Pipeline merger = open();
  @AutoClose private final Admin admin = Admin.create(reader.clientProperties());

  @BeforeAll
  static void startBrokers(@TempDir Path directory) {
    brokers = Brokers.startCluster(directory, 3);
  }

  @AfterAll
  static void stopBrokers() {
    brokers.forEach(Broker::close);
  }

  @Test
  void eitherCopyServesAndOnlyTheLossOfBothIsALoss() {
    assertThat(stage().copies()).as("a small pipeline's chunks").isEmpty();
    for (int lost = 0; lost < 2; lost++) {
      Staged staged = stageUntil(one -> !one.copies().isEmpty());
      assertThat(staged.copies().stream().map(this::brokerOf)).hasSize(2).doesNotHaveDuplicates();
      lose(staged.copies().get(lost));
      assertThat(fetch(staged)).contains(ROWS);
      lose(staged.copies().get(1 - lost));
      assertThat(fetch(staged)).isEmpty();
    }

    Staged staged = stage();
    Staged.Copy others = stage(ROWS.subList(0, 1)).copies().getFirst();
    assertThat(fetch(new Staged(-1, staged.hash(), List.of(others, staged.copies().getFirst()))))
        .as("an offset that has gone to another chunk")
        .contains(ROWS);
    assertThat(ByHand.check(reader)).isEmpty();
    assertThat(reader.destroy(false)).contains(topic);

    Staged trimmed = stage();
    try (ShardLog log = merger.openShard(1, "a")) {
      log.trim(
          0,
          trimmed.copies().stream()
              .collect(toMap(Staged.Copy::partition, one -> one.offset() + 1)));
      Observe.commit(merger, log, 1);
      await(() -> fetch(trimmed).isEmpty());
    }

    Futures.await("delete", admin.deleteTopics(List.of(topic)).all());
    await(() -> fetch(staged).isEmpty());
    assertThat(fetch(stageUntil(one -> one.copies().isEmpty()))).contains(ROWS);
    assertThat(fetch(stageUntil(one -> !one.copies().isEmpty()))).contains(ROWS);
  }

  @Test
  void eachShardOfAChunkGetsTwoCopiesOfItsOwnRows() {
    stageUntil(one -> !one.copies().isEmpty());
    Placement wide = Samples.placement(name, "wide", 1, 0, 1);
    List<List<Segment>> lanes = List.of(ROWS.subList(0, 1), ROWS.subList(1, 2), ROWS.subList(2, 3));
    List<Staged> staged = reader.stagingWriter().stage(wide, lanes);
    for (int lane = 0; lane < lanes.size(); lane++) {
      int shard = wide.shards().get(lane);
      List<Staged.Copy> copies = staged.get(lane).copies();
      assertThat(copies).allMatch(copy -> copy.partition() / 3 == shard);
      assertThat(copies.stream().map(this::brokerOf)).hasSize(2).doesNotHaveDuplicates();
      try (ShardLog log = merger.mirrorShard(shard)) {
        assertThat(log.staging().fetch(staged.get(lane))).contains(lanes.get(lane));
      }
    }
  }

  @Test
  @Tag("long")
  void aBrokerThatIsDownCostsNoChunk() {
    Staged before = stageUntil(one -> !one.copies().isEmpty());
    Staged half =
        stageUntil(
            one -> brokerOf(one.copies().getFirst()) == brokerOf(before.copies().getFirst()));
    Broker down = brokers.get(brokerOf(before.copies().getFirst()));
    down.close();
    try {
      assertThat(fetch(before)).contains(ROWS);
      assertThat(fetch(stageUntil(one -> !one.copies().isEmpty()))).contains(ROWS);
      lose(half.copies().getLast());
      assertThatThrownBy(() -> fetch(half)).isInstanceOf(PipelineException.class);
    } finally {
      down.restart();
    }
    assertThat(fetch(half)).contains(ROWS);
  }

  private Pipeline open() {
    String all = String.join(",", brokers.stream().map(Broker::bootstrap).toList());
    return Observe.create(all, name, Map.of());
  }

  private Staged stage() {
    return stage(ROWS);
  }

  private Staged stage(List<Segment> rows) {
    return reader.stagingWriter().stage(table, List.of(rows)).getFirst();
  }

  private Staged stageUntil(Predicate<Staged> wanted) {
    List<Staged> all = new ArrayList<>();
    await(() -> all.add(stage()) && wanted.test(all.getLast()));
    return all.getLast();
  }

  private Optional<List<Segment>> fetch(Staged staged) {
    try (ShardLog log = merger.mirrorShard(1)) {
      return log.staging().fetch(staged);
    }
  }

  private int brokerOf(Staged.Copy copy) {
    var found = Futures.await("describe", admin.describeTopics(List.of(topic)).allTopicNames());
    return found.get(topic).partitions().get(copy.partition()).replicas().getFirst().id();
  }

  private void lose(Staged.Copy copy) {
    var below = RecordsToDelete.beforeOffset(copy.offset() + 1);
    Futures.await(
        "trim",
        admin.deleteRecords(Map.of(new TopicPartition(topic, copy.partition()), below)).all());
  }

  private static List<Segment> megabyte() {
    Random random = new Random(1);
    byte[] bytes = new byte[1000];
    List<Slice> images =
        Stream.generate(
                () -> {
                  random.nextBytes(bytes);
                  return Samples.image(HexFormat.of().formatHex(bytes));
                })
            .limit(1000)
            .toList();
    return Samples.segments(1, images);
  }
}
