package dev.tidemark.cluster.coordinator.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.TableException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ChunkColumnsTest {
  private static final int ID = 0;
  private static final int DEPOT = 1;
  private static final int NULLABLE = 2;
  private static final int UNORDERED = 3;

  private static Column column(String name, Column.Order order, boolean nullable) {
    return new Column(name, "type", Column.Kind.TEXT, order, nullable, List.of());
  }

  private static List<Integer> choose(
      @Nullable String configured, List<Integer> key, List<List<Integer>> indexes) {
    List<Column> columns =
        List.of(
            column("id", Column.Order.NUMBER, false),
            column("depot", Column.Order.NUMBER, false),
            column("seen", Column.Order.CALENDAR, true),
            column("note", Column.Order.NONE, false));
    Shape shape = new Shape(new TableName("public", "t"), 1, 1, columns, key, indexes);
    return ChunkColumns.choose(shape, Optional.ofNullable(configured));
  }

  @Test
  void theKeyComesFirst() {
    assertThat(choose(null, List.of(ID), List.of(List.of(DEPOT, ID), List.of(ID))))
        .containsExactly(ID);
    assertThat(choose(null, List.of(ID), List.of())).isEmpty();
    assertThat(choose(null, List.of(DEPOT, ID), List.of(List.of(DEPOT, ID))))
        .containsExactly(DEPOT, ID);
  }

  @Test
  void aPrefixEndsAtAColumnThatIsNullableOrUnordered() {
    assertThat(choose(null, List.of(), List.of(List.of(DEPOT, UNORDERED, ID))))
        .containsExactly(DEPOT);
    assertThat(choose(null, List.of(), List.of(List.of(DEPOT, NULLABLE)))).containsExactly(DEPOT);
    assertThat(choose(null, List.of(), List.of(List.of(NULLABLE, ID)))).containsExactly(NULLABLE);
  }

  @Test
  void anUnorderedKeyGivesWayToTheBestIndex() {
    assertThat(choose(null, List.of(UNORDERED), List.of(List.of(NULLABLE), List.of(DEPOT))))
        .containsExactly(DEPOT);
    assertThat(choose(null, List.of(UNORDERED), List.of())).isEmpty();
  }

  @Test
  void aConfiguredColumnNeedsAnIndexOrTheTableIsScannedOnce() {
    assertThat(choose("seen", List.of(ID), List.of(List.of(NULLABLE)))).containsExactly(NULLABLE);
    assertThat(choose("depot", List.of(ID), List.of(List.of(ID, DEPOT)))).isEmpty();
  }

  @Test
  void aConfiguredColumnThatIsMissingIsNamed() {
    assertThatThrownBy(() -> choose("dpot", List.of(ID), List.of()))
        .isInstanceOf(TableException.class)
        .hasMessageContaining("\"dpot\"");
  }
}
