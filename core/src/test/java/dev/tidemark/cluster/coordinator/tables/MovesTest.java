package dev.tidemark.cluster.coordinator.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.cluster.coordinator.tables.MarkChooser.Decision;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.output.Samples;
import java.util.List;
import org.junit.jupiter.api.Test;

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
            .review(new Decision(next.placement(), start, 0));

    assertThat(((Mark.Created) chosen.mark()).namesake().earlySeqs().getFirst())
        .isGreaterThan(BASE);
  }
}
