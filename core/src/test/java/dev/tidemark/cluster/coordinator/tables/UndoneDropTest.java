package dev.tidemark.cluster.coordinator.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.config.CatalogMemory;
import dev.tidemark.config.Config;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.Withholding;
import dev.tidemark.source.Description;
import dev.tidemark.source.Exclusions;
import dev.tidemark.source.Session.Listing;
import dev.tidemark.source.TableColumns;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A failover or a restore brings back an excluded column that was dropped. */
class UndoneDropTest {
  private static final long RELATION = 7;
  private static final TableName CARDS = new TableName("public", "cards");
  private static final String DROPPED = "";
  private static final String PAN = "['pan']";
  private static final String BOTH = "['pan', 'pan_old']";

  private final FakeWorld world = new FakeWorld();

  @ParameterizedTest
  @ValueSource(strings = {PAN, BOTH})
  void aColumnThatWasRenamedAsideIsWithheldAgain(String listUntilTheDrop) {
    renameAsideAndDrop(listUntilTheDrop);

    assertThat(review(PAN, "id", "pan_old", "pan")).isInstanceOf(Description.Usable.class);
    assertThat(withheld(PAN)).containsExactly("pan", "pan_old");
    assertThat(world.withholdings().getFirst().heirs()).doesNotContainKey("pan_old");
  }

  @Test
  void aRelayWithholdsItBeforeTheCoordinatorHasLooked() {
    renameAsideAndDrop(PAN);

    Exclusions relay = exclusions(PAN).inLog(1_000_000, List.of(table("id", "pan_old", "pan")));

    assertThat(relay.names(RELATION, CARDS)).contains("pan_old");
  }

  @Test
  @KnownIssue("rows in the log have no column numbers, and nothing else shows that it was back")
  void alsoIfItIsDroppedAgainBeforeTheRelayConnects() {
    renameAsideAndDrop(PAN);

    Exclusions relay = exclusions(PAN).inLog(1_000_000, List.of(table("id", DROPPED, "pan")));

    assertThat(relay.names(RELATION, CARDS)).contains("pan_old");
  }

  @Test
  void aRelayThatHasYetToComeToTheDropBringsNothingBack() {
    renameAsideAndDrop(PAN);
    Withholding before = world.withholdings().getFirst();

    exclusions(PAN).inLog(0, List.of()).learn(List.of(table("id", "pan_old", "pan")));

    assertThat(world.withholdings()).containsExactly(before);
  }

  @Test
  void anotherNameWithItsNumberFailsTheTableUntilItHasBeenListed() {
    renameAsideAndDrop(PAN);

    assertThat(review(PAN, "id", "other", "pan")).isInstanceOf(Description.Refused.class);

    review("['pan', 'other']", "id", "other", "pan");
    assertThat(review(PAN, "id", "other", "pan")).isInstanceOf(Description.Usable.class);
    assertThat(withheld(PAN)).containsExactly("pan");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesAColumnThatLeftTheListOnlyBecauseItWasDropped(boolean newHistory) {
    review(PAN, "id", "pan");
    review("[]", "id", DROPPED);
    if (newHistory) {
      Withholding earlier = world.withholdings().getFirst().withoutRelation();
      world.withholdings.clear();
      world.withholdings.put(Long.MAX_VALUE, earlier);
    }

    assertThat(review("[]", "id", "pan")).isInstanceOf(Description.Refused.class);
    assertThat(withheld("[]")).containsExactly("pan");

    assertThat(review(PAN, "id", "pan")).isInstanceOf(Description.Usable.class);
    review("[]", "id", "pan");
    assertThat(withheld("[]")).isEmpty();
  }

  @Test
  void aColumnThatWasLetInBeforeItsDropIsCaptured() {
    review(PAN, "id", "pan");
    review(BOTH, "id", "pan_old", "pan");
    review(PAN, "id", "pan_old", "pan");
    review(PAN, "id", DROPPED, "pan");

    assertThat(review(PAN, "id", "pan_old", "pan")).isInstanceOf(Description.Usable.class);
    assertThat(withheld(PAN)).containsExactly("pan");
  }

  private void renameAsideAndDrop(String listUntilTheDrop) {
    review(PAN, "id", "pan");
    review(listUntilTheDrop, "id", "pan_old", "pan");
    review(PAN, "id", DROPPED, "pan");
  }

  private Description review(String list, String... columns) {
    world.columns.clear();
    world.columns.add(table(columns));
    Shape shape = new Shape(CARDS, RELATION, 1, List.of(), List.of(), List.of());
    List<Listing> tables = List.of(new Listing(CARDS, RELATION, 0, 0, 0));
    return new ExclusionReview(world, config(list), world, true, tables, Set.of(RELATION))
        .of(new Description.Usable(shape));
  }

  private Set<String> withheld(String list) {
    return exclusions(list).among(world.columns.getFirst());
  }

  private Exclusions exclusions(String list) {
    Config config = config(list);
    return new Exclusions(config.exclusionRules(), new CatalogMemory(config, world));
  }

  private static TableColumns table(String... columns) {
    return new TableColumns(
        RELATION,
        CARDS,
        IntStream.range(0, columns.length)
            .filter(index -> !columns[index].equals(DROPPED))
            .mapToObj(index -> new TableColumns.Member(index + 1, columns[index], Set.of(), false))
            .toList());
  }

  private static Config config(String list) {
    return Config.parse(
        "name = 'n'\nkafka.bootstrap = 'k:1'\nsource.url = 'store://s:1'\n"
            + "tables.'public.cards'.exclude_columns = "
            + list);
  }
}
