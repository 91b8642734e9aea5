package dev.tidemark.kafka;

import static dev.tidemark.kafka.Observe.await;
import static dev.tidemark.kafka.Observe.commit;
import static dev.tidemark.kafka.Observe.committed;
import static dev.tidemark.output.Samples.placement;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.Fixtures;
import dev.tidemark.bytes.Slice;
import dev.tidemark.config.Config;
import dev.tidemark.control.Checks;
import dev.tidemark.follow.journal.BatchBuilder;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.follow.journal.Cursor;
import dev.tidemark.follow.journal.JournalWriter;
import dev.tidemark.kafka.common.KafkaOptions;
import dev.tidemark.kafka.common.Topic;
import dev.tidemark.kafka.protocol.connection.Clients;
import dev.tidemark.kafka.protocol.connection.Futures;
import dev.tidemark.kafka.topics.Topics;
import dev.tidemark.merge.shard.ShardLog;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.output.Lane;
import dev.tidemark.output.RecordFlags;
import dev.tidemark.output.Samples;
import dev.tidemark.source.SourceAdmin.Problem;
import dev.tidemark.status.Status;
import dev.tidemark.status.StatusReader;
import dev.tidemark.store.EmbeddedStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The catalog, and the making, checking and removing of topics. */
class TopicsIT extends OnOneBroker {

  /** Their settings are more records than Kafka's controller takes in one request. */
  @Test
  @Tag("long")
  void thousandsOfExistingTopicsGetTheirSettings() throws Exception {
    List<Placement> tables =
        IntStream.range(0, 2_600)
            .mapToObj(index -> Samples.placement(name, "t" + index, 0))
            .toList();
    admin
        .createTopics(
            tables.stream().map(table -> new NewTopic(table.topic(), 1, (short) 1)).toList())
        .all()
        .get();

    ByHand.createTopics(pipeline, tables);

    var last = new ConfigResource(ConfigResource.Type.TOPIC, tables.getLast().topic());
    await(() ->
        Futures.await("describe", admin.describeConfigs(List.of(last)).all())
            .get(last)
            .get("retention.ms")
            .value()
            .equals("-1"));
    pipeline.destroy(true);
  }

  @Test
  void aCatalogMadeAnewIsNotTakenForANewPipeline() throws Exception {
    Lane lane = lane("orders", Format.JSON);
    try (ShardLog log = pipeline.openShard(0, "a")) {
      log.output().schema(lane, 1, 1);
      commit(pipeline, log, 1, Samples.live(lane.capture(), 1));
    }
    admin.deleteTopics(List.of(name + "._catalog")).all().get();
    await(() -> !pipeline.exists());
    assertTheRemedyIsNamed();
    assertThat(pipeline.exists()).as("looking changes nothing").isFalse();
    try (Pipeline restarted = Observe.create(broker.bootstrap(), name, Map.of())) {
      assertTheRemedyIsNamed();
      assertThatThrownBy(() -> restarted.catalog().bind(Fixtures.binding("a", "x", 1)))
          .hasMessageContaining("tidemark new-epoch");
      assertThatThrownBy(restarted.catalog()::routes).hasMessageContaining("tidemark new-epoch");
      assertThat(restarted.destroy(false)).contains(name + "._journal");

      restarted.rebuildCatalog(Fixtures.binding("a", "x", 1));
      assertThat(pipeline.isCatalogLost()).isFalse();
      assertThat(pipeline.catalog().routes())
          .map(Catalog.Route::placement)
          .containsExactly(lane.capture().placement());
    }
  }

  @Test
  void aStrayRecordInSchemasDoesNotPassForSuchATable() throws Exception {
    send(new ProducerRecord<>(name + ".schemas", new byte[1]));

    pipeline.rebuildCatalog(Fixtures.binding("a", "x", 1));

    assertThat(pipeline.catalog().routes()).isEmpty();
  }

