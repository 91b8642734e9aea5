package dev.tidemark.kafka;

import static dev.tidemark.kafka.SavedRelease.PIPELINE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.bytes.StateVersion;
import dev.tidemark.cli.Main;
import dev.tidemark.config.Config;
import dev.tidemark.follow.journal.BatchParser;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.follow.journal.Halt;
import dev.tidemark.follow.journal.JournalWriter;
import dev.tidemark.kafka.SavedRelease.Stored;
import dev.tidemark.kafka.protocol.connection.ForeignRecords;
import dev.tidemark.kafka.upgrade.KafkaOldStore;
import dev.tidemark.local.Broker;
import dev.tidemark.local.Ports;
import dev.tidemark.merge.shard.ShardLog;
import dev.tidemark.merge.shard.ShardRunner;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.KeyedTopic;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.testbed.Brokers;
import dev.tidemark.testing.Programs;
import dev.tidemark.upgrade.OldStore;
import dev.tidemark.upgrade.Upgrade;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

/** {@code tidemark upgrade}, on the topics that each earlier release has really left. */
class UpgradeIT {
  @TempDir private Path directory;
  private Broker broker;
  private Path configFile;
  private Pipeline pipeline;
  private Admin admin;

  @BeforeEach
  void start() throws Exception {
    broker = Brokers.start(directory.resolve("broker"), Ports.freeAddress(), Map.of());
    configFile = directory.resolve("config.toml");
    Files.writeString(
        configFile,
        """
        name = "%s"
        shards = 2
        kafka.bootstrap = "%s"
        source.url = "postgresql://capture@127.0.0.1:%d/postgres"
        """
            .formatted(PIPELINE, broker.bootstrap(), Ports.free()));
    pipeline = Pipeline.open(Config.load(configFile));
    admin = Admin.create(pipeline.clientProperties());
  }

