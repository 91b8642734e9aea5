package dev.tidemark.cluster.coordinator.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.cluster.coordinator.tables.MarkChooser.Decision;
import dev.tidemark.config.Config;
import dev.tidemark.copy.task.Repair.Abandoned;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.merge.merger.Debt;
import dev.tidemark.merge.merger.MergerState;
import dev.tidemark.merge.merger.ScriptedMerger;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Attachment;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.model.table.TableRecord.Admission;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.output.Samples;
import dev.tidemark.source.Description;
import dev.tidemark.source.Session.Listing;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A new leaf comes to a topic in which an older one has rows. */
class FamilyBarrierTest {
  private static final TableName ROOT = new TableName("public", "orders");
  private static final Attachment OLD = new Attachment(100, "a", false, true);
  private static final Attachment REST = new Attachment(100, "a", true, true);
  private static final Attachment NEW = new Attachment(100, "b", false, true);

  private static final Config CONFIG =
      Config.parse(
          """
          name = 'n'
          kafka.bootstrap = 'k:1'
          source.url = 'store://s:1'
          output.format = 'debezium'
          tables.'public.orders_*'.topic = 'n.orders'
          tables.'public.guest'.topic = 'n.orders'
          """);

  /** The list has the relation 7 while the plain table is still there. */
  @ParameterizedTest
  @CsvSource({
    "orders_load, 7, false",
    "orders_load, 9, false",
    "guest, 9, false",
    "guest, 7, true"
  })
  void aNewLeafWaitsForAPlainTableThatIsToLeaveTheTopic(String name, long listed, boolean starts) {
    Placement plain = new Placement(new TableName("public", name), "n.orders", true, List.of(0));
    Capture table = Samples.capture(plain, Format.DEBEZIUM);

    assertThat(
            starts(table, List.of(), Attachment.NONE, TableState.LIVE, 3, NEW, listed, List.of()))
        .isEqualTo(starts);
  }

  @Test
  void aNewLeafStartsBesideASibling() {
    assertThat(starts(ROOT, NEW)).isTrue();
  }

