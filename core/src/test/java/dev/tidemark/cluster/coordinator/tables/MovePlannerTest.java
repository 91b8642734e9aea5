package dev.tidemark.cluster.coordinator.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.config.Config;
import dev.tidemark.copy.task.Repair.Abandoned;
import dev.tidemark.merge.merger.Debt;
import dev.tidemark.merge.merger.MergerState;
import dev.tidemark.merge.merger.ScriptedMerger;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.table.Attachment;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.LaneKey;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.model.table.TableRecord.Admission;
import dev.tidemark.model.table.TableRecord.Leaving;
import dev.tidemark.output.Samples;
import dev.tidemark.recovery.Bases;
import dev.tidemark.source.Session.Listing;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Where a table belongs, for the cases that come of an edited config or of an earlier release. */
class MovePlannerTest {
  private static final int SHARDS = 8;
  private static final TableName ROOT = new TableName("public", "orders");
  private static final String TOPIC = "n.public.orders";
  private static final Attachment ATTACHED = new Attachment(100, "a", false, true);
  private static final String NEW_TOPIC = "tables.'public.orders'.topic = 'fresh'";

  private final List<TableRecord> records = new ArrayList<>();

  @Test
  void leavesThatAreSwitchedToDebeziumMoveToTheSameShards() {
    List<Placement> moved = new ArrayList<>();
    for (int shard = 0; shard < 3; shard++) {
      TableRecord leaf = started(leaf("day" + shard, shard));
      moved.add(destination("", leaf).orElseThrow());
    }
    moved.add(families("").place(name("later"), List.of(ROOT), List.of(5)));
    assertThat(moved).allMatch(Placement::family).extracting(Placement::topic).containsOnly(TOPIC);
    assertThat(moved.stream().map(Placement::shards).distinct()).hasSize(1);
  }

  @Test
  void aConfigThatMeansAnotherTopicForItsSiblingsDoesNotPartANewLeafFromThem() {
    started(leaf("old", 3).inFamily(List.of(3), null));

    assertThat(families(NEW_TOPIC).place(name("later"), List.of(ROOT), List.of(5)))
        .isEqualTo(leaf("later", 3).inFamily(List.of(3), null));
  }

  @Test
  void aNewLeafJoinsThoseThatHaveRowsAndTakesTheirKey() {
    LaneKey key = new LaneKey(List.of("id", "day"), List.of(), false);
    started(leaf("json", 1));
    started(leaf("old", 3).inFamily(List.of(3), key));
    Placement later = families("").place(name("later"), List.of(ROOT), List.of(5));
    assertThat(later.shards()).containsExactly(3);
    assertThat(later.laneKey()).isEqualTo(key);
  }

  @Test
  void leavesWithRowsOnDifferentShardsStopUntilTheConfigGivesThemAnotherTopic() {
    TableRecord one = started(leaf("one", 1).inFamily(List.of(1), null));
    TableRecord other = started(leaf("other", 2).inFamily(List.of(2), null));
    assertThat(families("").misfit(one.placement()))
        .get()
        .asString()
        .contains(TOPIC, "another topic");
    assertThat(destination("", other)).isEmpty();

    Placement first = destination(NEW_TOPIC, one).orElseThrow();
    Placement second = destination(NEW_TOPIC, other).orElseThrow();
    assertThat(first.topic()).isEqualTo(second.topic()).isEqualTo("fresh");
    assertThat(first.shards()).isEqualTo(second.shards());
    assertThat(planner(NEW_TOPIC).moved(one, listing(one), first, 0).leaving())
        .isEqualTo(Leaving.ABANDON);
  }

  @Test
  void aMoveGivesNoRouteToATableThatNeedsAGate() {
    Placement placed = leaf("one", 1);
    Listing table = listing(started(placed));
    TableRecord unrouted = TableRecord.of(placed, false);
    MovePlanner restricted = planner("tables.'public.orders'.exclude_columns = ['pan']");

    assertThat(planner("").moved(unrouted, table, placed, 0).relations()).hasSize(1);
    assertThat(restricted.moved(unrouted, table, placed, 0).relations()).isEmpty();
  }