  @AfterEach
  void stop() {
    admin.close();
    pipeline.close();
    broker.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0"})
  void outputGoesOnAsThatReleaseWouldHave(String release) throws Exception {
    new SavedRelease(release).restore(pipeline, admin);
    assertThatThrownBy(pipeline::create).hasMessageContaining("run tidemark upgrade");
    if (!release.equals("0.5.0")) {
      assertThat(upgrade(1)).contains("copied again: public.bits. ", "--yes");
    }

    assertThat(upgrade(0, "--yes")).contains("Upgraded.");

    assertThat(upgrade(0)).contains("needs no upgrade");
    var topic = new ConfigResource(ConfigResource.Type.TOPIC, PIPELINE + ".public.twins");
    assertGoesOnLike(release);
    assertThat(
            admin
                .describeConfigs(List.of(topic))
                .all()
                .get()
                .get(topic)
                .get("segment.index.bytes")
                .value())
        .isEqualTo("3145728");
    assertThat(lane("bits").settings().plainKeys()).isEqualTo(!release.equals("0.5.0"));
    ShardProgress report = pipeline.progress().shard(0).orElseThrow();
    assertThat(report.gap())
        .as("the gap of unannounced tables, which no roll call of that release ends")
        .isEqualTo(new LaneProgress.Gap(0, report.pos()));
    assertThat(lane("keyed").gap()).isNull();
    assertThat(lane("times").settings().plainKeys()).isFalse();
    assertThat(lane("keyed").settings().pipeline()).isEqualTo(PIPELINE);
    Catalog.Binding binding = pipeline.catalog().binding().orElseThrow();
    assertThat(binding.history().sized()).isFalse();
    if (release.compareTo("0.4.0") >= 0) {
      assertThat(keptRows("kept")).isEqualTo(9);
    }
  }

  @Test
  void checkpointsThatHaveThePresentFormAreLeftAsTheyAre() throws Exception {
    new SavedRelease("0.8.0").restore(pipeline, admin);
    assertThatThrownBy(pipeline::create).hasMessageContaining("run tidemark upgrade");
    Map<String, Long> before = ends();
    before.keySet().removeIf(topic -> !topic.matches("saved\\.(_checkpoints|[^_].*)"));

    assertThat(upgrade(0)).contains("Upgraded.");

    assertThat(ends()).containsAllEntriesOf(before);
    assertThat(upgrade(0)).contains("needs no upgrade");
    assertGoesOnLike("0.8.0");
  }

  @Test
  void aHaltedShardNeedsNoReplayAndStaysHalted() throws Exception {
    new SavedRelease("0.8.0").restore(pipeline, admin);
    var journal = new TopicPartition(PIPELINE + "._journal", 1);
    admin.deleteRecords(Map.of(journal, RecordsToDelete.beforeOffset(-1))).all().get();
    assertThat(upgrade(1)).contains("shard 1", "run the old nodes");
    Halt halt = Halt.of(1, "its journal is gone");
    try (KafkaOldStore store = new KafkaOldStore(Config.load(configFile))) {
      ObjectNode record =
          store.catalog().values().stream()
              .map(one -> Envelope.openCompressedJson("it", 6, one, ObjectNode.class))
              .filter(one -> one.hasNonNull("binding"))
              .toList()
              .getLast();
      ObjectNode binding = record.withObjectProperty("binding");
      ObjectNode halted = binding.deepCopy().put("revision", binding.path("revision").asInt() + 1);
      halted.withObjectProperty("history").putPOJO("halt", halt);
      store.appendToCatalog(Slice.of(Envelope.sealCompressedJson(6, Map.of("binding", halted))));
    }

    assertThat(upgrade(0)).contains("Upgraded.");

    assertThat(pipeline.catalog().binding().orElseThrow().halt()).contains(halt);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.6.0", "0.7.0"})
  void rowsThatWereKeptStayAndNothingIsEmitted(String release) throws Exception {
    new SavedRelease(release).restore(pipeline, admin);
    assertThatThrownBy(pipeline::create).hasMessageContaining("run tidemark upgrade");
    Map<String, Long> before = ends();
    assertThat(upgrade(1)).contains("public.debezium_live", "public.json_stopped", "--yes");
    assertThat(ends()).isEqualTo(before);

    assertThat(upgrade(0, "--yes")).contains("Upgraded.");

    before.keySet().removeIf(topic -> !topic.matches("saved\\.(public.*|early|schemas)"));
    assertThat(ends()).containsAllEntriesOf(before);
    assertThat(upgrade(0)).contains("needs no upgrade");
    assertGoesOnLike(release);
    assertThat(keptRows("kept")).isEqualTo(9);
    assertThat(keptRows("json_dropped")).isEqualTo(3);
    assertThat(keptRows("debezium_dropped")).as("the rows that close its name").isEqualTo(3);
    assertThat(pipeline.catalog().keyedTopics())
        .extracting(KeyedTopic::topic)
        .containsAll(release.equals("0.7.0") ? List.of("saved.public.keyed") : List.of());
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.6.0", "0.7.0"})
  void anUnreadMarkThatKeepsRowsStillLeavesThem(String release) throws Exception {
    new SavedRelease(release).withUnreadRetireMarks(release).restore(pipeline, admin);

    upgrade(0, "--yes");

    assertGoesOnLike(release);
    assertThat(List.of(lane("json_stopped"), lane("debezium_stopped")))
        .allMatch(lane -> lane.state() == TableState.RETIRED && lane.digest().rows() == 3);
  }

  @Test
  void ignoreIsReportedBeforeAnyNodeRunsSoNoTableIsReadAgain() throws Exception {
    new SavedRelease("0.7.0").restore(pipeline, admin);
    Files.writeString(
        configFile,
        "tables.'public.debezium_live' = { format = 'debezium', on_drop = 'ignore' }",
        StandardOpenOption.APPEND);
    Settings wanted = Config.load(configFile).settings(new TableName("public", "debezium_live"));

    upgrade(0, "--yes");

    assertThat(lane("debezium_live").settings()).isEqualTo(wanted);
    assertGoesOnLike("0.7.0");
    assertThat(lane("debezium_live").settings()).as("as its merger reports").isEqualTo(wanted);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.3.0", "0.6.0"})
  void aLastCommitWithNoManifestIsRefusedIfKafkaHasAbortedRowsOfIt(String release)
      throws Exception {
    new SavedRelease(release).restore(pipeline, admin);
    abortACopyOfTheLastRecord(PIPELINE + ".public.keyed");
    Map<String, Long> before = ends();

    assertThat(upgrade(1, "--yes")).contains("only in part, in saved.public.keyed");

    assertThat(ends()).isEqualTo(before);
  }

  @Test
  void aSchemaThatKafkaHasAbortedOfALastCommitWithNoManifestIsWrittenAgain() throws Exception {
    new SavedRelease("0.6.0").restore(pipeline, admin);
    String topic = PIPELINE + ".schemas";
    byte[] aborted = abortACopyOfTheLastRecord(topic);
    int before = Observe.committed(pipeline, topic, 0).size();

    upgrade(0, "--yes");

    assertThat(Observe.committed(pipeline, topic, 0))
        .hasSize(before + 1)
        .last()
        .matches(record -> Arrays.equals(record.value(), aborted));
  }

  /** The partition then ends as it would if Kafka had aborted it alone. Returns the value. */
  private byte[] abortACopyOfTheLastRecord(String topic) {
    var last =
        Observe.committed(pipeline, topic, 0).stream()
            .filter(ForeignRecords::isOwn)
            .toList()
            .getLast();
    Map<String, Object> properties = pipeline.clientProperties();
    properties.put("transactional.id", "torn");
    var bytes = new ByteArraySerializer();
    try (var producer = new KafkaProducer<>(properties, bytes, bytes)) {
      producer.initTransactions();
      producer.beginTransaction();
      var _ =
          producer.send(new ProducerRecord<>(topic, 0, last.key(), last.value(), last.headers()));
      producer.flush();
      producer.abortTransaction();
    }
    // Kafka grants this only once the marker is written.
    try (var next = new KafkaProducer<>(properties, bytes, bytes)) {
      next.initTransactions();
    }
    return last.value();
  }

  private long keptRows(String table) {
    Tombstone left = pipeline.catalog().tombstones().get(new TableName("public", table));
    return left.keptIn(0).orElseThrow().digest().rows();
  }

  @Test
  void aPartitionOfPlainBatchesIsWatchedThoughItStaysIdle() throws Exception {
    new SavedRelease("0.4.0").restore(pipeline, admin);
    upgrade(0, "--yes");
    assertThat(topicsWithHoles()).isEmpty();

    Map<String, Long> filled = ends();
    filled.entrySet().removeIf(end -> !end.getKey().contains(".public.") || end.getValue() == 0);
    broker.close();
    filled
        .keySet()
        .forEach(topic -> Programs.delete(directory.resolve("broker/data/" + topic + "-0")));
    broker.restart();

    assertThat(topicsWithHoles()).isNotEmpty().isEqualTo(filled.keySet());
  }

  private Set<String> topicsWithHoles() {
    Set<String> topics = new TreeSet<>();
    for (int shard = 0; shard < 2; shard++) {
      try (ShardLog log = pipeline.openShard(shard, "node")) {
        assertThat(log.recover()).isPresent();
        topics.addAll(log.takeOver(List.of()).holes().topics());
      }
    }
    return topics;
  }

  @ParameterizedTest
  @CsvSource({"0.4.0, 4, true", "0.7.0, 5, false", "0.8.0, 6, false"})
  void aRunThatDiesIsFinishedByTheNext(String release, int version, boolean hasTails)
      throws Exception {
    SavedRelease saved = new SavedRelease(release);
    assertThat(saved.tailRecords() > 0).isEqualTo(hasTails);
    saved.restore(pipeline, admin);
    Config config = Config.load(configFile);

    try (KafkaOldStore store = new KafkaOldStore(config)) {
      assertThatThrownBy(() -> new Upgrade(config, diesAtItsLastWrite(store)).write())
          .hasMessage("killed");
      assertThatThrownBy(() -> Envelope.open("it", version, store.catalog().lastEntry().getValue()))
          .as("an old node's look at the catalog")
          .hasMessageContaining("upgrade Tidemark");
    }
    assertThatThrownBy(pipeline::create).hasMessageContaining("run tidemark upgrade");

    upgrade(0, "--yes");
    assertGoesOnLike(release);
  }

  @ParameterizedTest
  @CsvSource({"_catalog, false", "_checkpoints, false", "_catalog, true", "_checkpoints, true"})
  void whatAnOldNodeWritesMeanwhileIsNotOverwritten(String topic, boolean atTheLastMoment)
      throws Exception {
    new SavedRelease("0.5.0").restore(pipeline, admin);
    Config config = Config.load(configFile);
    try (KafkaOldStore store = new KafkaOldStore(config)) {
      int checkpoints = checkpoints();
      Runnable wake = () -> writeAnEarlierRecord(PIPELINE + "." + topic);
      Upgrade upgrade = new Upgrade(config, before("appendToCatalog", 1, wake, store));
      upgrade.rehearse();
      if (!atTheLastMoment) {
        wake.run();
      }

      assertThatThrownBy(upgrade::write).hasMessageContaining("meanwhile");
      assertThat(checkpoints()).isEqualTo(checkpoints);
      assertThat(StateVersion.isEarlier(store.catalog().lastEntry().getValue()))
          .as("old nodes can still run")
          .isEqualTo(!atTheLastMoment);
    }
  }

  /** The first run stands still before its first write, or between its last look and a shard's. */
  @ParameterizedTest
  @CsvSource({"catalog, 1", "appendToCatalog, 1", "journaledPos, 3"})
  void aRunThatAnotherOvertakesUndoesNothing(String method, int call) throws Exception {
    new SavedRelease("0.5.0").restore(pipeline, admin);
    Config config = Config.load(configFile);
    AtomicInteger checkpoints = new AtomicInteger();
    Runnable other =
        () -> {
          upgrade(0, "--yes");
          checkpoints.set(checkpoints());
        };
    try (KafkaOldStore store = new KafkaOldStore(config)) {
      assertThatThrownBy(() -> new Upgrade(config, before(method, call, other, store)).write())
          .hasMessageContaining("meanwhile");
    }

    assertThat(checkpoints).hasValue(checkpoints());
    assertThat(upgrade(0)).contains("needs no upgrade");
    assertGoesOnLike("0.5.0");
  }

  @Test
  void aLateRecordOfAnOldNodeTakesNoShardBack() throws Exception {
    new SavedRelease("0.7.0").restore(pipeline, admin);
    var catalog = Observe.committed(pipeline, PIPELINE + "._catalog", 0);
    upgrade(0, "--yes");
    assertGoesOnLike("0.7.0");
    int checkpoints = checkpoints();
    var bytes = new ByteArraySerializer();
    try (var producer = new KafkaProducer<>(pipeline.clientProperties(), bytes, bytes)) {
      var _ =
          producer.send(new ProducerRecord<>(PIPELINE + "._catalog", catalog.getLast().value()));
    }

    assertThat(upgrade(0)).contains("Upgraded.");

    assertThat(checkpoints()).isEqualTo(checkpoints);
    assertThat(keptRows("kept")).isEqualTo(9);
  }

  private int checkpoints() {
    return Observe.committed(pipeline, PIPELINE + "._checkpoints", 0).size();
  }

  private void writeAnEarlierRecord(String topic) {
    int partition = topic.endsWith("_catalog") ? 0 : 1;
    var earlier =
        Observe.committed(pipeline, topic, partition).stream()
            .filter(one -> one.key() == null || Slice.of(one.key()).text().equals("place"))
            .findFirst()
            .orElseThrow();
    var bytes = new ByteArraySerializer();
    try (var producer = new KafkaProducer<>(pipeline.clientProperties(), bytes, bytes)) {
      var _ = producer.send(new ProducerRecord<>(topic, partition, earlier.key(), earlier.value()));
    }
  }

  @Test
  void aShardThatCannotBeReplayedLeavesEveryTopicAsItWas() throws Exception {
    new SavedRelease("0.5.0").restore(pipeline, admin);
    var journal = new TopicPartition(PIPELINE + "._journal", 1);
    admin.deleteRecords(Map.of(journal, RecordsToDelete.beforeOffset(-1))).all().get();
    Map<String, Long> before = ends();

    assertThat(upgrade(1, "--yes")).contains("shard 1", "run the old nodes");

    assertThat(ends()).isEqualTo(before);
  }

  /** Merges the rest of the journal, and compares with what the old release made of it. */
  private void assertGoesOnLike(String release) throws Exception {
    List<Placement> tables =
        pipeline.catalog().routes().stream().map(Catalog.Route::placement).toList();
    // The saved catalog has the ids that these topics had in another Kafka.
    pipeline.readoptTopics(tables);
    pipeline.create();
    ByHand.reviewTopics(pipeline);
    assertThat(tables)
        .allSatisfy(table -> assertThat(ByHand.topicRefusal(pipeline, table)).isEmpty());
    for (int shard = 0; shard < 2; shard++) {
      int own = shard;
      long end = journalPos(shard);
      try (ShardRunner runner =
          ShardRunner.open(
              shard,
              pipeline.catalog(),
              () -> pipeline.openShard(own, "node"),
              (_, _, _, _) -> {},
              1 << 20,
              directory)) {
        for (int step = 0; reportedPos(shard) < end; step++) {
          runner.step(step * 1000L);
          assertThat(step).isLessThan(1000);
        }
      }
    }
    Map<TopicPartition, List<String>> expected = records(release, "continued.gz");
    Map<TopicPartition, List<String>> stopped = records(release, "stopped.gz");
    int added = 0;
    for (Catalog.Route route : pipeline.catalog().routes()) {
      Placement table = route.placement();
      for (LaneProgress lane : pipeline.progress().lanes(table)) {
        var partition = new TopicPartition(table.topic(), table.partition(lane.lane()));
        List<String> found = new ArrayList<>();
        pipeline
            .topicReader()
            .read(table, lane.lane(), 0, one -> found.add(text(one.key(), one.value())));
        assertThat(lane.state()).isIn(TableState.LIVE, TableState.COPYING, TableState.RETIRED);
        assertThat(found)
            .as("%s", partition)
            .isEqualTo(expected.getOrDefault(partition, List.of()).subList(0, found.size()));
        added += found.size() - stopped.getOrDefault(partition, List.of()).size();
      }
    }
    assertThat(added).as("records that the old release had yet to write").isPositive();
    assertThat(lane("late").state()).isEqualTo(TableState.COPYING);
  }

  private long reportedPos(int shard) {
    return pipeline.progress().shard(shard).orElseThrow().pos();
  }

  private long journalPos(int shard) {
    try (JournalWriter journal = pipeline.journalWriter()) {
      return BatchParser.parse(journal.last(shard).orElseThrow()).to().pos();
    }
  }

  private static Map<TopicPartition, List<String>> records(String release, String file)
      throws Exception {
    Map<TopicPartition, List<String>> records = new HashMap<>();
    for (Stored one : SavedRelease.read(release, file)) {
      records
          .computeIfAbsent(one.partition(), _ -> new ArrayList<>())
          .add(text(one.key(), one.value()));
    }
    return records;
  }

  private static String text(Slice key, Slice value) {
    return Stream.of(key, value)
        .map(bytes -> bytes == null ? "" : new String(bytes.toArray(), ISO_8859_1))
        .toList()
        .toString();
  }

  private LaneProgress lane(String table) {
    return pipeline.catalog().routes().stream()
        .filter(route -> route.placement().table().table().equals(table))
        .flatMap(route -> pipeline.progress().lanes(route.placement()).stream())
        .findFirst()
        .orElseThrow();
  }

  private static OldStore diesAtItsLastWrite(OldStore store) {
    Runnable die =
        () -> {
          throw new IllegalStateException("killed");
        };
    return before("appendToCatalog", 2, die, store);
  }

  private static OldStore before(String name, int call, Runnable action, OldStore store) {
    AtomicInteger calls = new AtomicInteger();
    return (OldStore)
        Proxy.newProxyInstance(
            OldStore.class.getClassLoader(),
            new Class<?>[] {OldStore.class},
            (_, method, arguments) -> {
              if (method.getName().equals(name) && calls.incrementAndGet() == call) {
                action.run();
              }
              return method.invoke(store, arguments);
            });
  }

  private Map<String, Long> ends() throws Exception {
    Map<String, Long> ends = new TreeMap<>();
    for (String topic : admin.listTopics().names().get()) {
      var first = new TopicPartition(topic, 0);
      var answer = admin.listOffsets(Map.of(first, OffsetSpec.latest()));
      ends.put(topic, answer.partitionResult(first).get().offset());
    }
    return ends;
  }

  private String upgrade(int exit, String... options) {
    StringWriter said = new StringWriter();
    PrintWriter out = new PrintWriter(said, true);
    String[] arguments =
        Stream.concat(Stream.of("upgrade", "--config", configFile.toString()), Stream.of(options))
            .toArray(String[]::new);
    assertThat(Main.run(out, out, arguments)).as("%s", said).isEqualTo(exit);
    return said.toString();
  }
}
