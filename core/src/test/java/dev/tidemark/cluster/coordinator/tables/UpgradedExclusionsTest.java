package dev.tidemark.cluster.coordinator.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.config.CatalogMemory;
import dev.tidemark.config.Config;
import dev.tidemark.config.EarlierExclusions;
import dev.tidemark.follow.journal.Catalog.Route;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.output.Samples;
import dev.tidemark.source.Description;
import dev.tidemark.source.Exclusions;
import dev.tidemark.source.LogExclusions;
import dev.tidemark.source.Session.Listing;
import dev.tidemark.source.TableColumns;
import dev.tidemark.source.TableColumns.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Release 0.4.0 captured id and note, but not pan. A migration has run since its nodes stopped. */
class UpgradedExclusionsTest {
  private static final long RELATION = 7;
  private static final TableName CARDS = new TableName("public", "cards");
  private static final Config CONFIG = listing("'pan'");

  private final FakeWorld world = new FakeWorld();

  @BeforeEach
  void upgrade() {
    world.add(List.of(new Route(RELATION, new Placement(CARDS, "n.cards", false, List.of(0)))));
    List<Column> emitted = List.of(Samples.column("id", "text"), Samples.column("note", "text"));
    Shape last = new Shape(CARDS, 0, 0, emitted, List.of(), List.of());
    EarlierExclusions.record(CONFIG, world, () -> Map.of(CARDS, last));
  }

  @ParameterizedTest
  @ValueSource(strings = {"id old note pan", "id note old pan", "id pan old", "id pan old note"})
  void aColumnThatMayHaveBeenRenamedAsideFailsItsTable(String now) {
    assertThat(review(CONFIG, now).toString()).contains("old may be an excluded one");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id pan note",
        "id pan note added",
        "id pan -",
        "id silent pan note",
        "id pan note*",
        "id pan* note"
      })
  void otherChangesFailNothing(String now) {
    assertThat(review(CONFIG, now)).isInstanceOf(Description.Usable.class);
    assertThat(log(now).names(RELATION, CARDS)).containsExactly("pan");
  }

  @Test
  void norDoesALaterRename() {
    LogExclusions log = log("id pan note");
    log.learn(List.of(table("key pan note added", true)));

    assertThat(log.names(RELATION, CARDS)).containsExactly("pan");
  }

  @Test
  void itIsLetInOnceItHasBeenListed() {
    review(CONFIG, "id old note pan");
    review(listing("'pan', 'old'"), "id old note pan");

    assertThat(review(CONFIG, "id old note pan")).isInstanceOf(Description.Usable.class);
    assertThat(exclusions().among(table("id old note pan", true))).containsExactly("pan");
  }

  /** The triggers of earlier releases logged no numbers. */
  @ParameterizedTest
  @CsvSource({"id - note pan, true", "id - note pan, false", "id older note pan, false"})
  void aNameThatOnlyTheLogStillHasStaysOut(String now, boolean numbered) {
    LogExclusions log = log(now);
    log.learn(List.of(table("id old note", numbered)));

    assertThat(log.names(RELATION, CARDS)).contains("old").doesNotContain("id", "note");
    assertThat(log(now).names(RELATION, CARDS)).as("for a successor").contains("old");
  }

  @Test
  void aSourceThatIsReplacedInTheSameStopIsJudgedToo() {
    world.withholdings.replaceAll((_, record) -> record.withoutRelation());

    assertThat(exclusions().among(table("id old note pan", true))).containsExactly("old", "pan");
  }

  @ParameterizedTest
  @ValueSource(strings = {"id note* - pan*", "id note* pan*"})
  void aCapturedNameThatChangedAlongWithAnExcludedOneIsSuspected(String now) {
    assertThat(review(CONFIG, now).toString()).contains("note may be an excluded one");
    assertThat(log(now).names(RELATION, CARDS)).containsExactly("note", "pan");
  }

  @Test
  void butOnlyAtTheFirstLook() {
    review(CONFIG, "id pan note");

    assertThat(review(CONFIG, "id pan* note*")).isInstanceOf(Description.Usable.class);
  }

  /** With no slot left, nothing shows which columns were altered. */
  @Test
  @KnownIssue(
      "releases before 0.5.0 recorded neither the number nor the place of an excluded column")
  void oneThatTakesTheNameOfACapturedColumnStaysOut() {
    assertThat(log("id note - pan").names(RELATION, CARDS)).contains("note");
  }

  /** Where a gap hides the migration, only the heirs lead purge to the records with a note. */
  @Test
  void aCapturedColumnThatIsRenamedAsideAndExcludedIsKnownToPurge() {
    review(listing("'pan', 'old'"), "id pan old note");

    assertThat(world.withholdings().getLast().heirs()).containsEntry("old", List.of("note"));
  }

  @Test
  void anExcludedColumnThatComesLastHasNoHeirs() {
    review(CONFIG, "id note pan added");

    assertThat(world.withholdings().getLast().heirs()).isEqualTo(Map.of("pan", List.of()));
  }

  @Test
  void norHasOneInWhosePlaceNoCapturedColumnCanHaveStood() {
    review(CONFIG, "pan id note");

    assertThat(world.withholdings().getLast().heirs()).isEqualTo(Map.of("pan", List.of()));
  }

  private LogExclusions log(String now) {
    return exclusions().inLog(1, List.of(table(now, true)));
  }

  private Exclusions exclusions() {
    return new Exclusions(CONFIG.exclusionRules(), new CatalogMemory(CONFIG, world));
  }

  private Description review(Config config, String now) {
    world.columns.clear();
    world.columns.add(table(now, true));
    List<Listing> tables = List.of(new Listing(CARDS, RELATION, 0, 0, 0));
    return new ExclusionReview(world, config, world, true, tables, Set.of(RELATION))
        .of(new Description.Usable(new Shape(CARDS, RELATION, 1, List.of(), List.of(), List.of())));
  }

  /** A dash stands for a column that was dropped, and a star marks one that was altered. */
  private static TableColumns table(String columns, boolean numbered) {
    List<Member> members = new ArrayList<>();
    int number = 0;
    for (String name : columns.split(" ", -1)) {
      number++;
      if (!name.equals("-")) {
        members.add(
            new Member(
                numbered ? number : 0,
                name.replace("*", ""),
                Set.of(),
                false,
                name.equals("silent"),
                name.endsWith("*")));
      }
    }
    return new TableColumns(RELATION, CARDS, members);
  }

  private static Config listing(String columns) {
    return Config.parse(
        """
        name = 'n'
        kafka.bootstrap = 'k:1'
        source.url = 'store://s:1'
        tables.'public.cards'.exclude_columns = [%s]
        """
            .formatted(columns));
  }
}
