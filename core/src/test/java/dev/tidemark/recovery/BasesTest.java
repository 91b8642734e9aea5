package dev.tidemark.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.output.Samples;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BasesTest {
  private static final long NOW = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();

  @ParameterizedTest
  @ValueSource(longs = {-7_200_000, -1, 0, 1, 1000, 7_200_000})
  void aBaseClearsTheLastAndItsTailWhateverTheClockSays(long laterMillis) {
    long last = Bases.seq(List.of(), 0, NOW);

    assertThat(Bases.seq(List.of(), last, NOW + laterMillis))
        .isGreaterThanOrEqualTo(last + 1_000_000);
  }

  @Test
  void withNothingStoredItClearsWhatAnyLaneCanHaveEmittedSince() {
    assertThat(Bases.seq(List.of(), 0, NOW + 1000) - Bases.seq(List.of(), 0, NOW))
        .isEqualTo(4_000_000);
  }

  @Test
  void aNewBaseClearsOneThatOnlyTheSourceKnowsThoughTheClockIsBehind() {
    AtomicLong kept = new AtomicLong();
    LongUnaryOperator source = base -> kept.accumulateAndGet(base, Math::max);
    long forgotten = Bases.choose(source, List.of(), 0, NOW + 7_200_000);

    assertThat(Bases.choose(source, List.of(), 0, NOW)).isGreaterThan(forgotten + 1_000_000);
  }

  @Test
  @KnownIssue(
      "seqs go back if Kafka and the source are both restored to before a base from a fast clock")
  void aNewBaseClearsOneThatTheSourceHasLostToo() {
    AtomicLong kept = new AtomicLong();
    LongUnaryOperator source = base -> kept.accumulateAndGet(base, Math::max);
    long backup = kept.get();
    long forgotten = Bases.choose(source, List.of(), 0, NOW + 7_200_000);
    kept.set(backup);

    assertThat(Bases.choose(source, List.of(), 0, NOW)).isGreaterThan(forgotten);
  }

  @Test
  void jsonNumbersHoldItForDecades() {
    long late = Instant.parse("2090-01-01T00:00:00Z").toEpochMilli();

    assertThat(Bases.seq(List.of(), 0, late)).isLessThan(1L << 53);
  }

  @Test
  void aLaneMayHaveParkedItsDeletesSinceItsReport() {
    Placement table = new Placement(new TableName("public", "t"), "p.t", false, List.of(0, 1));
    LaneProgress live = Samples.live(Samples.capture(table, Format.DEBEZIUM), 9);
    List<LaneProgress> lanes = List.of(live.parkedSince(null, 400, 10, "denied"), live);

    assertThat(Bases.freshCopy(table, 450, lanes, 5000, false).delivered())
        .extracting(Tombstone.Kept::seq)
        .containsExactly(0L, 9L);
    assertThat(Bases.freshCopy(table, 450, List.of(live), 0, false).delivered()).isEmpty();
  }

  /** That lane may have parked records of any position that its shard had yet to reach. */
  @Test
  void parkedRecordsAreGivenUpFromWhereTheSlowestShardHadReported() {
    Placement table = new Placement(new TableName("public", "t"), "p.t", false, List.of(0, 1));
    LaneProgress live = Samples.live(Samples.capture(table, Format.JSON), 1);
    List<LaneProgress> lanes = List.of(live.parkedSince(live, 400, 10, "denied"));

    assertThat(Bases.freshCopy(table, 230, lanes, 5000, false).parkedPos()).isEqualTo(230);
    assertThat(Bases.freshCopy(table, 450, lanes, 5000, false).parkedPos()).isEqualTo(400);
    assertThat(Bases.freshCopy(table, 230, List.of(live), 5000, false).parkedPos()).isNull();
  }

  @Test
  void anEpochIsAboveAllThatIsFoundAndAboveAnyThatIsForgotten() {
    int first = Bases.epoch(1, NOW);

    assertThat(Bases.epoch(first, NOW)).isEqualTo(first + 1);
    assertThat(Bases.epoch(1, NOW + 60_000)).isGreaterThan(first);
  }
}
