package dev.tidemark.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.table.TableRecord;
import dev.tidemark.output.Samples;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A table was dropped as it moved from shard 0 to shard 1. */
class EndingsTest {
  private static final TableRecord MOVING =
      TableRecord.of(Samples.placement("p", "t", 0), false)
          .movedTo(Samples.placement("p", "t", 1), TableRecord.Leaving.DELETE, 0)
          .withRelation(7);

  /** No mark goes to a buried table, so its old lane would keep its rows and hold its family up. */
  @Test
  void itStaysWhileItsOldShardHasYetToRetireIt() {
    assertThat(isBuriedWith(List.of(1))).isFalse();
  }

  @Test
  void itIsBuriedIfBothStartBlank() {
    assertThat(isBuriedWith(List.of(0, 1))).isTrue();
  }

  private static boolean isBuriedWith(List<Integer> blank) {
    Endings endings = new Endings(blank, Set.of(), Map.of(), List.of());
    return MOVING.buried(endings.tombstones(List.of(MOVING), List.of()).getFirst()).isBuried();
  }
}
