package dev.tidemark.cluster.coordinator.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.config.Config;
import dev.tidemark.merge.merger.MergerState;
import dev.tidemark.merge.merger.ScriptedMerger;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Mark.Retire.Cause;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Attachment;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.output.Samples;
import dev.tidemark.source.Session.Listing;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A debezium partition has retired from its root's topic, and comes back there. */
class LeftRowsTest {
  private static final TableName OLD = new TableName("public", "old");
  private static final TableName RENAMED = new TableName("public", "renamed");

  private final FakeWorld world = new FakeWorld();
  private TableReconciler reconciler = coordinator("");
  private long nowMillis;

  @TempDir private Path spills;

  @BeforeEach
  void start() {
    world.reports = true;
    list(OLD);
    assertThat(looks()).singleElement().isInstanceOf(Mark.Start.class);
  }

  @Test
  void aLeftOutPartitionThatIsRenamedAndIncludedStops() {
    leaveOut(3);
    list(RENAMED);
    assertStops();
  }

  @Test
  void aLeftOutPartitionThatIsRenamedAfterANewEpochStops() {
    leaveOut(3);
    world.endedLanes.addAll(world.lanes.remove(OLD));
    TableRecord record = world.tables().get(OLD);
    world.write(List.of(record.withoutRelations().withVersion(record.version() + 1)));
    looks();
    list(RENAMED);
    assertStops();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aLeftOutPartitionThatIsRenamedStopsThoughNewEpochsHaveLeftOnlyAClosedLane(int epochs) {
    leaveOut(3);
    LaneProgress ended = world.lanes.get(OLD).getFirst();
    world.endedLanes.add(ended);
    ScriptedMerger shard = new ScriptedMerger(spills, MergerState.EMPTY);
    shard.mark(new Mark.Revive(ended.raise(Tombstone.of(ended.placement(), List.of()))));
    shard.mark(new Mark.Retire(ended.placement(), Long.MAX_VALUE, false, Cause.KEPT));
    world.endedLanes.addAll(Collections.nCopies(epochs - 1, shard.lane()));
    world.lanes.put(OLD, List.of(shard.lane()));
    list(RENAMED);
    assertStops();
  }

  @Test
  void aLeftOutPartitionThatIsRenamedBeforeItHasRetiredStops() {
    reconciler = coordinator("source.exclude = ['public.old']");
    world.lanes.put(OLD, List.of(FakeWorld.with(retired(3), TableState.PENDING, 3, 0)));
    list(RENAMED);
    world.frozenTables.add(OLD);
    assertThat(looks()).filteredOn(Mark.Refuse.class::isInstance).hasSize(1);
  }

  @Test
  void aLeftOutPartitionThatIsRenamedWithADebtStops() {
    leaveOut(3);
    world.lanes.put(OLD, List.of(LaneProgress.ofDoubt(retired(3).placement(), 0)));
    world.frozenTables.add(OLD);
    list(RENAMED);
    assertThat(looks()).filteredOn(Mark.Refuse.class::isInstance).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"8, 3, true", "9, 3, false", "8, 0, false"})
  void aPartitionThatANewEpochSuspectsStopsWhileTheRowsAreThere(
      long suspect, int rows, boolean stops) {
    leaveOut(rows);
    world.endedLanes.addAll(world.lanes.remove(OLD));
    TableRecord record = world.tables().get(OLD);
    var suspects = new TableRecord.Suspects(record.placement().topic(), List.of(suspect));
    world.write(
        List.of(record.withoutRelations().suspecting(suspects).withVersion(record.version() + 1)));
    list(RENAMED, 8);

    assertThat(looks())
        .filteredOn(mark -> mark.placement().table().equals(RENAMED))
        .singleElement()
        .isInstanceOf(stops ? Mark.Refuse.class : Mark.Start.class);
  }

  @Test
  void aRenamedPartitionIsNotRefusedForRowsThatALostHistoryHasMadeADebt() {
    world.endedLanes.add(FakeWorld.with(retired(3), TableState.PENDING, 3, 0));
    world.lanes.remove(OLD);
    world.frozenTables.add(OLD);
    list(RENAMED);

    assertThat(looks()).noneMatch(Mark.Refuse.class::isInstance);
  }

  @Test
  void aLeftOutPartitionWithNoRowsMayBeRenamed() {
    leaveOut(0);
    list(RENAMED);
    assertThat(looks()).singleElement().isInstanceOf(Mark.Start.class);
  }