  @Test
  void theConfigSendsNoLeafBackToATopicThatItHasAbandoned() {
    Placement now = leaf("one", 1).inFamily(List.of(1), null);
    TableRecord first = TableRecord.of(now.withTopic("fresh"), false).withRelation(7);
    TableRecord one =
        first
            .movedTo(now, Leaving.ABANDON, 100)
            .arrived()
            .with(new Admission(7, ATTACHED, List.of()));
    TableRecord other = started(leaf("other", 2).inFamily(List.of(2), null));
    records.add(one);

    assertThat(destination(NEW_TOPIC, one)).isEmpty();
    assertThat(destination(NEW_TOPIC, other).orElseThrow().topic()).isEqualTo("fresh");
  }

  @Test
  void aTableWhoseEqualNumbersAreInDifferentLanesMayGetAnotherTopic() {
    LaneKey key = new LaneKey(List.of("id"), List.of("id"), true);
    TableRecord table = started(leaf("rates", 1).inFamily(List.of(1), key));
    assertThat(families("").misfit(table.placement())).isPresent();
    assertThat(families("output.decimal_strings = true").misfit(table.placement())).isEmpty();
    assertThat(destination(NEW_TOPIC, table).orElseThrow().laneKey()).isNull();
  }

  @Test
  void anEarlierReleasesLeafGetsOtherKeysOnlyIfItsRootHasNone() {
    TableRecord leaf =
        started(leaf("one", 1).inFamily(List.of(1), null))
            .with(new Admission(7, null, List.of(), true, null));
    Listing keyless = listing(leaf, leaf.parents(), new Attachment(100, "a", false, false));
    MovePlanner planner = planner("");

    Placement again = planner.destination(leaf, keyless, false).orElseThrow();

    assertThat(again).isEqualTo(leaf.placement());
    assertThat(planner.moved(leaf, keyless, again, 0).leaving()).isEqualTo(Leaving.DELETE);
    assertThat(destination("", leaf)).isEmpty();
  }

  @Test
  void theConfigAloneMovesNoOtherTable() {
    assertThat(destination(NEW_TOPIC, started(leaf("one", 1).inFamily(List.of(1), null))))
        .isEmpty();
  }

  @Test
  void aLeafStaysIfItsRootIsRenamedTogetherWithItsSection() {
    TableRecord leaf = started(leaf("one", 1).inFamily(List.of(1), null));
    Listing renamed = listing(leaf, List.of(name("sales")), ATTACHED);
    assertThat(
            planner("tables.'public.sales'.topic = '" + TOPIC + "'")
                .destination(leaf, renamed, false))
        .isEmpty();
    assertThat(planner("").destination(leaf, renamed, false).orElseThrow().topic())
        .isEqualTo("n.public.sales");
  }

  @ParameterizedTest
  @CsvSource({"archive, 200, DROP", "renamed, 100, DELETE", "orders, 100, DELETE"})
  void rowsGoAsAtADropOnlyIfTheirLeafHasLeftItsRoot(String root, long relation, Leaving expected) {
    TableRecord leaf = started(leaf("one", 1).inFamily(List.of(1), null));
    Listing now = listing(leaf, List.of(name(root)), new Attachment(relation, "b", false, true));
    MovePlanner planner = planner("");
    TableRecord moved =
        planner.moved(leaf, now, planner.destination(leaf, now, false).orElseThrow(), 0);
    assertThat(moved.leaving()).isEqualTo(expected);
    assertThat(moved.placements()).extracting(Placement::version).containsExactly(0, 1);
  }

  @Test
  void aPlainTableThatIsAttachedDoesNotCountAsDropped() {
    MovePlanner planner = planner("");
    TableRecord plain =
        started(families("").place(name("one"), List.of(), List.of(1)))
            .with(new Admission(7, Attachment.NONE, List.of()));
    Listing now = listing(plain, List.of(ROOT), ATTACHED);
    Placement next = planner.destination(plain, now, false).orElseThrow();

    assertThat(planner.moved(plain, now, next, 0).leaving()).isEqualTo(Leaving.DELETE);
    assertThat(Retirements.hasGone(plain, now)).isFalse();
    assertThat(planner.moved(plain.with((Admission) null), now, next, 0).leaving())
        .as("those of a namesake")
        .isEqualTo(Leaving.DROP);
  }

  @Test
  void aRootThatHasAnotherNameAfterANewEpochDoesNotCountAsLeft() {
    TableRecord record = started(leaf("day", 1)).withoutRelations();
    Listing now = listing(record, List.of(name("other")), ATTACHED);
    Placement next = planner("").destination(record, now, false).orElseThrow();

    assertThat(planner("").moved(record, now, next, 0).leaving()).isEqualTo(Leaving.DELETE);
  }

