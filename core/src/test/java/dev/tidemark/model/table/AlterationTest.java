package dev.tidemark.model.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.row.Image;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AlterationTest {
  private static final Shape OLD = shape("1 id integer", "2 a text", "3 b text");

  @Test
  void swappedNamesAreRenamedAtOnce() {
    Shape next = shape("1 id integer", "2 b text", "3 a text");
    Alteration alteration = between(next).orElseThrow();

    assertThat(alteration.rename()).isEqualTo(Map.of("a", "b", "b", "a"));
    assertThat(convert(alteration, next, "7", "x", "y")).containsExactly("7", "x", "y");
  }

  @Test
  void aColumnThatIsDroppedAndAddedUnderOneNameLosesItsValues() {
    Shape next = shape("1 id integer", "3 b text", "4 a text");
    Alteration alteration = between(next, new Shape.Added(4, "new")).orElseThrow();

    assertThat(alteration).isEqualTo(new Alteration(List.of("a"), Map.of(), Map.of("a", "new")));
    assertThat(convert(alteration, next, "7", "x", null)).containsExactly("7", null, "new");
  }

  @Test
  void aWiderIntegerAndANewColumnWithNoValueChangeNoRow() {
    Shape next = shape("1 id bigint", "2 a text", "3 b text", "4 c text");

    assertThat(between(next, new Shape.Added(4, null))).contains(Alteration.NONE);
  }

  @Test
  void aColumnOfAnotherTypeKeepsItsValues() {
    Shape next = shape("1 id integer", "2 a uuid", "3 b text");

    assertThat(convert(between(next).orElseThrow(), next, "7", "x", "y"))
        .containsExactly("7", "x", "y");
  }

  @Test
  void noAlterationLeadsToAnotherKeyOrAcrossAnExclusion() {
    Shape narrow = shape("1 id integer", "3 b text");
    Shape excluding =
        new Shape(OLD.name(), 9, 1, narrow.columns(), OLD.key(), List.of(), List.of("a"));

    assertThat(between(shape("1 id text", "2 a text", "3 b text"))).isEmpty();
    assertThat(between(shape("2 a text", "3 b text"))).isEmpty();
    assertThat(between(excluding)).isEmpty();
    assertThat(Alteration.between(excluding, OLD, List.of())).isEmpty();
  }

  @Test
  void byNamesAColumnMayHaveAnotherIdAndPlace() {
    Shape next = shape("8 id bigint", "9 c text", "2 b text", "3 a uuid");
    Alteration alteration = Alteration.byNames(OLD, next).orElseThrow();

    assertThat(convert(alteration, next, "7", "x", "y")).containsExactly("7", null, "y", "x");
  }

  @Test
  void columnsThatOnlyChangePlacesChangeTheImages() {
    Shape next = shape("1 id integer", "2 b text", "3 a text");
    Alteration alteration = Alteration.byNames(OLD, next).orElseThrow();

    assertThat(alteration.changesImages()).isTrue();
    assertThat(convert(alteration, next, "7", "x", "y")).containsExactly("7", "y", "x");
  }

  @Test
  void namesLeadToNoOtherKeyAndAcrossNoExclusion() {
    Shape narrow = shape("1 id integer", "3 b text");
    Shape excluding =
        new Shape(OLD.name(), 9, 1, narrow.columns(), OLD.key(), List.of(), List.of("a"));

    assertThat(Alteration.byNames(OLD, shape("1 id text", "2 a text"))).isEmpty();
    assertThat(Alteration.byNames(OLD, shape("2 a text", "1 id integer"))).isEmpty();
    assertThat(Alteration.byNames(OLD, excluding)).isEmpty();
    assertThat(Alteration.byNames(excluding, OLD)).isEmpty();
  }

  @Test
  void onlyAFinerDecimalCanWriteTheValuesOfAnother() {
    Column old = shape("2 a numeric(9,2)").columns().getFirst();
    Stream<String> types = Stream.of("numeric(9,1)", "numeric(9,4)", "text");

    assertThat(types.filter(type -> shape("2 a " + type).columns().getFirst().canWrite(old)))
        .containsExactly("numeric(9,4)");
  }

  @Test
  void unannouncedEachNameKeepsItsValuesAndANewOneHasNone() {
    Shape next = shape("1 id integer", "2 c text", "3 a text");

    assertThat(convert(Alteration.unannounced(OLD, next), next, "7", "x", "y"))
        .containsExactly("7", null, "x");
  }

  private static Optional<Alteration> between(Shape next, Shape.Added... added) {
    return Alteration.between(OLD, next, List.of(added));
  }

  private static List<String> convert(Alteration alteration, Shape next, String... row) {
    return Image.values(
        alteration.conversion(OLD.names(), next.names()).apply(Image.of(Arrays.asList(row))),
        next.columns().size());
  }

  /** Each column is given as its id, name and type. The first is the key. */
  private static Shape shape(String... columns) {
    List<Column> all =
        Stream.of(columns)
            .map(column -> column.split(" ", -1))
            .map(parts ->
                new Column(parts[1], parts[2], Column.Kind.TEXT, Column.Order.NONE, true, List.of())
                    .withId(Integer.parseInt(parts[0])))
            .toList();
    return new Shape(new TableName("public", "t"), 9, 1, all, List.of(0), List.of());
  }
}
