package dev.tidemark.cluster.coordinator.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.config.Config;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Mark.Retire.Cause;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.source.Description;
import dev.tidemark.source.gate.LogGates;
import dev.tidemark.source.gate.LogStretch;
import dev.tidemark.source.gate.Occasion;
import dev.tidemark.source.gate.TableColumns;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class TableReconcilerTest {
  private static final int SHARDS = 4;

  private final FakeWorld world = new FakeWorld();
  private TableReconciler keeper = keeper("");
  private long nowMillis;

  /** A new coordinator. The text goes at the end of the config's source section. */
  private TableReconciler keeper(String more) {
    Config config =
        Config.parse("name = 'n'\nkafka.bootstrap = 'k:1'\n[source]\nurl = 'store://s:1'\n" + more);
    world.lists = config.gates();
    return new TableReconciler(world, config, SHARDS, world, world, world);
  }

  private void step() {
    keeper.step(nowMillis += 1000);
  }

  /** The marks of ten seconds in which the shards keep up. */
  private List<Mark.ForTable> settle() {
    List<Mark.ForTable> marks = new ArrayList<>();
    for (int second = 0; second < 10; second++) {
      step();
      marks.addAll(world.merge());
    }
    return marks;
  }

  private <T> T only(Class<T> type) {
    List<Mark.ForTable> marks = settle();
    assertThat(marks).singleElement().isInstanceOf(type);
    return type.cast(marks.getFirst());
  }

  @Test
  void tablesWithLargeEnumsStartAndOneThatFitsNoMarkFailsAlone() {
    String label = "x".repeat(1 << 20);
    for (int table = 0; table < 17; table++) {
      world.labels.put(world.create("large" + table, 100), List.of(label));
    }
    world.labels.put(world.create("huge", 100), Collections.nCopies(16, label));

    List<Mark.ForTable> marks = settle();

    assertThat(marks.stream().filter(Mark.Start.class::isInstance).count()).isEqualTo(17);
    assertThat(marks.stream().filter(Mark.Refuse.class::isInstance))
        .map(mark -> mark.placement().table().table())
        .containsExactly("huge");
  }

  /** A Kafka that went back to before that would pass for new, and use the seqs again. */
  @Test
  void noTableStartsBeforeTheSourceKnowsThatTheEpochHasBegun() {
    world.create("cards", 100);
    world.isNew = true;
    world.afterListing =
        () -> {
          world.isNew = false;
          world.reach++;
        };
    while (world.merge().stream().noneMatch(Mark.Start.class::isInstance)) {
      assertThat(nowMillis).isLessThan(10_000);
      step();
    }

    assertThat(world.notedReach).isEqualTo(1);
  }

  @Test
  void aFirstTableGetsItsGateOnlyOnceAReportCouldHaveShownAGap() {
    keeper = keeper("[tables.'public.cards']\nexclude_columns = ['id']");
    world.create("cards", 100);
    step();
    step();
    assertThat(world.gates()).isEmpty();

    world.merge();
    step();
    assertThat(world.gates()).hasSize(1);
  }

  /** Else another mark would stop or repair it first, while its changes still have the values. */
  @Test
  void aTableThatIsFollowedGetsItsFirstExclusionAtOnce() {
    world.create("cards", 100);
    settle();

    keeper = keeper("[tables.'public.cards']\nexclude_columns = ['id']");
    step();

    assertThat(world.gates()).hasSize(1);
  }

  /** The relay may be about to give it a route, and a route with no gate lets all columns pass. */
  @Test
  void aDroppedTablesGateStaysUntilTheRelayHasPassedTheDrop() {
    keeper = keeper("[tables.'public.*']\nexclude_columns = ['id']");
    LogGates relay = world.lists.in(world).inLog(0);
    relay.begin(1);
    relay.define(
        new TableColumns(
            50, new TableName("public", "brief"), List.of(new TableColumns.Member(1, "id"))),
        Occasion.Logged.ARRIVAL);
    var _ = relay.commit();
    step();
    step();
    assertThat(world.gates().getFirst().latest()).isNotNull();

    settle();
    assertThat(world.gates()).allMatch(history -> history.latest() == null);
  }

  @Test
  void aTableThatWasReplacedInAGapHoldsNoNewOneBack() {
    keeper = keeper("[tables.'public.cards']\nexclude_columns = ['id']");
    world.create("cards", 100);
    settle();
    world.lists.in(world).inLog(0).open(world.gates(), new LogStretch(1, 0, 0), 1, () -> true);
    world.create("cards", 100);
    settle();

    TableColumns fresh =
        new TableColumns(
            900, new TableName("public", "fresh"), List.of(new TableColumns.Member(1, "text")));
    LogGates relay = world.lists.in(world).inLog(0);
    relay.begin(1000);
    assertThat(relay.define(fresh, Occasion.Logged.ARRIVAL).refusal()).isNull();
  }

  @Test
  void aFirstStartWaitsForTheTransactionsThatWereOpenBeforeItsTableWasLogged() {
    world.create("first", 1);
    world.openTransactions.add(1L);
    assertThat(settle()).isEmpty();

    world.openTransactions.set(0, world.token().end() - 1);
    assertThat(only(Mark.Start.class).late()).isFalse();
  }

  @Test
  void aFirstTableIsOnTimeThoughAPredecessorStartedAnother() {
    TableName started = world.create("started", 1);
    TableName left = world.create("left", 1);
    assertThat(settle()).hasSize(2);
    world.lanes.remove(left);
    assertThat(world.lanes).containsKey(started);

    keeper = keeper("");

    assertThat(only(Mark.Start.class).late()).isFalse();
  }

  @Test
  void aFirstTableIsOnTimeThoughTheRelayHasPlacedANewTableBeforeTheFirstList() {
    world.create("old", 1);
    Placement born = new Placement(new TableName("public", "born"), "born", false, List.of(0));
    world.add(List.of(new Catalog.Route(99, born)));

    assertThat(settle())
        .filteredOn(Mark.Start.class::isInstance)
        .singleElement()
        .matches(start -> !((Mark.Start) start).late());
  }

  @Test
  void aLaterTableIsLeftToTheRelayWhichKnowsItsFirstParents() {
    keeper = keeper("[output]\ntopic = 'n.{root}'");
    settle();
    TableName detached = world.create("detached", 1);
    step();
    step();
    assertThat(world.tables()).isEmpty();

    assertThat(only(Mark.Start.class).placement().table()).isEqualTo(detached);
  }

  @Test
  void theNamesakeOfAFirstTableIsLate() {
    TableName name = world.create("first", 1);
    Mark.Start first = only(Mark.Start.class);
    world.bury(List.of(Tombstone.of(first.placement(), List.of(first.relation()))));
    world.lanes.remove(name);

    keeper = keeper("");

    assertThat(settle())
        .filteredOn(Mark.Start.class::isInstance)
        .singleElement()
        .matches(start -> ((Mark.Start) start).late());
  }

  @Test
  void nothingIsWrittenWhileFirstStartsWait() {
    world.create("first", 1);
    world.openTransactions.add(1L);
    settle();
    long written = world.token().end();

    settle();

    assertThat(world.token().end()).isEqualTo(written);
  }

  @Test
  void onlyAStartOfManyTablesMayBeMadeToWait() {
    int[] waits = {0};
    world.create("first", 1);
    keeper.step(nowMillis += 1000, _ -> waits[0]++, _ -> {});
    assertThat(waits[0]).isZero();
    settle();

    for (int table = 1; table <= 600; table++) {
      world.create("t" + table, table);
    }
    for (int look = 0; look < 3; look++) {
      keeper.step(nowMillis += 1000, _ -> waits[0]++, _ -> {});
    }
    assertThat(waits[0]).as("between any two tables of a batch, of three").isEqualTo(597);
  }

  @Test
  void aLargeTableWhoseShardsReportLateStartsBeforeMostSmallOnes() {
    for (int table = 1; table <= 2000; table++) {
      world.create("t" + table, table);
    }
    TableName giant = world.create("giant", 10_000_000_000L);
    keeper = keeper("[tables.'public.giant']\npartitions = 4");

    // No shard has reported yet, so a table of several partitions cannot start in this look.
    step();
    List<Mark.ForTable> marks = new ArrayList<>(world.merge());
    assertThat(marks).map(mark -> mark.placement().table()).isNotEmpty().doesNotContain(giant);
    marks.addAll(settle());

    List<TableName> started = marks.stream().map(mark -> mark.placement().table()).toList();
    assertThat(started).hasSize(2001).doesNotHaveDuplicates();
    assertThat(started.indexOf(giant)).isLessThan(100);
  }

  @Test
  void fromTheFirstOfManyStartsToTheLastTheBrakeIsToldTheRateThatKeepsUpWithThem() {
    for (int table = 1; table <= 2000; table++) {
      world.create("t" + table, table % 2 == 0 ? 1000 : 3000);
    }
    long[] rate = {0};
    for (int started = 0; started < 2000; started += world.merge().size()) {
      keeper.step(nowMillis += 1000, _ -> {}, told -> rate[0] = told);
      assertThat(rate[0]).isEqualTo(100 * 2000);
    }
    settle();

    world.create("late", 1000);
    keeper.step(nowMillis += 1000, _ -> {}, told -> rate[0] = told);
    assertThat(rate[0]).isZero();
  }

  @Test
  void theLargestTablesStartFirstOnShardsOfTheirOwn() {
    for (int table = 1; table <= 500; table++) {
      world.create("t" + table, table > 498 ? 1_000_000_000L + table : table);
    }
    List<Placement> started = settle().stream().map(Mark.ForTable::placement).toList();
    assertThat(started).hasSize(500);
    assertThat(started.subList(0, 6))
        .extracting(placement -> placement.table().table())
        .containsExactly("t500", "t499", "t498", "t497", "t496", "t495");
    assertThat(started.get(1).shards()).isNotEqualTo(started.get(0).shards());
    assertThat(started)
        .filteredOn(placement -> placement.shards().equals(started.get(0).shards()))
        .hasSizeLessThan(10);
  }

  @Test
  void aMarkIsNotRepeatedWhileItsShardIsBehindAndASuccessorHasNothingToSay() {
    world.create("t", 1);
    for (int second = 0; second < 10; second++) {
      step();
    }
    assertThat(world.merge()).hasSize(1);
    keeper = keeper("");
    assertThat(settle()).isEmpty();
  }

  @Test
  void aPendingOrReplacedTableStartsAgainInItsOldPlace() {
    TableName name = world.create("t", 1);
    Capture capture = only(Mark.Start.class).capture();
    world.lanes.put(name, List.of(FakeWorld.lane(capture, 0, TableState.PENDING, 77)));
    Mark.Start again = only(Mark.Start.class);
    assertThat(again.basis()).isEqualTo(77);
    assertThat(again.replacesDropped()).isFalse();

    world.create("t", 1);
    Mark.Start namesake = only(Mark.Start.class);
    assertThat(namesake.replacesDropped()).isTrue();
    Capture replaced = namesake.capture();
    assertThat(replaced.shape().relation()).isNotEqualTo(capture.shape().relation());
    assertThat(replaced.placement()).isEqualTo(capture.placement());
  }

  @Test
  void aTableThatIsReplacedJustAfterTheListStillCountsAsDropped() {
    TableName name = world.create("t", 1);
    Capture capture = only(Mark.Start.class).capture();
    world.lanes.put(name, List.of(FakeWorld.lane(capture, 0, TableState.PENDING, 77)));
    world.afterListing = () -> world.create("t", 1);

    assertThat(only(Mark.Start.class).replacesDropped()).isTrue();
  }

  @Test
  void aFailureThatWaitsForTheOperatorIsLeftAlone() {
    TableName name = world.create("t", 1);
    Capture capture = only(Mark.Start.class).capture();
    world.lanes.put(name, List.of(FakeWorld.lane(capture, 0, TableState.FAILED, 77)));
    assertThat(settle()).isEmpty();
  }

  @Test
  void aRefusalIsSaidOnceAndEndsWhenTheSourceAcceptsTheTable() {
    TableName name = world.create("t", 1);
    world.refusals.put(name, "no full images");
    assertThat(only(Mark.Refuse.class).reason()).isEqualTo("no full images");
    world.refusals.clear();
    only(Mark.Start.class);
  }

  @Test
  void droppedAndExcludedTablesAreRetired() {
    TableName dropped = world.create("dropped", 1);
    TableName excluded = world.create("excluded", 1);
    settle();
    world.tables.remove(dropped);
    assertThat(only(Mark.Retire.class).cause()).isEqualTo(Cause.GONE);
    keeper = keeper("exclude = ['public.excluded']");
    assertThat(only(Mark.Retire.class).cause()).isEqualTo(Cause.EXCLUDED);
    assertThat(world.released).containsExactly(excluded);
    keeper = keeper("");
    assertThat(only(Mark.Start.class).placement().table()).isEqualTo(excluded);
  }

  @Test
  void aMoveThatANewEpochHasCutShortGetsItsRouteWithItsLanes() {
    TableName name = world.create("t", 1);
    Mark.Start first = only(Mark.Start.class);
    TableRecord record = world.tables().get(name);
    world.write(
        List.of(
            record
                .movedTo(first.placement(), TableRecord.Leaving.DELETE, 1000)
                .withoutRelations()
                .withVersion(record.version() + 1)));
    world.lanes.remove(name);
    keeper = keeper("");
    step();

    assertThat(world.tables().get(name).leaving()).isNotNull();
    assertThat(world.tables().get(name).relations()).contains(first.relation());
  }

  @Test
  void noGapCanEndBetweenAForgottenTablesRevivalAndItsWatch() {
    world.reports = true;
    TableName name = world.create("t", 1);
    settle();
    world.tables.remove(name);
    settle();
    settle();
    world.transactions.clear();

    world.create("t", 1);
    settle();

    assertThat(world.transactions)
        .filteredOn(marks -> marks.stream().anyMatch(Mark.Watch.class::isInstance))
        .isNotEmpty()
        .allSatisfy(marks -> assertThat(marks.getFirst()).isInstanceOf(Mark.Revive.class));
  }

  @Test
  void anotherFormatOrOtherColumnsStartTheTableAgain() {
    world.create("t", 1);
    settle();
    String arrow = "[output]\nformat = 'arrow'";
    keeper = keeper(arrow);
    assertThat(only(Mark.Start.class).capture().settings().format()).isEqualTo(Format.ARROW);
    world.layout = 2;
    keeper = keeper(arrow);
    assertThat(only(Mark.Start.class).capture().shape().layout()).isEqualTo(2);
  }

  @Test
  void aNewColumnThatTheMergerHasYetToReachCostsNoCopy() {
    TableName name = world.create("t", 1);
    Capture capture = only(Mark.Start.class).capture();
    world.layout = 2;
    keeper = keeper("");
    step();
    step();
    Shape wider = ((Description.Usable) world.capture(List.of(name)).getFirst()).shape();
    Capture widened =
        new Capture(wider, capture.placement(), capture.settings(), capture.chunkColumns());
    world.lanes.put(name, List.of(FakeWorld.lane(widened, 0, TableState.LIVE, 3)));
    assertThat(settle()).isEmpty();
  }

  @Test
  void lanesHaveDistinctShardsAndRestartOnlyIfTheyStillDisagreeAfterCatchingUp() {
    TableName name = world.create("t", 1);
    keeper = keeper("[tables.'public.t']\npartitions = 2");
    Capture capture = only(Mark.Start.class).capture();
    assertThat(capture.placement().shards()).hasSize(2).doesNotHaveDuplicates();

    LaneProgress ahead = FakeWorld.lane(capture, 0, TableState.LIVE, 9);
    world.lanes.put(name, List.of(ahead, FakeWorld.lane(capture, 1, TableState.LIVE, 3)));
    step();
    world.lanes.put(name, List.of(ahead, FakeWorld.lane(capture, 1, TableState.LIVE, 9)));
    assertThat(settle()).isEmpty();

    world.lanes.put(name, List.of(ahead, FakeWorld.lane(capture, 1, TableState.LIVE, 12)));
    assertThat(only(Mark.Start.class).basis()).isEqualTo(12);
  }

  @Test
  void aTopicThatKafkaRefusesFailsOnlyItsTable() {
    world.create("good", 3);
    world.forbiddenTopics.add("n." + world.create("bad", 2));
    step();
    assertThat(world.merge()).hasExactlyElementsOfTypes(Mark.Start.class, Mark.Refuse.class);
    world.forbiddenTopics.clear();
    assertThat(only(Mark.Start.class).placement().table().table()).isEqualTo("bad");
  }

  @Test
  void aMisspeltSectionHoldsBackNewTablesThatHaveItsExcludedColumns() {
    world.create("old", 1);
    settle();
    TableName meant = world.create("people", 1);
    keeper = keeper("[tables.'public.peple']\nexclude_columns = ['id']");
    assertThat(only(Mark.Refuse.class).reason()).contains("public.people has the column id");
    assertThat(world.routes())
        .as("its rows stay out of the journal")
        .noneMatch(route -> route.relation() == world.tables.get(meant).relation());

    keeper =
        keeper(
            "[tables.'public.peple']\nexclude_columns = ['id']\n[tables.'public.people']\nexclude_columns = []");
    assertThat(only(Mark.Start.class).placement().table()).isEqualTo(meant);
  }

  @Test
  void aLaterTableWithAnExcludedColumnWaitsForASection() {
    String section = "[tables.'public.people']\nexclude_columns = ['id']\n";
    world.create("people", 1);
    world.create("unrelated", 1);
    keeper = keeper(section);
    assertThat(settle()).hasSize(2).allMatch(Mark.Start.class::isInstance);

    TableName copy = world.create("people_2027", 1);
    assertThat(only(Mark.Refuse.class).reason()).contains("public.people_2027 has the column id");
    keeper = keeper(section);
    assertThat(settle()).isEmpty();
    keeper = keeper(section + "[tables.'public.people_*']\nformat = 'arrow'");
    assertThat(settle()).as("a pattern that is about something else").isEmpty();
    assertThat(world.routes())
        .noneMatch(route -> route.relation() == world.tables.get(copy).relation());

    keeper =
        keeper(
            section
                + "[tables.'public.*']\nformat = 'debezium'\n[tables.'public.unrelated']\n[tables.'public.people_*']\nexclude_columns = []\nformat = 'arrow'");
    assertThat(only(Mark.Start.class).capture().settings().format()).isEqualTo(Format.ARROW);
  }

  @Test
  void morePartitionsAreAMoveThatAnOldConfigDoesNotUndo() {
    world.create("t", 1);
    settle();
    Placement before = world.routes().getFirst().placement();
    keeper = keeper("[tables.'public.t']\npartitions = 3");
    settle();

    keeper = keeper("");
    assertThat(settle()).noneMatch(Mark.Refuse.class::isInstance);
    Placement after = world.routes().getLast().placement();
    assertThat(after.shards())
        .hasSize(3)
        .doesNotHaveDuplicates()
        .startsWith(before.shards().getFirst());
    assertThat(after.topic()).isEqualTo(before.topic());
    assertThat(after.version()).isOne();
  }
}
