package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.load.Layout;
import dev.tidemark.load.RowShape;
import dev.tidemark.load.Table;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource;
import dev.tidemark.testing.TopicAccess;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;

class TieIT {
  private static final Table TIE = new Table("tie", RowShape.SCAN, Layout.TIE, 3_000_000, 1);

  @ParameterizedTest
  @EnumSource
  void copiesThreeMillionRowsWithOneChunkValueWhileRowsMove(TestSource.Kind kind) {
    try (Rig rig = Rig.on(kind).tables(TIE).heapMegabytes(256).build()) {
      if (rig.source() instanceof TestPostgres postgres) {
        postgres.server().hidePages();
      }
      rig.startLoad(2_000);
      rig.startNodes();
      assertThat(rig.assertExact().rows()).isGreaterThan(3_290_000);

      TopicAccess topics = new TopicAccess(rig);
      Set<String> moves = new HashSet<>();
      topics.forEach(Rig.NAME + ".early", record -> moves.add(moveOf(record)));
      assertThat(moves).contains("into the tie", "out of the tie", "up", "down");
      Set<String> halves = new HashSet<>();
      topics.forEach(
          TopicAccess.of(TIE),
          record -> {
            if (record.has("origin")) {
              halves.add(record.get("origin").asString() + " " + record.get("op").asString());
            }
          });
      assertThat(halves).containsExactlyInAnyOrder("boundary insert", "boundary delete");
    }
  }

  @Test
  void copiesThemByPageWhereTheSourceTellsPages() {
    try (Rig rig = Rig.on(TestSource.Kind.POSTGRES).tables(TIE).heapMegabytes(256).build()) {
      rig.startLoad(2_000);
      rig.startNodes();
      rig.watch()
          .await(
              "the copy goes by page",
              () -> rig.watch().lanes(TIE).stream().anyMatch(LaneProgress::byPage));

      assertThat(rig.assertExact().rows()).isGreaterThan(3_290_000);
    }
  }

  private static String moveOf(JsonNode record) {
    long from = record.at("/before/id").asLong(-1);
    long to = record.at("/after/id").asLong(-1);
    if (from < 0 || to < 0 || from == to) {
      return "none";
    }
    if (from == TIE.crowdedId() || to == TIE.crowdedId()) {
      return to == TIE.crowdedId() ? "into the tie" : "out of the tie";
    }
    return from < to ? "up" : "down";
  }
}