  @Test
  void theDebtOfALeafThatWasRenamedIsNoDropThoughAPlainTableHasTakenItsName(@TempDir Path spills) {
    TableRecord record = started(leaf("day", 1)).withoutRelations();
    Capture leaf = Samples.capture(leaf("day", 0), Format.DEBEZIUM);
    Debt debt = new Debt(leaf, 0, null, new Abandoned(1, null, false, 0), 8, false);
    FakeWorld world = new FakeWorld();
    world.lanes.put(
        record.name(),
        List.of(
            new ScriptedMerger(spills, MergerState.blank(0, false, List.of(debt), 5000)).lane()));
    Listing renamed = new Listing(name("renamed"), 8, 1, 1, 0, false, List.of(ROOT), ATTACHED);
    MovePlanner planner =
        new MovePlanner(config(""), SHARDS, families(""), world, Map.of(8L, renamed));
    Listing plain = listing(record, List.of(), Attachment.NONE);

    Placement next = planner.destination(record, plain, false).orElseThrow();

    assertThat(planner.moved(record, plain, next, 0).leaving()).isEqualTo(Leaving.DELETE);
  }

  @Test
  void aMoveCountsFromAboveAJumpThatNoLaneHasReportedYet() {
    long base = 250_000_000_000_000L;
    FakeWorld catalog = new FakeWorld();
    catalog.write(List.of(started(leaf("day", 1)).withVersion(1)));
    Mark.FreshCopy fresh = new Mark.FreshCopy(leaf("day", 1), base, false, List.of(), null);
    assertThat(Bases.belowAnyMove(List.of(fresh), catalog)).containsExactly(fresh);
    TableRecord record = catalog.tables().get(name("day"));
    TableRecord moved = planner("").moved(record, listing(record), leaf("day", 2), 0);

    assertThat(moved.placement().baseSeq()).isGreaterThan(base + Placement.SEQ_STRIDE);
    catalog.write(List.of(moved.withVersion(record.version() + 1)));
    assertThat(Bases.belowAnyMove(List.of(fresh), catalog)).containsExactly(fresh.ofFormerLanes());
  }

  /** The second base is a minute later by the clock, and so clears the seqs of that minute. */
  @Test
  void aMoveThatARestoreHasUndoneCountsFromAboveItsLostSeqs() {
    long base = 250_000_000_000_000L;
    long minute = 240_000_000;
    TableRecord record = started(leaf("day", 1));
    Placement lost = planner("").moved(record, listing(record), leaf("day", 2), base).placement();
    Placement again =
        planner("").moved(record, listing(record), leaf("day", 2), base + minute).placement();

    assertThat(again.baseSeq()).isGreaterThan(lost.baseSeq() + minute / 2);
    assertThat(lost.baseAfter(base + minute)).isGreaterThan(lost.baseSeq() + minute / 2);
  }

  private Optional<Placement> destination(String config, TableRecord record) {
    return planner(config).destination(record, listing(record), false);
  }

  private MovePlanner planner(String more) {
    return new MovePlanner(config(more), SHARDS, families(more), new FakeWorld(), Map.of());
  }

  private Families families(String more) {
    return new Families(config(more), SHARDS, records);
  }

  private TableRecord started(Placement placement) {
    records.add(
        TableRecord.of(placement, false)
            .withRelation(7)
            .with(new Admission(7, ATTACHED, List.of())));
    return records.getLast();
  }

  private static Listing listing(TableRecord record) {
    return listing(record, record.parents(), ATTACHED);
  }

  private static Listing listing(
      TableRecord record, List<TableName> parents, Attachment attachment) {
    return new Listing(record.name(), 7, 1, 1, 0, false, parents, attachment);
  }

  private static Placement leaf(String table, int shard) {
    return new Placement(name(table), TOPIC, true, List.of(shard), List.of(ROOT));
  }

  private static TableName name(String table) {
    return new TableName("public", table);
  }

  private static Config config(String more) {
    return Config.parse(
        """
        name = 'n'
        kafka.bootstrap = 'k:1'
        source.url = 'store://s:1'
        output.format = 'debezium'
        output.topic = 'n.{root}'
        """
            + more);
  }
}
