package dev.tidemark.model.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.Image;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A key's lane depends on nothing but its values, and no row moves once it has been emitted. */
class RowHashesTest {
  private static final TableName NAME = new TableName("s", "t");
  private static final int LANES = 7;
  private static final Placement PLACEMENT =
      new Placement(NAME, "t", false, IntStream.range(0, LANES).boxed().toList());

  @Test
  void theOrderOfAKeysColumnsDoesNotCount() {
    Capture one = started(shape("text", List.of(0, 1), "id", "depot"), PLACEMENT, false);
    Capture reordered = started(shape("text", List.of(1, 0), "id", "depot"), PLACEMENT, false);
    Capture swappedIn = started(shape("text", List.of(0, 1), "depot", "id"), PLACEMENT, false);
    for (int id = 0; id < 100; id++) {
      assertThat(lane(one, "" + id, "x"))
          .isEqualTo(lane(reordered, "" + id, "x"))
          .isEqualTo(lane(swappedIn, "x", "" + id));
    }
  }

  @ParameterizedTest
  @CsvSource({"numeric,false", "numeric,true", "'numeric(9,2)',false", "text,false"})
  void trailingZerosInAKeyDoNotCountWhateverTheTypeAndTheSettings(
      String type, boolean decimalStrings) {
    Capture integers = started(shape("bigint", List.of(0), "id"), PLACEMENT, false);
    Capture capture = started(shape(type, List.of(0), "id"), PLACEMENT, decimalStrings);
    for (int id = -50; id < 50; id++) {
      assertThat(lane(capture, id + ".00")).isEqualTo(lane(integers, "" + id));
      // A repair puts a key's delete before its row only if both have one place on the axis.
      assertThat(capture.hasher().hash(row(id + ".50")))
          .isEqualTo(capture.hasher().hash(row(id + ".5")));
    }
    assertThat(capture.hasher().hash(row("10"))).isNotEqualTo(capture.hasher().hash(row("1")));
    assertThat(capture.hasher().hash(row("v1.0"))).isNotEqualTo(capture.hasher().hash(row("v1")));
  }

  @Test
  void aRecordedKeyKeepsTheLanesOfUnrecordedHashesInAnyOrder() {
    Shape shape = shape("text", List.of(0, 1), "id", "depot");
    Capture earlier = new Capture(shape, PLACEMENT, settings(false), List.of());
    List<String> columns = List.of("id", "depot");
    Placement recorded =
        PLACEMENT.inFamily(PLACEMENT.shards(), new LaneKey(columns, columns, false));
    Capture reordered = started(shape("text", List.of(1, 0), "id", "depot"), recorded, true);
    for (int id = 0; id < 100; id++) {
      assertThat(lane(reordered, id + ".0", "x")).isEqualTo(lane(earlier, id + ".0", "x"));
    }
    assertThat(reordered.hasLanesOf(earlier)).isTrue();
    assertThat(started(shape, PLACEMENT, false).hasLanesOf(earlier)).isFalse();
  }

  @Test
  void aColumnThatIsAddedToAKeylessTableMovesNoRow() {
    Capture first = started(shape("text", List.of(), "a", "b"), PLACEMENT, false);
    Shape wider = shape("text", List.of(), "a", "b", "c");
    Capture altered = first.with(wider, List.of());
    Capture repaired =
        new Capture(
            wider,
            PLACEMENT,
            settings(false),
            List.of(),
            RowHashes.choose(wider, PLACEMENT, List.of("a", "b")));
    for (int id = 0; id < 100; id++) {
      assertThat(lane(first, "" + id, null))
          .isEqualTo(lane(altered, "" + id, null, "new"))
          .isEqualTo(lane(repaired, "" + id, null, "new"));
      assertThat(altered.hasher().hash(row("" + id, null, "new")))
          .isEqualTo(first.hasher().hash(row("" + id)));
    }
    assertThat(repaired.hasLanesOf(altered)).isTrue();
    assertThat(started(wider, PLACEMENT, false).hasLanesOf(altered)).isFalse();
  }

  @Test
  void theLaneFunctionKeepsItsSavedValue() {
    Capture capture = started(shape("text", List.of(0, 1), "id", "depot"), PLACEMENT, false);
    assertThat(capture.hasher().hash(row(null, "8.0"))).isEqualTo(3891189980843926668L);
  }

  private static int lane(Capture capture, @Nullable String... cells) {
    return capture.hasher().lane(row(cells), LANES);
  }

  private static Slice row(@Nullable String... cells) {
    return Image.of(Arrays.asList(cells));
  }

  private static Capture started(Shape shape, Placement placement, boolean decimalStrings) {
    return new Capture(
        shape,
        placement,
        settings(decimalStrings),
        List.of(),
        RowHashes.choose(shape, placement, List.of()));
  }

  private static Settings settings(boolean decimalStrings) {
    return Fixtures.settings(Format.DEBEZIUM, false, false, false, decimalStrings)
        .withKeys("p", false);
  }

  private static Shape shape(String type, List<Integer> key, String... names) {
    List<Column> columns =
        IntStream.range(0, names.length)
            .mapToObj(place ->
                new Column(names[place], type, Column.Kind.TEXT, Column.Order.NONE, true, List.of())
                    .withId(2 * place + 1))
            .toList();
    return new Shape(NAME, 1, 1, columns, key, List.of());
  }
}
