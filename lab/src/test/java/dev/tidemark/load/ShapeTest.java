package dev.tidemark.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.Image;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ShapeTest {
  @Test
  void tidewaterHasUnevenTablesOfWhich700AreKeyless() {
    List<Table> tables = Tidewater.tables(4_000, 10_000_000);
    assertThat(tables.stream().map(Table::name).distinct()).hasSize(4_000);
    assertThat(tables.stream().filter(table -> table.layout() != Layout.KEYED)).hasSize(700);
    var rows = tables.stream().mapToLong(Table::rows).summaryStatistics();
    assertThat(rows.getSum()).isBetween(9_990_000L, 10_010_000L);
    assertThat(rows.getMax()).isGreaterThan(10_000 * rows.getMin());
    assertThat(tables.getFirst().weight() / tables.getLast().weight()).isBetween(3_999.0, 4_001.0);
  }

  @Test
  void theHardCasesHaveTheirFullSize() {
    List<Table> cases = Tidewater.hardCases(1);
    assertThat(counts(cases.get(0)).values()).anyMatch(copies -> copies >= 200_000);
    Table tie = cases.get(1);
    Rows rows = new Rows(1);
    Slice id = Slice.utf8(Long.toString(tie.crowdedId()));
    assertThat(
            LongStream.range(0, tie.filledRows())
                .filter(n -> id.equals(Image.cell(rows.initial(tie, n), 0)))
                .count())
        .isBetween(3_000_000L, 3_000_001L);
  }

  @Test
  void onlyRepeatingLayoutsHaveDuplicates() {
    Map<Slice, Long> orders = counts(new Table("t", RowShape.ORDER, Layout.DISTINCT, 9_000, 1));
    assertThat(orders).hasSize(9_000);
    assertThat(orders.keySet()).allMatch(image -> image.length() > 190 && image.length() < 225);
    assertThat(counts(new Table("t", RowShape.SCAN, Layout.REPEATING, 9_000, 1)))
        .hasSizeBetween(2_700, 3_000);
  }

  @Test
  void theSeedDecidesTheTransactions() {
    List<Table> tables = Tidewater.tables(40, 4_000);
    assertThat(writes(tables, 7)).isEqualTo(writes(tables, 7)).isNotEqualTo(writes(tables, 8));
  }

  @Test
  void rowsMoveIntoAndOutOfTheTieAndBothWaysElsewhere() {
    Table tie = Tidewater.hardCases(0.01).get(1);
    Set<String> moves = new HashSet<>();
    for (Write write : writes(List.of(tie), 1)) {
      if (write instanceof Write.Update update && update.setColumn() == RowShape.ID) {
        String kind =
            update.value() == tie.crowdedId()
                ? "out"
                : update.setValue() == tie.crowdedId() ? "in" : "across";
        moves.add(kind + (update.setValue() > update.value() ? " up" : " down"));
      }
    }
    assertThat(moves)
        .containsExactlyInAnyOrder(
            "out up", "out down", "in up", "in down", "across up", "across down");
  }

  private static List<Write> writes(List<Table> tables, long seed) {
    return Script.deal(tables, 4, seed, 0).stream()
        .flatMap(script -> Stream.generate(script::next).limit(100))
        .flatMap(List::stream)
        .toList();
  }

  private static Map<Slice, Long> counts(Table table) {
    Rows rows = new Rows(1);
    return LongStream.range(0, table.filledRows())
        .mapToObj(number -> Slice.of(rows.initial(table, number).toArray()))
        .collect(Collectors.groupingBy(image -> image, Collectors.counting()));
  }
}
