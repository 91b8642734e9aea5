package dev.tidemark.cluster.coordinator.tables;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.config.Config;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.merge.merger.MergerState;
import dev.tidemark.merge.merger.ScriptedMerger;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.table.Attachment;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.output.Change;
import dev.tidemark.output.RecordFlags;
import dev.tidemark.output.Recorder;
import dev.tidemark.output.Samples;
import dev.tidemark.source.Description;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a sink that goes by topic and key needs of a debezium events topic. */
class EventsForKeyedSinksTest {
  private static final List<TableName> ROOT = List.of(new TableName("public", "scans"));
  private static final Capture FIRST = leaf(config("topic = '{name}.{root}'"), 11);
  private static final Capture SECOND = leaf(config("topic = '{name}.{root}'"), 12);

  @TempDir private Path spills;

  @Test
  void theTruncateOfOnePartitionIsNoTruncateInItsRootsTopic() {
    ScriptedMerger shard = following(FIRST, SECOND);

    shard.commit(truncate(FIRST), insert(SECOND));

    assertThat(shard.events).containsExactly("gap 1 from 102 to 103", "INSERT 1");
    assertThat(shard.lane().gap()).isEqualTo(new LaneProgress.Gap(102, 103));
  }

  @Test
  void theTruncateOfEveryPartitionPrecedesEachRowThatItsTransactionThenInserts() {
    ScriptedMerger shard = following(FIRST, SECOND);

    shard.commit(truncate(FIRST), truncate(SECOND), insert(FIRST), insert(FIRST));

    assertThat(shard.events)
        .containsExactly(
            "TRUNCATE 1", "TRUNCATE 1", "INSERT 2", "INSERT 3", "gap 2 from 103 to 103");
    assertThat(shard.lane().gap()).isNull();
  }

  @Test
  void partitionsThatMayLieInOtherShardsHaveNoTruncateInTheirRootsTopic() {
    Capture leaf = leaf(config("events_topic = '{name}.{root}.events'"), 11);
    ScriptedMerger shard = following(leaf);

    shard.commit(truncate(leaf));

    assertThat(shard.events).containsExactly("gap 1 from 101 to 102");
  }

  @Test
  void aPartitionWithAnEventsTopicOfItsOwnHasItsTruncateThere() {
    Capture leaf = leaf(config(""), 11);
    ScriptedMerger shard = following(leaf, leaf(config(""), 12));

    shard.commit(truncate(leaf));

    assertThat(shard.events).containsExactly("TRUNCATE 1");
  }

  @Test
  void aKeysDeleteInOnePartitionPrecedesItsInsertIntoANewOne() {
    ScriptedMerger shard = following(FIRST);
    Shape from = FIRST.shape();

    shard.commit(
        new Entry.Row(1, from.relation(), from.layout(), Samples.image("1"), null),
        new Entry.Marked(2, new Mark.Created(SECOND, false, false, false, null, 0, null)),
        insert(SECOND),
        insert(SECOND));

    assertThat(shard.events).startsWith("DELETE 1", "INSERT 1");
  }

  @Test
  void aDetachedPartitionsEventsInItsFormerRootsTopicAreMarkedForTheSinksFilter() {
    ScriptedMerger shard = following(FIRST);

    shard.commit(altered(FIRST.shape().withAttachment(Attachment.NONE)));
    shard = new ScriptedMerger(spills, shard.state());
    shard.commit(insert(FIRST), truncate(FIRST));
    shard.commit(altered(FIRST.shape()), insert(FIRST));

    assertThat(shard.events).containsExactly("INSERT 1", "gap 2 from 102 to 103", "INSERT 3");
    assertThat(shard.eventOrigins).containsExactly(Change.Origin.DETACHED, null);
  }

  @Test
  void partitionsThatShareOnlyTheirEventsTopicWriteToOneKafkaPartition() {
    Config config = config("events_topic = '{name}.{root}.events'");

    Placement first = eventsOf(config, place(config, "scans_1", 0, 2));
    Placement second = eventsOf(config, place(config, "scans_2", 1, 2));

    assertThat(first.partition(0)).isEqualTo(second.partition(0));
  }