  @Test
  void aCatalogThatLacksATableWhichTheJournalStartsIsLost() {
    Placement started = placement(name, "orders", 0);
    var start = Fixtures.start(Samples.capture(started, Format.JSON), 1, 0, false, 0, 0);
    BatchBuilder batch = new BatchBuilder();
    batch.begin(10, 5, 0);
    batch.mark(0, Slice.of(start.encode()));
    batch.commit();
    try (JournalWriter writer = pipeline.journalWriter()) {
      writer.append(
          0,
          batch.finish(Fixtures.lineage(1, 1, 0, 0, 0), 0, Cursor.after(0), Cursor.after(10), 0));
      await(() -> writer.durable() == 1);
    }
    var elsewhere = List.of(new Catalog.Route(7, placement(name, "orders", 1)));

    assertThatThrownBy(() -> pipeline.catalog().add(elsewhere)).hasMessageContaining("new-epoch");
    pipeline.rebuildCatalog(Fixtures.binding("a", "x", 1));
    assertThat(pipeline.catalog().add(elsewhere).getFirst().placement()).isEqualTo(started);
  }

  @Test
  void aLostCatalogDoesNotKeepUpFromStartingTheNodesThatRestoreIt(@TempDir Path data)
      throws Exception {
    pipeline.catalog().bind(Fixtures.binding("elsewhere", "another", 1));
    try (EmbeddedStore store = new EmbeddedStore(data)) {
      Config config =
          Config.parse(
              "name = '%s'\nsource.url = '%s'\nkafka.bootstrap = '%s'"
                  .formatted(name, store.url(), broker.bootstrap()));
      assertThat(Checks.otherSource(config, pipeline)).isPresent();

      TopicPartition catalog = new TopicPartition(name + "._catalog", 0);
      admin.deleteRecords(Map.of(catalog, RecordsToDelete.beforeOffset(-1))).all().get();
      assertThat(pipeline.isCatalogLost()).isTrue();
      assertThat(Checks.otherSource(config, pipeline)).isEmpty();
    }
  }

  @Test
  void theFirstWordInTheCatalogStandsAndTopicsNeverCollide() {
    Catalog catalog = pipeline.catalog();
    Catalog.Binding first = catalog.bind(Fixtures.binding("a", "x", 0));
    List<Catalog.Route> routes = new ArrayList<>();
    var naming =
        Config.parse(
                "name = '%s'\nsource.url = 'store://s:1'\nkafka.bootstrap = 'k:1'".formatted(name))
            .topics();
    for (TableName table :
        List.of(
            new TableName("a_b", "c"),
            new TableName("a", "b_c"),
            new TableName("a", "b.c"),
            new TableName("a", "b-2Ec"),
            new TableName("_journal", "ü ".repeat(60)))) {
      routes.add(new Catalog.Route(1, naming.place(table, List.of(), List.of(0))));
    }
    List<Placement> placed = catalog.add(routes).stream().map(Catalog.Route::placement).toList();
    ByHand.createTopics(pipeline, placed);
    assertThat(placed.getFirst().topic()).isEqualTo(name + ".a_b.c");
    assertThat(placed).extracting(Placement::topic).doesNotHaveDuplicates();
    try (Pipeline other =
        Pipeline.open(new KafkaOptions(name, broker.bootstrap(), Map.of(), 5, false))) {
      assertThat(other.shards()).isEqualTo(2);
      assertThat(other.catalog().bind(Fixtures.binding("b", "y", 0))).isEqualTo(first);
      Placement moved = new Placement(placed.get(1).table(), "elsewhere", true, List.of(1));
      assertThat(other.catalog().add(List.of(new Catalog.Route(2, moved))))
          .containsExactly(new Catalog.Route(2, placed.get(1)));
    }
    assertThat(catalog.routes()).hasSize(6);
  }

  @Test
  void tablesShareATopicOnlyIfAllOfThemMeanTo() {
    List<Catalog.Route> routes = new ArrayList<>();
    for (String table : List.of("own", "shared1", "shared2")) {
      var wanted =
          new Placement(
              new TableName("public", table), name + ".a", !table.equals("own"), List.of(0));
      routes.add(new Catalog.Route(1, wanted));
    }

    List<String> topics =
        pipeline.catalog().add(routes).stream().map(one -> one.placement().topic()).toList();

    assertThat(topics.getFirst()).isEqualTo(name + ".a");
    assertThat(topics.get(1)).startsWith(name + ".a-").isEqualTo(topics.get(2));
  }

