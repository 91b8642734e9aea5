package dev.tidemark.model.chunk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.row.RowHasher;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class CopyMapTest {
  private static final Column ID =
      new Column("id", "bigint", Column.Kind.INTEGER, Column.Order.NUMBER, false, List.of());
  private static final ValueAxis PLANE =
      new ValueAxis(
          new Shape(new TableName("public", "t"), 1, 1, List.of(ID), List.of(), List.of()),
          List.of(0));

  @Test
  void showsEachRegionsState() {
    List<Chunk> covered = List.of(Chunk.of(range("10", "25")), Chunk.of(range("30", "35")));
    assertThat(draw(List.of("10", "20", "30"), covered, range("25", "30")))
        .isEqualTo(".".repeat(16) + "#".repeat(16) + ">".repeat(16) + "+".repeat(16));
  }

  @Test
  void spreadsOneScanAlongItsHashes() {
    List<Chunk> covered = List.of(new Chunk(Range.ALL, 0, RowHasher.LIMIT / 4));
    assertThat(draw(List.of(), covered, Range.ALL)).isEqualTo("#".repeat(16) + ">".repeat(48));
  }

  @Test
  void takesOneCellForAnUntouchedTable() {
    assertThat(draw(List.of("10", "20"), List.of())).isEqualTo(".");
  }

  private static String draw(List<String> bounds, List<Chunk> covered, Range... windows) {
    Map<Point, List<String>> points = new TreeMap<>();
    bounds.forEach(bound -> points.put(PLANE.at(List.of(bound)), List.of(bound)));
    List<Chunk> uncovered = new Coverage(PLANE, covered).uncovered(points);
    return CopyMap.draw(PLANE, List.copyOf(points.keySet()), uncovered, List.of(windows));
  }

  private static Range range(String from, String to) {
    return new Range(List.of(from), List.of(to));
  }
}