  @Test
  void theRemedyStartsThePartitionUnderItsFormerName() {
    leaveOut(3);
    list(RENAMED);
    assertStops();
    list(OLD);
    reconciler = coordinator("");
    assertThat(looks())
        .filteredOn(Mark.Start.class::isInstance)
        .map(mark -> mark.placement().table())
        .containsExactly(OLD);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void aNameThatMovesBackCountsTheRowsThatItHasLeft(int rows) {
    LaneProgress ended = retired(rows);
    world.endedLanes.add(ended);

    assertThat(movedBackTo(ended.placement()).kept())
        .isEqualTo(rows == 0 ? List.of() : List.of(new Tombstone.Kept(0, 1, 2000, ended.digest())));
  }

  /** In a family, a namesake that comes before the name is forgotten moves to new lanes. */
  @ParameterizedTest
  @CsvSource({
    "ignore, PENDING, DROP, 1",
    "delete, PENDING, DROP, 0",
    "delete, RETIRED, ABANDON, 1"
  })
  void aNamesakeThatComesAtOnceCountsTheRowsThatStay(
      String onDrop, TableState state, TableRecord.Leaving leaving, int closedLanes) {
    reconciler = coordinator("tables.'public.root'.on_drop = '%s'".formatted(onDrop));
    looks();
    world.lanes.put(OLD, List.of(FakeWorld.with(retired(3), state, 3, 0)));
    world.frozenTables.add(OLD);
    list(OLD, 8);
    looks();

    TableRecord moved = world.tables().get(OLD);
    assertThat(moved.leaving()).isEqualTo(leaving);
    assertThat(moved.tombstone().kept()).hasSize(closedLanes);
  }

  @ParameterizedTest
  @CsvSource({"ignore, 1", "delete, 0"})
  void aNamesakeCountsTheRowsOfADebtThatWillStay(String onDrop, int closedLanes) {
    reconciler = coordinator("tables.'public.root'.on_drop = '%s'".formatted(onDrop));
    looks();
    world.lanes.put(OLD, List.of(LaneProgress.ofDoubt(retired(3).placement(), 0)));
    world.frozenTables.add(OLD);
    list(OLD, 8);
    looks();

    assertThat(world.tables().get(OLD).tombstone().kept()).hasSize(closedLanes);
  }

  @Test
  void aNameThatMovesBackIsClosedThoughALostHistoryCutItsClosedLaneOff() {
    LaneProgress ended = retired(3);
    ScriptedMerger shard = new ScriptedMerger(spills, MergerState.EMPTY);
    shard.mark(new Mark.Revive(ended.raise(Tombstone.of(ended.placement(), List.of()))));
    world.endedLanes.add(shard.lane().cutOff(100, TableState.PENDING, "", false));

    assertThat(movedBackTo(ended.placement()).kept()).hasSize(1);
  }

  @Test
  void aNameThatMovesWithinItsTopicStaysClosedThoughANewEpochHasLeftItNoLane() {
    LaneProgress ended = retired(3);
    Placement old = ended.placement();
    TableRecord closed = world.tables().get(OLD).buried(ended.raise(Tombstone.of(old, List.of())));
    world.lanes.remove(OLD);

    TableRecord moved =
        new LeftRows(new Placements(world, 1), world)
            .inherit(closed, closed.movedTo(old, TableRecord.Leaving.DELETE, 2000), config(""));

    assertThat(moved.tombstone().kept())
        .containsExactly(new Tombstone.Kept(0, 1, 2000, ended.digest()));
  }

  /** What the name's lanes go on from, once it has left this placement's topic and come back. */
  private Tombstone movedBackTo(Placement old) {
    TableRecord away =
        world
            .tables()
            .get(OLD)
            .movedTo(old.withTopic("n.own"), TableRecord.Leaving.DROP, 1000)
            .arrived();
    return new LeftRows(new Placements(world, 1), world)
        .inherit(away, away.movedTo(old, TableRecord.Leaving.DELETE, 2000), config(""))
        .tombstone();
  }

  private void assertStops() {
    assertThat(looks())
        .singleElement()
        .isInstanceOfSatisfying(
            Mark.Refuse.class,
            mark -> assertThat(mark.reason()).contains("left rows in n.public.root as public.old"));
  }

  private void leaveOut(int rows) {
    reconciler = coordinator("source.exclude = ['public.old']");
    world.lanes.put(OLD, List.of(retired(rows)));
    assertThat(looks()).isEmpty();
  }

  private LaneProgress retired(int rows) {
    return FakeWorld.with(world.lanes.get(OLD).getFirst(), TableState.RETIRED, rows, 0);
  }

  private void list(TableName name) {
    list(name, 7);
  }

  private void list(TableName name, long relation) {
    Attachment attached = new Attachment(100, "a", false, true);
    List<TableName> parents = List.of(new TableName("public", "root"));
    var columns = List.of(Samples.column("id", "integer").withId(1));
    world.tables.clear();
    world.tables.put(name, new Listing(name, relation, 1, 1, 0, false, parents, attached));
    world.shapes.put(
        name,
        new Shape(name, relation, 1, columns, List.of(0), List.of()).withAttachment(attached));
  }

  private List<Mark.ForTable> looks() {
    return IntStream.range(0, 6)
        .mapToObj(_ -> {
          reconciler.step(nowMillis += 5000);
          world.heartbeat();
          return world.merge();
        })
        .flatMap(List::stream)
        .toList();
  }

  private TableReconciler coordinator(String more) {
    return new TableReconciler(world, config(more), 1, world, world, world);
  }

  private static Config config(String more) {
    String config =
        """
        name = 'n'
        kafka.bootstrap = 'k:1'
        source.url = 'store://s:1'
        output.format = 'debezium'
        output.topic = 'n.{root}'
        """;
    return Config.parse(config + more);
  }
}
