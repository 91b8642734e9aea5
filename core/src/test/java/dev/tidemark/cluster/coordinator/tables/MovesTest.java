package dev.tidemark.cluster.coordinator.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.cluster.coordinator.tables.MarkChooser.Decision;
import dev.tidemark.merge.merger.MergerState;
import dev.tidemark.merge.merger.ScriptedMerger;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.LatestProgress;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.EventsTopic;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.output.Samples;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MovesTest {
  private static final long BASE = 250_000_000_000_000L;

  @Test
  void aMoveThatANewEpochHasCutShortGoesOnAboveItsBase() {
    Capture old = Samples.capture(Samples.placement("p", "t", 0), Format.DEBEZIUM);
    TableRecord record =
        TableRecord.of(old.placement(), false)
            .movedTo(old.placement(), TableRecord.Leaving.DELETE, 20_000_000_000L)
            .withRelation(7);
    FakeWorld world = new FakeWorld();
    world.write(List.of(record.withVersion(1)));
    Placements placements = new Placements(world, 1);
    Sightings sightings = new Sightings(world, world);
    Departures departures = new Departures(placements, world, sightings);
    Capture next = Samples.capture(record.placement(), Format.DEBEZIUM);
    Mark start = Fixtures.withSeqBase(Fixtures.start(next, 2, 0, false, 0, 0), BASE);

    Decision chosen =
        new Moves(placements, world, sightings, departures, null, 1)
            .review(new Decision(next.placement(), start, 0), _ -> Optional.empty());

    assertThat(((Mark.Created) chosen.mark()).namesake().earlySeqs().getFirst())
        .isGreaterThan(BASE);
  }

  @ParameterizedTest
  @CsvSource({"true, events, true", "false, , true", "false, other, true", "false, events, false"})
  void aMoveBeginsWithAGapUnlessTheFormerLaneHadTheSameEventsTopic(
      boolean isRefused, String formerTopic, boolean hasGap, @TempDir Path spills) {
    Capture old =
        Samples.capture(Samples.placement("p", "t", 0), Format.JSON)
            .withEvents(formerTopic == null ? null : eventsTopic(formerTopic));
    TableRecord record =
        TableRecord.of(old.placement(), false)
            .movedTo(old.placement().withTopic("p.own"), TableRecord.Leaving.DROP, 20_000_000_000L)
            .withRelation(7);
    FakeWorld world = new FakeWorld();
    world.write(List.of(record.withVersion(1)));
    LatestProgress progress = new LatestProgress();
    ScriptedMerger former = new ScriptedMerger(spills, MergerState.EMPTY);
    former.mark(
        isRefused ? new Mark.Refuse(old.placement(), 0, "refused", true) : former.startOf(old));
    progress.add(Fixtures.report(0, 2, 100, 7, 0, true, List.of(former.lane())));
    Placements placements = new Placements(world, 1);
    Sightings sightings = new Sightings(world, progress);
    Departures departures = new Departures(placements, progress, sightings);
    Capture next =
        Samples.capture(record.placement(), Format.JSON).withEvents(eventsTopic("events"));
    ScriptedMerger shard = new ScriptedMerger(spills, MergerState.EMPTY);

    shard.mark(
        new Moves(placements, progress, sightings, departures, null, 1)
            .review(new Decision(next.placement(), shard.startOf(next), 0), _ -> Optional.empty())
            .mark());

    assertThat(shard.events.stream().anyMatch(event -> event.startsWith("gap"))).isEqualTo(hasGap);
  }

  /** The report that new-epoch writes lacks a debt whose lane had emitted nothing. */
  @Test
  void aMoveDoesNotEndBeforeABlankShardHasReportedItsDebts() {
    Placement old = Samples.placement("p", "t", 0);
    TableRecord record =
        TableRecord.of(old, false)
            .movedTo(old.withTopic("p.own"), TableRecord.Leaving.DROP, 20_000_000_000L)
            .withRelation(7);
    FakeWorld world = new FakeWorld();
    world.write(List.of(record.withVersion(1)));
    Capture next = Samples.capture(record.placement(), Format.DEBEZIUM);
    List<LaneProgress> joined = List.of(FakeWorld.lane(next, 0, TableState.PENDING, 0));
    LatestProgress progress = new LatestProgress();
    Placements placements = new Placements(world, 1);
    Sightings sightings = new Sightings(world, progress);
    Departures departures = new Departures(placements, progress, sightings);
    Moves moves = new Moves(placements, progress, sightings, departures, null, 1);

    progress.add(ShardProgress.none(0).blank(2, 0, joined));
    moves.finish(new Cooldowns(progress));
    assertThat(placements.isLeaving(old.table())).isTrue();

    progress.add(Fixtures.report(0, 2, 100, 7, 0, true, joined));
    moves.finish(new Cooldowns(progress));
    assertThat(placements.isLeaving(old.table())).isFalse();
  }

  private static EventsTopic eventsTopic(String name) {
    return new EventsTopic(name, false, Format.JSON, false, false, false, null, false);
  }
}
