package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.load.Layout;
import dev.tidemark.load.RowShape;
import dev.tidemark.load.Table;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestSource.Kind;
import org.junit.jupiter.api.Test;

class IdenticalRowsIT {
  private static final int COPIES = 300_000;
  private static final Table PILE = new Table("pile", RowShape.SCAN, Layout.PILE, COPIES, 1);

  @Test
  void aDebeziumRowThatComesInPartsIsExactThoughCopiesAreDeletedAndEveryNodeDies() {
    try (Rig rig =
        Rig.on(Kind.STORE)
            .tables(PILE)
            .nodes(1)
            .set("output.format", "debezium")
            .set("copy.chunk_mb", 0.03)
            .build()) {
      rig.startLoad(500);
      rig.startNodes();
      rig.watch().await("several parts have come", () -> emittedAhead(rig) > 10_000);
      rig.killNodes();
      assertThat(emittedAhead(rig)).isLessThan(COPIES * 9L / 10);

      rig.startNodes();
      rig.assertExact();
    }
  }

  /** The rows in the output beyond those of whole chunks. */
  private static long emittedAhead(Rig rig) {
    return rig.watch().lanes(PILE).stream()
        .mapToLong(lane -> lane.digest().rows() - lane.copiedRows())
        .sum();
  }
}