  @Test
  void aDetachedPartitionsEventAndItsTombstoneHaveTheHeaderThatTheFilterGoesBy() {
    Config config = config("tombstones = true");
    Capture leaf = leaf(config, 11);
    Recorder topic = new Recorder(requireNonNull(leaf.events()).capture(leaf));

    topic.splitter.change(
        new Change(1, 9, Samples.image("1"), null, 7, 1, Change.Origin.DETACHED), RecordFlags.LAST);

    assertThat(topic.records).map(record -> record.headers().get("gap_to")).containsExactly(9L, 9L);
  }

  @Test
  void aTableThatLosesItsPrimaryKeyHasNoEventWithoutAKey() {
    Capture keyed = withEvents(config(""), Samples.placement("p", "orders", 0));
    Shape keyless =
        Samples.capture(keyed.placement(), keyed.settings(), keyed.shape().columns(), List.of())
            .shape();
    ScriptedMerger shard = new ScriptedMerger(spills, MergerState.EMPTY);
    shard.goLiveWithARow(keyed);

    shard.commit(altered(keyless));
    shard.insert(keyed);
    ScriptedMerger successor = new ScriptedMerger(spills, shard.state());
    successor.insert(keyed);

    assertThat(Stream.concat(shard.eventLanes.stream(), successor.eventLanes.stream()))
        .map(lane -> lane.capture().sinkKey())
        .hasSize(3)
        .containsOnly(keyed.sinkKey());
  }

  @Test
  void partitionsWhoseRootLosesItsPrimaryKeyKeepTheirVeryKafkaKeys() {
    ScriptedMerger shard = following(FIRST);
    Shape was = FIRST.shape();
    Shape keyless =
        new Shape(was.name(), was.relation(), was.layout(), was.columns(), List.of(), List.of())
            .withAttachment(new Attachment(1, "", false, false, ROOT));

    shard.commit(altered(keyless), insert(FIRST));

    assertThat(shard.eventLanes.getFirst().capture().sinkKey()).isEqualTo(FIRST.sinkKey());
  }

  private ScriptedMerger following(Capture... tables) {
    ScriptedMerger shard = new ScriptedMerger(spills, MergerState.EMPTY);
    Stream.of(tables).forEach(table -> shard.mark(shard.startOf(table)));
    return shard;
  }

  private static Entry truncate(Capture table) {
    return new Entry.Truncate(1, table.shape().relation());
  }

  private static Entry insert(Capture table) {
    return new Entry.Row(
        1, table.shape().relation(), table.shape().layout(), null, Samples.image("1"));
  }

  private static Entry altered(Shape now) {
    return new Entry.Altered(1, now.relation(), new Description.Usable(now), false);
  }

  private static Capture leaf(Config config, long relation) {
    Capture sample = withEvents(config, place(config, "scans_" + relation, 0, 1));
    Shape any = sample.shape();
    return sample.with(
        new Shape(any.name(), relation, any.layout(), any.columns(), any.key(), List.of())
            .withAttachment(new Attachment(1, "", false, true, ROOT)),
        List.of());
  }

  private static Config config(String output) {
    return Config.parse(
        """
        name = "p"
        source.url = "store://h:1"
        kafka.bootstrap = "h:2"
        [output]
        format = "debezium"
        events = true
        """
            + output);
  }

  private static Placement place(Config config, String leaf, int shard, int shards) {
    return new Families(config, shards, List.of())
        .place(new TableName("public", leaf), ROOT, List.of(shard));
  }

  private static Capture withEvents(Config config, Placement table) {
    return Samples.capture(table, Format.DEBEZIUM)
        .withEvents(config.events(table, table.parents()).orElseThrow());
  }

  private static Placement eventsOf(Config config, Placement table) {
    return config.events(table, ROOT).orElseThrow().placement(table);
  }
}
