package dev.tidemark.cluster.coordinator.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.config.Config;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.merge.merger.MergerState;
import dev.tidemark.merge.merger.ScriptedMerger;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.table.Attachment;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Redirect;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.output.Samples;
import dev.tidemark.source.Arrival;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a relay tells the lanes of a table that arrives, or that gets other parents. */
class NewTablePlacerTest {
  private static final TableName NAME = new TableName("public", "t");
  private static final List<TableName> PARENT = List.of(new TableName("public", "parent"));
  private static final String SPREAD = "tables.\"public.t\".partitions = 2\n";
  private static final String WITH_EVENTS = SPREAD + "output.events = true\n";
  private static final String IN_PARENT =
      "tables.\"public.parent\" = { topic = 'p.parent', events = true }\n";

  private final FakeWorld catalog = new FakeWorld();

  @Test
  void aRelayWithAnotherConfigTellsAnArrivalAsTheFirstDid() {
    Capture first = arrive(SPREAD, 7, 100, List.of());

    assertThat(arrive(WITH_EVENTS + "output.format = 'arrow'", 7, 100, List.of())).isEqualTo(first);
  }

  @Test
  void aLaterArrivalUnderTheNameGoesByThePresentConfig() {
    arrive(SPREAD, 7, 100, List.of());

    assertThat(arrive(WITH_EVENTS, 8, 100, List.of()).events()).isNotNull();
    assertThat(arrive(WITH_EVENTS, 7, 101, List.of()).events()).isNotNull();
  }

  @Test
  void theCatalogForgetsAnArrivalWithItsTable() {
    Capture table = arrive(SPREAD, 7, 100, List.of());
    assertThat(catalog.tables().get(NAME).births()).hasSize(1);

    catalog.bury(List.of(Tombstone.of(table.placement(), List.of(7L))));

    assertThat(catalog.tables().get(NAME).births()).isEmpty();
  }

  @Test
  void aTableThatIsAttachedGetsItsParentsEventsTopicBeforeItMoves() {
    Capture table = arrive(IN_PARENT, 7, 100, List.of());
    Shape attached = table.shape().withAttachment(new Attachment(5, "s", false, true, PARENT));

    List<Redirect> redirects = placer(IN_PARENT).redirects(List.of(attached)).apply(attached);

    assertThat(redirects).map(one -> one.events().topic()).containsExactly("p.parent.events");
    assertThat(catalog.eventsTopics())
        .containsExactly(new Placement(NAME, "p.parent.events", true, table.placement().shards()));
  }

  @Test
  void aPartitionThatTakesAPlainTablesNameHasItsParentsEventsTopicFromItsBirth() {
    arrive(IN_PARENT, 7, 100, List.of());

    assertThat(arrive(IN_PARENT, 8, 101, PARENT).events().topic()).isEqualTo("p.parent.events");
  }

  @Test
  @KnownIssue("a key that passes to an attached table has its events in two Kafka partitions")
  void attachedTablesThatShareOnlyADebeziumEventsTopicWriteToOneKafkaPartition() {
    String settings =
        "output = { format = 'debezium', events = true, events_topic = '{name}.{root}.events' }";
    for (int shard = 0; shard < 2; shard++) {
      Placement table = Samples.placement("p", "t" + shard, shard);
      catalog.add(List.of(new Catalog.Route(7 + shard, table)));
      Shape attached =
          Samples.capture(table, Format.DEBEZIUM)
              .shape()
              .withAttachment(new Attachment(5, "s", false, true, PARENT));
      var _ = placer(settings).redirects(List.of(attached));
    }

    assertThat(catalog.eventsTopics().stream().map(Placement::shards).distinct()).hasSize(1);
  }

  @Test
  @KnownIssue("a partition that must move to other shards has a gap from its attach to its move")
  void aDebeziumTableThatIsAttachedHasItsParentsEventsAtOnceWhicheverShardItIsIn() {
    String settings = IN_PARENT + "output.format = 'debezium'";
    List<Redirect> redirects = new ArrayList<>();
    for (int shard = 0; shard < 2; shard++) {
      Placement table = Samples.placement("p", "t" + shard, shard);
      catalog.add(List.of(new Catalog.Route(7 + shard, table)));
      Shape attached =
          Samples.capture(table, Format.DEBEZIUM)
              .shape()
              .withAttachment(new Attachment(5, "s", false, true, PARENT));
      redirects.addAll(placer(settings).redirects(List.of(attached)).apply(attached));
    }

    assertThat(redirects).noneMatch(Redirect::awaitsMove);
  }

  @Test
  @KnownIssue("a partition that is refused from its birth gives its parent's topic no gap record")
  void aPartitionThatIsRefusedAtItsBirthGivesItsParentsEventsTopicAGapRecord(@TempDir Path spills) {
    Shape shape = new Shape(NAME, 7, 1, List.of(), List.of(), List.of());
    Arrival table = new Arrival(shape, PARENT, Arrival.Past.NONE, "it is unlogged");
    NewTablePlacer placer = new NewTablePlacer(config(IN_PARENT), catalog, 1);
    ScriptedMerger shard = new ScriptedMerger(spills, MergerState.EMPTY);

    shard.mark(placer.admit(List.of(table), 100, () -> {}).get(table));

    assertThat(shard.events).hasSize(1);
  }

  private Capture arrive(String settings, long relation, long pos, List<TableName> parents) {
    Shape shape =
        new Shape(NAME, relation, 1, List.of(Samples.column("x", "int")), List.of(), List.of());
    Arrival table = new Arrival(shape, parents, Arrival.Past.NONE, null);
    return ((Mark.Created) placer(settings).admit(List.of(table), pos, () -> {}).get(table))
        .capture();
  }

  private NewTablePlacer placer(String settings) {
    return new NewTablePlacer(config(settings), catalog, 2);
  }

  private static Config config(String settings) {
    return Config.parse(
        "name = 'p'\nkafka.bootstrap = 'k:1'\nsource.url = 'store://s:1'\nshards = 2\n" + settings);
  }
}
