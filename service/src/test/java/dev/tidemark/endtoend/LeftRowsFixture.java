package dev.tidemark.endtoend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Recovery;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import dev.tidemark.testing.TopicAccess;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.AutoClose;

/** A pipeline with a debezium table of two partitions, and the steps that leave rows of one. */
abstract class LeftRowsFixture {
  static final String CLOSED = "resnapshot --fresh";
  static final String RENAMED = "give it that name again";

  @AutoClose
  final Rig rig =
      Rig.on(Kind.POSTGRES)
          .nodes(1)
          .set("output.format", "debezium")
          .set("output.topic", "rig.{root}")
          .build();

  final PostgresServer server = ((TestPostgres) rig.source()).server();
  final RootSinks sinks = new RootSinks(rig);

  String beginNewEpoch(String lostTopic) {
    rig.killNodes();
    new TopicAccess(rig).delete(lostTopic);
    rig.startNodes();
    return Recovery.beginNewEpoch(rig, "Kafka");
  }

  void renameAndTakeTheRemedy() {
    rename();
    sinks.awaitInStatus(RENAMED, 1);
    assertThat(recordsOfTheFirstPartition()).hasSize(2);

    server.execute("ALTER TABLE renamed RENAME TO root_a");
    sinks.awaitInStatus(RENAMED, 0);
    include();
    sinks.assertHas("root", "2a", "3b");
    server.execute("ALTER TABLE root_a RENAME TO renamed");
    sinks.assertHas("root", "2a", "3b");
  }

  /** Under any name. The other one is copied again in each new epoch. */
  Stream<ConsumerRecord<byte[], byte[]>> recordsOfTheFirstPartition() {
    return sinks
        .records("root")
        .filter(record -> !new String(record.key(), UTF_8).contains("\"id\":3"));
  }

  /** With the values of each partition by its name. It lacks the first row. */
  void restoreWithOtherIds(Map<String, String> partitions) {
    rig.killNodes();
    server.crash();
    rig.source().reinitialize();
    server.resume();
    server.execute(
        "SELECT lo_create(0) FROM generate_series(1, 5000)",
        "CREATE TABLE root (id int PRIMARY KEY, note text) PARTITION BY LIST (id)");
    partitions.forEach((name, values) ->
        server.execute(
            "CREATE TABLE %s PARTITION OF root FOR VALUES IN (%s)".formatted(name, values),
            "ALTER TABLE %s REPLICA IDENTITY FULL".formatted(name)));
    server.execute("INSERT INTO root VALUES (2, 'a'), (3, 'b')");
  }

  void rename() {
    server.execute("DELETE FROM root WHERE id = 1", "ALTER TABLE root_a RENAME TO renamed");
  }

  void copyAfreshOnceClosed() {
    sinks.awaitInStatus(CLOSED, 1);
    assertThat(sinks.records("root")).hasSize(3);
    rig.run("resnapshot", "--fresh", "root_a").succeeded();
  }

  void makeANamesake() {
    server.execute(
        "CREATE TABLE root_a PARTITION OF root FOR VALUES IN (1, 2)",
        "INSERT INTO root VALUES (2, 'new')");
  }

  void leaveOut() {
    rig.set("source.exclude", List.of("public.root_a"));
    rig.restartNodesInTurn();
    rig.watch()
        .await(
            "it has retired", () -> lanes().allMatch(lane -> lane.state() == TableState.RETIRED));
  }

  void include() {
    rig.set("source.exclude", List.of());
    rig.restartNodesInTurn();
    sinks.awaitLive();
  }

  void awaitForgotten() {
    rig.watch().await("it is forgotten", () -> lanes().findAny().isEmpty());
  }

  Stream<LaneProgress> lanes() {
    return rig.watch().shards().stream()
        .flatMap(shard -> shard.lanes().stream())
        .filter(lane -> lane.placement().table().table().equals("root_a"));
  }

  void start() {
    rig.startNodes();
    sinks.awaitLive();
    server.execute(
        """
        CREATE TABLE root (id int PRIMARY KEY, note text) PARTITION BY LIST (id);
        CREATE TABLE root_a PARTITION OF root FOR VALUES IN (1, 2);
        CREATE TABLE root_b PARTITION OF root FOR VALUES IN (3);
        INSERT INTO root VALUES (1, 'a'), (2, 'a'), (3, 'b')
        """);
    sinks.awaitLive();
  }
}