  /** The second name is the one that the second pipeline gives the table by default. */
  @ParameterizedTest
  @ValueSource(strings = {"named-%s", "%sb.public.t"})
  void anotherPipelinesEmptyTopicIsNeitherTakenNorDestroyed(String topic) {
    Placement wanted =
        new Placement(new TableName("public", "t"), topic.formatted(name), false, List.of(0));
    pipeline.catalog().add(List.of(new Catalog.Route(1, wanted)));
    ByHand.createTopics(pipeline, List.of(wanted));

    try (Pipeline second =
        Pipeline.open(new KafkaOptions(name + "b", broker.bootstrap(), Map.of(), 2, false))) {
      second.create();
      await(() ->
          second
              .check(List.of(wanted), List.of(), _ -> false)
              .toString()
              .contains("another program"));
      second.catalog().add(List.of(new Catalog.Route(1, wanted)));
      ByHand.createTopics(second, List.of(wanted));
      assertThat(ByHand.topicRefusal(second, wanted).orElseThrow()).contains("another pipeline");
      ByHand.reviewTopics(pipeline);
      assertThat(ByHand.topicRefusal(pipeline, wanted)).isEmpty();

      second.catalog().bury(List.of(Tombstone.of(wanted, List.of(1L))));
      assertThat(second.destroy(true)).doesNotContain(wanted.topic());
    }
    assertThat(pipeline.destroy(false)).contains(wanted.topic());
  }

  @Test
  void aTopicThatTheBrokerMadeIsPutRightAndAnOperatorsChangeIsReported() throws Exception {
    Placement placement = placement(name, "orders", 0, 1);
    admin.createTopics(List.of(new NewTopic(placement.topic(), 1, (short) 1))).all().get();
    pipeline.catalog().add(List.of(new Catalog.Route(1, placement)));
    await(() -> ByHand.check(pipeline).toString().contains("retention.ms=-1"));
    ByHand.createTopics(pipeline, List.of(placement));
    await(() -> ByHand.check(pipeline).isEmpty());
    assertThat(committed(pipeline, placement.topic(), 1)).isEmpty();

    var compact =
        new AlterConfigOp(new ConfigEntry("cleanup.policy", "compact"), AlterConfigOp.OpType.SET);
    var topic = new ConfigResource(ConfigResource.Type.TOPIC, placement.topic());
    admin.incrementalAlterConfigs(Map.of(topic, List.of(compact))).all().get();
    await(() -> !ByHand.check(pipeline).isEmpty());
    ByHand.createTopics(pipeline, List.of(placement));
    assertThat(ByHand.check(pipeline))
        .singleElement()
        .asString()
        .contains(placement.topic(), "cleanup.policy=delete");
  }

  @Test
  void destroyLeavesATopicThatAHiddenPipelineHasMadeAgain() throws Exception {
    String topic = lane("orders", Format.JSON).capture().placement().topic();
    makeAgainAsAHiddenPipeline(topic);

    assertThat(pipeline.destroy(true)).contains(name + "._catalog").doesNotContain(topic);
  }

  @Test
  void aRunningNodeLeavesATopicThatAHiddenPipelineHasMadeAgain() throws Exception {
    Placement table = lane("orders", Format.JSON).capture().placement();
    makeAgainAsAHiddenPipeline(table.topic());

    ByHand.reviewTopics(pipeline);

    assertThat(ByHand.topicRefusal(pipeline, table)).isPresent();
  }

  private void makeAgainAsAHiddenPipeline(String topic) throws Exception {
    admin.deleteTopics(List.of(topic)).all().get();
    await(() -> !pipeline.destroy(false).contains(topic));
    admin.createTopics(List.of(new NewTopic(topic, 1, (short) 1))).all().get();
    var record = new ProducerRecord<byte[], byte[]>(topic, new byte[1]);
    record.headers().add("pos", new byte[] {'1'});
    send(record);
  }

  private void send(ProducerRecord<byte[], byte[]> record) throws Exception {
    var bytes = new ByteArraySerializer();
    try (var producer = new KafkaProducer<>(pipeline.clientProperties(), bytes, bytes)) {
      producer.send(record).get();
    }
  }

  @Test
  void destroyLeavesItThoughTheCatalogHasLostItsId() throws Exception {
    Lane lane = lane("orders", Format.JSON);
    try (ShardLog log = pipeline.openShard(0, "a")) {
      log.output().schema(lane, 1, 1);
      commit(pipeline, log, 1, Samples.live(lane.capture(), 1));
    }
    admin.deleteTopics(List.of(name + "._catalog")).all().get();
    await(() -> !pipeline.exists());
    try (Pipeline restarted = Observe.create(broker.bootstrap(), name, Map.of())) {
      restarted.rebuildCatalog(Fixtures.binding("a", "x", 1));
    }
    String topic = lane.capture().placement().topic();
    makeAgainAsAHiddenPipeline(topic);

    assertThat(pipeline.destroy(true)).doesNotContain(topic);
  }

