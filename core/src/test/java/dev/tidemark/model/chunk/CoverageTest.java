package dev.tidemark.model.chunk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.Image;
import dev.tidemark.model.row.RowHasher;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class CoverageTest {
  private static final int VALUES = 8;
  private static final int BUCKETS = 4;
  private static final long BUCKET = RowHasher.LIMIT / BUCKETS;

  private final ValueAxis axis = axis(Column.Order.NUMBER);

  @Test
  void agreesWithAGridOfCells() {
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      Coverage coverage = new Coverage(axis, List.of());
      Set<List<Integer>> covered = new HashSet<>();
      while (!coverage.isComplete()) {
        int from = random.nextInt(VALUES);
        int to = Math.min(VALUES, from + 1 + random.nextInt(3));
        int low = random.nextInt(BUCKETS);
        int high = low + 1 + random.nextInt(BUCKETS - low);
        Chunk chunk = new Chunk(new Range(bound(from), bound(to)), low * BUCKET, high * BUCKET);
        Set<List<Integer>> cells = cells(from, to, low, high);
        assertThat(coverage.admits(chunk)).isEqualTo(Collections.disjoint(cells, covered));
        if (coverage.admits(chunk)) {
          coverage.add(chunk);
          covered.addAll(cells);
          assertCovers(new Coverage(axis, coverage.covered()), covered);
        }
      }
      assertThat(covered).hasSize(VALUES * BUCKETS);
      assertThat(coverage.uncovered(Map.of())).isEmpty();
    }
  }

  @Test
  void aMillionChunksLeaveAsManyPiecesAsThereAreReaders() {
    Coverage coverage = new Coverage(axis, List.of());
    int readers = 100;
    int each = 10_000;
    for (int step = 0; step < each - 1; step++) {
      for (int reader = 0; reader < readers; reader++) {
        int from = reader * each + step;
        coverage.add(Chunk.of(new Range(List.of("" + from), List.of("" + (from + 1)))));
      }
    }
    assertThat(coverage.covered()).hasSize(readers);
  }

  @Test
  void ordersNumbersAndDatesAsTheSourceDoes() {
    assertRising(Column.Order.NUMBER, "-Infinity", "-1e+30", "-2", "0.5", "10", "Infinity", "NaN");
    assertRising(
        Column.Order.CALENDAR,
        "-infinity",
        "0044-03-15 00:00:00+00 BC",
        "0001-01-01 00:00:00+00 BC",
        "2027-01-05 10:00:00+00",
        "2027-01-05 10:00:00.1+00",
        "2027-01-05 10:00:00.15+00",
        "10000-01-01 00:00:00+00",
        "infinity");
    assertThat(axis.at(List.of("1.0"))).isEqualByComparingTo(axis.at(List.of("1.00")));
    assertThatThrownBy(() -> axis.at(List.of("x"))).isInstanceOf(UnorderedValueException.class);
  }

  private static void assertRising(Column.Order order, String... values) {
    List<Point> points = Arrays.stream(values).map(v -> axis(order).at(List.of(v))).toList();
    assertThat(new TreeSet<>(points)).containsExactlyElementsOf(points);
  }

  /** Value 0 stands for NULL. */
  private static void assertCovers(Coverage coverage, Set<List<Integer>> covered) {
    for (List<Integer> cell : cells(0, VALUES, 0, BUCKETS)) {
      Slice image = Image.of(bound(cell.get(0)));
      assertThat(coverage.contains(image, cell.get(1) * BUCKET)).isEqualTo(covered.contains(cell));
    }
  }

  private static Set<List<Integer>> cells(int from, int to, int low, int high) {
    Set<List<Integer>> cells = new HashSet<>();
    for (int value = from; value < to; value++) {
      for (int bucket = low; bucket < high; bucket++) {
        cells.add(List.of(value, bucket));
      }
    }
    return cells;
  }

  private static List<String> bound(int value) {
    return value == 0 || value == VALUES ? List.of() : List.of("" + value);
  }

  private static ValueAxis axis(Column.Order order) {
    Column column = new Column("c", "type", Column.Kind.TEXT, order, true, List.of());
    Shape shape = new Shape(new TableName("s", "t"), 1, 1, List.of(column), List.of(), List.of());
    return new ValueAxis(shape, List.of(0));
  }
}
