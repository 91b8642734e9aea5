package dev.tidemark.merge.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.table.Format;
import dev.tidemark.output.Lane;
import dev.tidemark.output.Samples;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A tail of an update, a delete and its tombstone at the offsets 10 to 12, after compaction. */
class CompactedTailTest {
  private static final Destination TOPIC = new Destination("p.public.t", 0);

  private final Lane lane =
      new Lane(Samples.capture(Samples.placement("p", "t", 0), Format.DEBEZIUM), 0);
  private final TailScan scan = new TailScan(1, 2, List.of(1L), new Offsets.Next(1, 10));

  @Test
  void aTombstoneStandsForTheDeleteThatItReplaced() {
    scan.begin(10);
    scan.record(12, 1, "public.t", 6, 60, 1);
    Tails tails = fence();
    assertThat(replay(tails)).containsExactly(false, false, false, true);
    assertThat(tails.broken()).isEmpty();
  }

  @Test
  void aTailWhoseLastTombstoneHasExpiredIsNotWrittenAgain() {
    scan.begin(10);
    scan.record(10, 1, "public.t", 5, 50, 0);
    Tails tails = fence();
    assertThat(replay(tails)).containsOnly(false);
    assertThat(tails.broken()).containsExactly("public.t");
  }

  /** A lost marker let the earlier owner write on, and that was deleted before the second read. */
  @Test
  void aRecordThatWasReadBeforeADeletionIsNotTakenForTheLast() {
    scan.begin(10);
    scan.record(10, 1, "public.t", 5, 50, 0);
    scan.begin(13);
    Tails tails = fence();
    assertThat(replay(tails)).containsOnly(false);
    assertThat(tails.broken()).containsExactly("public.t");
  }

  private Tails fence() {
    scan.marker(13, 1, 2, true);
    return new Tails(Map.of(TOPIC, scan), Holes.NONE, 100);
  }

  private List<Boolean> replay(Tails tails) {
    return List.of(5, 6, 6, 7).stream()
        .map(seq -> tails.admits(TOPIC, lane, seq, 10L * seq))
        .toList();
  }
}