  @Test
  void withNoCatalogDestroyTellsItsTopicsByTheirProducers() throws Exception {
    List<Lane> lanes = List.of(lane("kept", Format.JSON), lane("taken", Format.JSON));
    try (ShardLog log = pipeline.openShard(0, "a")) {
      for (Lane lane : lanes) {
        log.output().schema(lane, 1, 1);
        log.output().change(lane, Samples.insert(1, 1, Samples.image("1")), RecordFlags.LAST);
      }
      commit(pipeline, log, 1);
    }
    admin.deleteTopics(List.of(name + "._catalog")).all().get();
    await(() -> !pipeline.exists());
    makeAgainAsAHiddenPipeline(name + ".public.taken");

    assertThat(pipeline.destroy(false))
        .contains(name + ".public.kept")
        .doesNotContain(name + ".public.taken");
  }

  @Test
  void destroyRemovesOnlyThePipelinesTopics() throws Exception {
    lane("orders", Format.JSON);
    admin.createTopics(List.of(new NewTopic(name + ".foreign", 1, (short) 1))).all().get();
    assertThat(pipeline.destroy(true)).hasSize(11).contains(name + ".public.orders");
    await(() -> pipeline.destroy(false).isEmpty());
    assertThat(pipeline.exists()).isFalse();
    assertThat(admin.listTopics().names().get())
        .filteredOn(topic -> topic.startsWith(name + "."))
        .containsExactly(name + ".foreign");
  }

  @Test
  void oneTrimReachesSeveralPartitionsOfATopic() {
    KafkaOptions options = new KafkaOptions(name, broker.bootstrap(), Map.of(), 2, false);
    try (Clients clients = new Clients(options);
        JournalWriter writer = pipeline.journalWriter()) {
      List.of(0, 0, 0, 1, 1, 1).forEach(shard -> writer.append(shard, new byte[1]));
      await(() -> writer.durable() == 6);
      var topics = new Topics(options, clients);
      TopicPartition first = topics.names().partition(Topic.JOURNAL, 0);
      TopicPartition second = topics.names().partition(Topic.JOURNAL, 1);
      topics.trim(Map.of(first, 1L, second, 2L));
      await(() -> topics.extent(first).start() == 1 && topics.extent(second).start() == 2);
    }
  }

  @Test
  void aFetchOpensLittleOfACompressedJournal() {
    KafkaOptions options = new KafkaOptions(name, broker.bootstrap(), Map.of(), 2, false);
    try (Clients clients = new Clients(options);
        JournalWriter writer = pipeline.journalWriter()) {
      for (int batch = 1; batch <= 40; batch++) {
        int sent = batch;
        writer.append(0, new byte[512 << 10]);
        await(() -> writer.durable() == sent);
      }
      var topics = new Topics(options, clients);
      TopicPartition journal = topics.names().partition(Topic.JOURNAL, 0);
      int opened =
          topics.fromLeader(journal, fetches -> fetches.from(journal, 0, 128 << 10)).size();
      assertThat(opened).isEqualTo(2);
      List<Integer> lengths = new ArrayList<>();
      topics.readAll(Topic.JOURNAL, 0, batch -> lengths.add(batch.length()));
      assertThat(lengths).hasSize(40).containsOnly(512 << 10);
    }
  }

  private void assertTheRemedyIsNamed() {
    String remedy = "tidemark new-epoch";
    assertThat(ByHand.check(pipeline))
        .singleElement()
        .extracting(Problem::remedy)
        .asString()
        .contains(remedy);
    String toml =
        "name = '%s'\nsource.url = 'store://127.0.0.1:1'\nkafka.bootstrap = '%s'"
            .formatted(name, broker.bootstrap());
    try (var reader = new StatusReader(Config.parse(toml))) {
      Status status = reader.read();
      assertThat(status.warnings().getFirst()).contains(remedy);
      assertThat(status.tables()).map(Status.Table::name).containsExactly("public.orders");
      assertThatThrownBy(reader::placements).hasMessageContaining(remedy);
    }
  }
}
