package dev.tidemark.merge.merger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.output.Lane;
import dev.tidemark.output.Samples;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A retraction's marks name only their own shard, which would make any lane the first. */
class LanesTest {
  private static final Placement TABLE = Samples.placement("p", "t", 5, 3, 4);

  private final Lanes lanes =
      new Lanes(new ShardContext(4, null, null, null, null, MergerState.EMPTY), List.of());

  @Test
  void aRetractionGoesToThePartitionThatHasTheRows() {
    lanes.of(TABLE, 2).setTable(Samples.capture(TABLE, Format.DEBEZIUM));

    assertThat(partition(lanes.of(TABLE.only(4, 2), 0).table().early())).isEqualTo(2);
  }

  @Test
  void aRetractionGoesToThePartitionWithTheRowsIfAnEarlierOneCameBeforeTheTablesStart() {
    lanes.of(TABLE.only(4, 2), 0);
    lanes.of(TABLE, 2).setTable(Samples.capture(TABLE, Format.DEBEZIUM));

    assertThat(partition(lanes.of(TABLE.only(4, 2), 0).table().early())).isEqualTo(2);
  }

  private static int partition(Lane lane) {
    return lane.capture().placement().partition(lane.index());
  }
}