  @Test
  void aNewLeafWaitsForALeafOfTheRootThatHadTheNameBefore() {
    TableName renamed = new TableName("public", "orders_old");

    assertThat(starts(renamed, new Attachment(200, "b", false, true))).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"PENDING, false", "FAILED, false", "RETIRED, true"})
  void aNewLeafWaitsUntilADetachedOneWithRowsHasRetired(TableState state, boolean starts) {
    assertThat(starts(leaf("older"), List.of(), Attachment.NONE, state, 3, NEW, 7, List.of()))
        .isEqualTo(starts);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLeafWithADebtWaitsOnlyForTheDebtOfItsFormerName(boolean renamed, @TempDir Path spills) {
    List<LaneProgress> lanes =
        Stream.of("older", "orders_1")
            .map(name -> new Debt(leaf(name), null, new Abandoned(1, null, false, 0)))
            .map(debt -> MergerState.blank(0, false, List.of(debt), 1000))
            .map(state -> new ScriptedMerger(spills, state).lane())
            .toList();

    assertThat(
            starts(
                leaf("older"),
                List.of(),
                Attachment.NONE,
                lanes.getFirst(),
                NEW,
                renamed ? 8 : 7,
                List.of(lanes.getLast())))
        .isEqualTo(!renamed);
  }

  @Test
  void aNewLeafWaitsForACatchAllThatIsBeingRepaired() {
    assertThat(starts(ROOT, REST, TableState.REPAIRING, 3, NEW)).isFalse();
  }

  @Test
  void aNewLeafWaitsForACatchAllThatWasAdmittedOnlyToPayADebt(@TempDir Path spills) {
    Capture newer = leaf("orders_1");
    ScriptedMerger shard = new ScriptedMerger(spills, MergerState.EMPTY);
    shard.mark(new Mark.Revive(Tombstone.of(newer.placement(), List.of()).raised(0, 5, 0, true)));
    shard.mark(shard.startOf(newer));
    List<LaneProgress> paid = List.of(shard.lane());

    assertThat(starts(leaf("older"), List.of(ROOT), REST, TableState.REPAIRING, 3, NEW, 7, paid))
        .isFalse();
  }

  /** After the loss of one shard, that one may be waiting for the new leaf's deletes. */
  @Test
  void aNewLeafDoesNotWaitForACatchAllWithNoRows() {
    assertThat(starts(ROOT, REST, TableState.REPAIRING, 0, NEW)).isTrue();
  }

  @Test
  void aNewLeafDoesNotWaitForATruncatedCatchAllWithNoRows(@TempDir Path spills) {
    Capture rest = leaf("older");
    ScriptedMerger shard = new ScriptedMerger(spills, MergerState.EMPTY);
    shard.mark(shard.startOf(rest));
    shard.cover();
    shard.commit(new Entry.Truncate(1, 7));

    assertThat(starts(rest, List.of(ROOT), REST, shard.lane(), NEW, 7, List.of())).isTrue();
  }

  /** A lost history has given its next placement a debt, and the last one is still live. */
  @Test
  void aCatchAllThatIsLeavingDoesNotWaitForItself() {
    Capture old = leaf("rest");
    TableRecord record =
        TableRecord.of(old.placement(), false)
            .withRelation(7)
            .movedTo(old.placement(), TableRecord.Leaving.DELETE, 0);
    FakeWorld world = new FakeWorld();
    world.write(List.of(record.withVersion(1)));
    world.lanes.put(old.name(), List.of(FakeWorld.lane(old, 0, TableState.LIVE, 1)));
    Attachment rest = new Attachment(100, "a", true, true);
    List<Listing> listed = List.of(new Listing(old.name(), 7, 1, 1, 0, false, List.of(ROOT), rest));
    Departures departures =
        new Departures(new Placements(world, 1), world, new Sightings(world, world));

    departures.look(listed);
    world.merge();
    departures.look(listed);

    assertThat(departures.holds(old.placement())).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onlyADropThatTheLogLacksExposesAFrozenCatchAll(boolean logged, @TempDir Path spills) {

    Capture gone = leaf("gone");
    Capture rest = leaf("rest");
    ScriptedMerger shard = new ScriptedMerger(spills, MergerState.EMPTY);
    shard.mark(shard.startOf(gone));
    shard.cover();
    shard.commit(new Entry.Row(1, 7, gone.shape().layout(), null, Samples.image("1", "a", "t")));
    if (logged) {
      Shape namesake = new Shape(gone.name(), 8, 1, gone.shape().columns(), List.of(0), List.of());
      shard.commit(new Entry.Altered(1, 7, new Description.Dropped(), false));
      shard.mark(new Mark.Created(gone.with(namesake, List.of()), false, false, false, null));
    }
    FakeWorld world = new FakeWorld();
    world.write(List.of(admitted(gone, OLD), admitted(rest, REST)));
    world.lanes.put(gone.name(), List.of(shard.lane()));
    LaneProgress live = FakeWorld.lane(rest, 0, TableState.LIVE, 1);
    world.lanes.put(rest.name(), List.of(FakeWorld.with(live, TableState.PENDING, 3, 0)));
    List<Listing> listed =
        List.of(
            new Listing(gone.name(), 8, 1, 1, 0),
            new Listing(rest.name(), 7, 1, 1, 0, false, List.of(ROOT), REST));
    Departures departures =
        new Departures(new Placements(world, 1), world, new Sightings(world, world));

    departures.look(listed);
    world.merge();
    departures.look(listed);

    assertThat(departures.isExposed(rest.name())).isEqualTo(!logged);
  }

  private static TableRecord admitted(Capture leaf, Attachment attachment) {
    return TableRecord.of(leaf.placement(), false)
        .withRelation(7)
        .with(new Admission(7, attachment, List.of()))
        .withVersion(1);
  }

  private static boolean starts(TableName rootOfOlder, Attachment attachment) {
    return starts(rootOfOlder, OLD, TableState.LIVE, 3, attachment);
  }

  private static boolean starts(
      TableName rootOfOlder,
      Attachment ofOlder,
      TableState state,
      long rows,
      Attachment attachment) {
    return starts(
        leaf("older"), List.of(rootOfOlder), ofOlder, state, rows, attachment, 7, List.of());
  }

  private static boolean starts(
      Capture older,
      List<TableName> parentsOfOlder,
      Attachment ofOlder,
      TableState state,
      long rows,
      Attachment attachment,
      long listedRelation,
      List<LaneProgress> own) {
    LaneProgress reported =
        FakeWorld.with(FakeWorld.lane(older, 0, TableState.LIVE, 1), state, rows, 0);
    return starts(older, parentsOfOlder, ofOlder, reported, attachment, listedRelation, own);
  }

  private static boolean starts(
      Capture older,
      List<TableName> parentsOfOlder,
      Attachment ofOlder,
      LaneProgress reported,
      Attachment attachment,
      long listedRelation,
      List<LaneProgress> own) {
    Capture newer = leaf("orders_1");
    long relation = listedRelation == 8 ? 7 : 8;
    TableRecord record =
        TableRecord.of(newer.placement(), false)
            .withRelation(relation)
            .with(own.isEmpty() ? null : new Admission(relation, attachment, List.of()));
    FakeWorld world = new FakeWorld();
    world.reports = true;
    world.write(List.of(admitted(older, ofOlder), record.withVersion(1)));
    world.lanes.put(older.name(), List.of(reported));
    Listing stayer =
        new Listing(older.name(), listedRelation, 1, 1, 0, false, parentsOfOlder, ofOlder);
    Listing comer = new Listing(newer.name(), relation, 1, 1, 0, false, List.of(ROOT), attachment);

    Placements placements = new Placements(world, 1);
    Sightings sightings = new Sightings(world, world);
    Departures departures = new Departures(placements, world, sightings);
    sightings.listed(Map.of(stayer.name(), stayer, comer.name(), comer));
    departures.look(List.of(stayer, comer));
    sightings.mark();
    world.merge();
    Decision start = new Decision(newer.placement(), Fixtures.start(newer, 1, 0, false, 0, 0), 0);
    Families families = new Families(CONFIG, 1, placements.records());
    return new FamilyBarrier(
            placements, families, departures, world, sightings, new CatalogSight(world))
        .review(new PendingTable(comer, record, own, RequiredAction.START), start)
        .equals(start);
  }

  private static Capture leaf(String name) {
    Placement placement =
        new Placement(new TableName("public", name), "n.orders", true, List.of(0), List.of(ROOT));
    return Samples.capture(placement.inFamily(List.of(0), null), Format.DEBEZIUM);
  }
}
