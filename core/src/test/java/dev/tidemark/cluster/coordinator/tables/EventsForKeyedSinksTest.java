package dev.tidemark.cluster.coordinator.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.config.Config;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.merge.merger.MergerState;
import dev.tidemark.merge.merger.ScriptedMerger;
import dev.tidemark.model.table.Attachment;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.output.Lane;
import dev.tidemark.output.Samples;
import dev.tidemark.source.Description;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a sink that goes by topic and key needs of a debezium events topic. */
class EventsForKeyedSinksTest {
  private static final List<TableName> ROOT = List.of(new TableName("public", "scans"));

  @TempDir private Path spills;

  @Test
  @KnownIssue("a sink empties its whole table at the truncate of one partition")
  void theTruncateOfOnePartitionIsNoTruncateInItsRootsTopic() {
    Config config = config("topic = '{name}.{root}'");
    Capture leaf = withEvents(config, place(config, "scans_1", 0, 1));
    leaf = leaf.with(leaf.shape().withAttachment(new Attachment(1, "", false, true)), List.of());
    ScriptedMerger shard = new ScriptedMerger(spills, MergerState.EMPTY);
    shard.mark(shard.startOf(leaf));

    shard.commit(new Entry.Truncate(1, leaf.shape().relation()));

    assertThat(shard.events).noneMatch(event -> event.startsWith("TRUNCATE"));
  }

  @Test
  @KnownIssue("a key that passes between partitions has its events in two Kafka partitions")
  void partitionsThatShareOnlyTheirEventsTopicWriteToOneKafkaPartition() {
    Config config = config("events_topic = '{name}.{root}.events'");

    Placement first = eventsOf(config, place(config, "scans_1", 0, 2));
    Placement second = eventsOf(config, place(config, "scans_2", 1, 2));

    assertThat(first.partition(0)).isEqualTo(second.partition(0));
  }

  @Test
  @KnownIssue("an event with no key stops a sink that goes by key")
  void aTableThatLosesItsPrimaryKeyHasNoEventWithoutAKey() {
    Capture keyed = withEvents(config(""), Samples.placement("p", "orders", 0));
    Shape keyless =
        Samples.capture(keyed.placement(), keyed.settings(), keyed.shape().columns(), List.of())
            .shape();
    ScriptedMerger shard = new ScriptedMerger(spills, MergerState.EMPTY);
    shard.goLiveWithARow(keyed);

    shard.commit(new Entry.Altered(1, keyless.relation(), new Description.Usable(keyless), false));
    shard.insert(keyed);

    assertThat(shard.eventLanes).map(Lane::capture).allMatch(one -> one.sinkKey().isPresent());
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
