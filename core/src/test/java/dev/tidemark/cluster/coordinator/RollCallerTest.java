package dev.tidemark.cluster.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.row.Digest;
import dev.tidemark.model.table.Placement;
import dev.tidemark.output.Samples;
import dev.tidemark.source.Session.Listing;
import org.junit.jupiter.api.Test;

/** A report trails the log, so it speaks only for the relation that it names. */
class RollCallerTest {
  private static final Placement PLACEMENT = Samples.placement("p", "t", 0);
  private static final Listing TABLE = new Listing(PLACEMENT.table(), 7, 0, 0, 0);

  @Test
  void aFailureDoesNotAccountForATableThatMayHaveTakenTheNameSince() {
    assertThat(RollCaller.accountsFor(failed(7), TABLE)).isTrue();
    assertThat(RollCaller.accountsFor(failed(6), TABLE)).isFalse();
    assertThat(RollCaller.accountsFor(failed(0), TABLE)).isFalse();
  }

  private static LaneProgress failed(long relation) {
    return new LaneProgress(
        PLACEMENT,
        0,
        TableState.FAILED,
        relation,
        0,
        null,
        5,
        0,
        0,
        1,
        Digest.EMPTY,
        null,
        0,
        0,
        0,
        false,
        false,
        "refused",
        true,
        null,
        null,
        "",
        0);
  }
}
