package dev.tidemark.cluster.coordinator.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.config.CatalogMemory;
import dev.tidemark.config.Config;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.Withholding;
import dev.tidemark.model.table.Withholding.Withheld;
import dev.tidemark.source.Description;
import dev.tidemark.source.ExclusionRules;
import dev.tidemark.source.Session.Listing;
import dev.tidemark.source.TableColumns;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** When a column that was withheld is let in again, and when it is not. */
class ExclusionReviewTest {
  private static final long RELATION = 7;
  private static final String CARDS = "'public.cards'.exclude_columns = ['pan']\n";

  private final FakeWorld world = new FakeWorld();
  private TableName name = new TableName("public", "cards");

  @BeforeEach
  void excludePan() {
    define("cards", "holder", "pan");
    review(CARDS, true);
  }

  @Test
  void anExclusionEndsOnlyOnceAllNodesAgree() {
    review("", false);
    assertThat(withheld()).containsExactly("pan");

    assertThat(review("", true)).isInstanceOf(Description.Usable.class);
    assertThat(withheld()).isEmpty();
  }

  @Test
  void aNodeThatIsLeftAloneWithTheOldConfigKeepsARenamedColumnOut() {
    define("cards", "holder", "pan_old", "pan");
    review("'public.cards'.exclude_columns = ['pan_old']", false);

    review(CARDS, true);

    assertThat(withheld()).containsExactlyInAnyOrder("pan_old", "pan");
  }

  @Test
  void onlyAColumnThatIsFirstSeenWhenItIsWithheldHasHeirs() {
    define("cards", "holder", "pan", "memo");
    review(CARDS, true);
    assertThat(world.withholdings().getLast().heirs()).isEqualTo(Map.of("pan", List.of()));

    define("cards", "holder", "pan_old", "memo_old", "memo");
    review("'public.cards'.exclude_columns = ['pan_old', 'memo_old']", true);
    review("'public.cards'.exclude_columns = ['pan_old', 'memo_old']", true);

    assertThat(world.withholdings().getLast().heirs())
        .isEqualTo(Map.of("pan", List.of(), "memo_old", List.of("memo")));
  }

  @Test
  void aRenamedColumnIsLetInOnlyAfterItsNewNameWasListed() {
    String none = "'public.cards'.exclude_columns = []";
    define("cards", "holder", "pan_old");
    assertThat(review(none, true).toString()).contains("pan_old", "excluded as pan");
    assertThat(withheld()).containsExactly("pan_old");

    review("'public.cards'.exclude_columns = ['pan_old']", true);
    review(none, true);

    assertThat(withheld()).isEmpty();
  }

  @Test
  void aColumnThatHadNoGrantStaysOutWhileItsSchemaIsClosed() {
    List<TableColumns.Member> granted = world.columns.getFirst().columns();
    TableColumns.Member revoked = new TableColumns.Member(1, "holder", Set.of(), true);
    world.columns.set(0, new TableColumns(RELATION, name, List.of(revoked, granted.getLast())));
    review(CARDS, true);

    world.columns.set(0, new TableColumns(RELATION, name, granted, true));
    review(CARDS, true);
    assertThat(withheld()).containsExactlyInAnyOrder("holder", "pan");

    world.columns.set(0, new TableColumns(RELATION, name, granted, false));
    review(CARDS, true);
    assertThat(withheld()).containsExactly("pan");
  }

  @Test
  void aGeneratedColumnsNameExcludesNothingInOtherTables() {
    world.columns.set(
        0,
        new TableColumns(
            RELATION,
            name,
            List.of(
                new TableColumns.Member(2, "pan", Set.of(), false),
                new TableColumns.Member(3, "brand", Set.of("pan"), false))));
    review(CARDS, true);

    assertThat(withheld()).containsExactlyInAnyOrder("pan", "brand");
    Config config = Config.parse("name = 'n'\nkafka.bootstrap = 'k:1'\nsource.url = 'store://s:1'");
    assertThat(new CatalogMemory(config, world).read().aliases()).isEmpty();
  }

  @Test
  void aSectionThatIsRenamedAheadOfItsTableFailsIt() {
    assertThat(review("'public.payments'.exclude_columns = ['pan']", true))
        .isInstanceOf(Description.Refused.class);
    assertThat(withheld()).containsExactly("pan");
  }

  @Test
  void onlyAListThatIsEditedAfterARenameReplacesTheFormerOne() {
    define("archive", "holder", "pan");
    review(CARDS + "'public.archive'.exclude_columns = ['holder']", true);
    review(CARDS + "'public.archive'.exclude_columns = ['holder']", true);
    assertThat(withheld()).containsExactlyInAnyOrder("holder", "pan");

    review(CARDS + "'public.archive'.exclude_columns = []", true);

    assertThat(withheld()).isEmpty();
  }

  @Test
  void aTableWithAListOfItsOwnNeedNotHaveWhatItsFormerNameListsNow() {
    String sections =
        "'public.cards'.exclude_columns = ['cvv']\n'public.archive'.exclude_columns = ['pan']";
    define("archive", "holder", "pan");
    review(sections, true);

    assertThat(config(sections).exclusionRules().required(world.withholdings().getFirst(), name))
        .containsExactly("pan");
  }

  @Test
  void noTableStartsWithoutAColumnThatTheRecordLacks() {
    assertThat(review(CARDS, true, "pan_old")).isInstanceOf(Description.Dropped.class);
  }

  @Test
  void aTableWithNoListIsJudgedByRenamesThatNoRelayHasSeen() {
    define("cards", "holder", "pan_old", "pan");

    assertThat(heldAgainstABackup()).containsExactlyInAnyOrder("pan", "pan_old");
  }

  @Test
  void aNameThatTheColumnHasGivenUpStillHoldsABackupBack() {
    define("cards", "holder", "pan_old", "pan");
    review(CARDS, true);
    define("cards", "holder", "pan_v1", "pan");
    review(CARDS, true);

    assertThat(heldAgainstABackup()).containsExactlyInAnyOrder("pan", "pan_old", "pan_v1");
  }

  @Test
  void soItIsWithheldFromACopyThatListsTheFirstName() {
    define("cards", "holder", "pan_old", "pan");
    review(CARDS, true);
    TableColumns copy =
        new TableColumns(
            RELATION + 1, new TableName("public", "copy"), world.columns.getFirst().columns());
    define("cards", "holder", "pan_v1", "pan");
    review(CARDS, true);
    Config config = config(CARDS + "'public.copy'.exclude_columns = ['pan']");

    assertThat(
            config
                .exclusionRules()
                .tightened(new CatalogMemory(config, world).read(), copy, ExclusionRules.PRESENT)
                .columns())
        .extracting(Withheld::name)
        .contains("pan_old");
  }

  @ParameterizedTest
  @CsvSource({
    "holder pan_old note pan, pan_old",
    "holder note pan, note",
    "pan holder note, holder",
    "holder card note, card"
  })
  void aColumnThatMayHaveBeenRenamedBetweenTwoHistoriesFailsItsTable(String now, String suspect) {
    restoreAs(now.split(" "));

    assertThat(review(CARDS, true).toString()).contains(suspect + " may be an excluded one");
    assertThat(withheld()).contains(suspect);
  }

  @Test
  void itsNameHoldsABackupBackThoughItsOwnTableHasYetToBeLookedAt() {
    restoreAs("holder", "pan_old", "pan", "note");
    world.tables.put(name, new Listing(name, RELATION, 0, 0, 0));

    assertThat(heldAgainstABackup()).containsExactlyInAnyOrder("pan", "pan_old");
  }

  @Test
  void itNoLongerDoesOnceItHasBeenLetIn() {
    restoreAs("holder", "other", "pan");
    review(CARDS, true);
    assertThat(heldAgainstABackup()).contains("other");

    review("'public.cards'.exclude_columns = ['pan', 'other']", true);
    review(CARDS, true);

    assertThat(heldAgainstABackup()).containsExactly("pan");
  }

  @Test
  void itStillDoesIfItLeftTheListOnlyBecauseItWasDropped() {
    restoreAs("holder", "pan_old", "pan", "note");
    review(CARDS, true);
    review("'public.cards'.exclude_columns = ['pan', 'pan_old']", true);

    List<TableColumns.Member> left =
        world.columns.getFirst().columns().stream()
            .filter(column -> !column.name().equals("pan_old"))
            .toList();
    world.columns.set(0, new TableColumns(RELATION, name, left));
    review(CARDS, true);

    assertThat(heldAgainstABackup()).contains("pan_old");
  }

  @Test
  void soDoesANameThatWasListedUntilTheNextRenameThoughARelayIsBehind() {
    String both = "'public.cards'.exclude_columns = ['pan', 'pan_old']";
    define("cards", "holder", "pan_old", "pan");
    review(CARDS, true);
    review(both, true);
    TableColumns earlier = world.columns.getFirst();
    define("cards", "holder", "pan_v1", "pan");
    review(both, true);
    world.revise(
        List.of(
            config(both)
                .exclusionRules()
                .tightened(world.withholdings().getFirst(), earlier, 0)
                .next()));
    review("'public.cards'.exclude_columns = ['pan', 'pan_v1']", true);
    define("cards", "holder", "pan_v2", "pan");
    review(CARDS, true);

    assertThat(heldAgainstABackup()).contains("pan_old", "pan_v1", "pan_v2");
  }

  @Test
  void aNameThatWasLetInBeforeItsColumnWentDoesNot() {
    restoreAs("holder", "other", "pan");
    review(CARDS, true);
    review("'public.cards'.exclude_columns = ['pan', 'other']", true);
    review(CARDS, true);
    define("cards", "holder", "another", "pan");
    review(CARDS, true);

    assertThat(heldAgainstABackup()).containsExactly("pan");
  }

  @Test
  void itIsLetInOnceItHasBeenListed() {
    restoreAs("holder", "other", "pan");
    review(CARDS, true);

    assertThat(review("'public.cards'.exclude_columns = ['pan', 'other']", true))
        .isInstanceOf(Description.Usable.class);
    assertThat(review(CARDS, true)).isInstanceOf(Description.Usable.class);
    assertThat(withheld()).containsExactly("pan");
  }

  @ParameterizedTest
  @ValueSource(strings = {"holder pan note", "holder pan note added", "pan", "holder pan memo"})
  void otherChangesBetweenTwoHistoriesFailNothing(String now) {
    restoreAs(now.split(" "));

    assertThat(review(CARDS, true)).isInstanceOf(Description.Usable.class);
    assertThat(withheld()).containsExactly("pan");
  }

  @Test
  @KnownIssue("a name that an excluded column had in one table is withheld in all that list it")
  void aNewColumnIsCapturedThoughAnotherTablesExcludedOneHadItsName() {
    String sections =
        "'public.cards'.exclude_columns = ['pan', 'raw']\n'public.other'.exclude_columns = ['raw']";
    define("cards", "holder", "pan", "memo");
    review(CARDS, true);

    // A relay learns the other table's present columns, and then its earlier ones from the log.
    TableName other = new TableName("public", "other");
    Withholding record = new Withholding(RELATION + 1, 1, other, null, List.of(), List.of());
    for (String column : List.of("raw", "memo")) {
      var columns = List.of(new TableColumns.Member(1, column, Set.of(), false));
      var table = new TableColumns(RELATION + 1, other, columns);
      record = config(sections).exclusionRules().tightened(record, table, 1);
    }
    world.withholdings.put(RELATION + 1, record);

    define("cards", "holder", "pan", "raw", "memo");
    review(sections, true);

    assertThat(withheld()).containsExactlyInAnyOrder("pan", "raw");
  }

  private void restoreAs(String... columns) {
    define("cards", "holder", "pan", "note");
    review(CARDS, true);
    Withholding earlier = world.withholdings().getFirst().withoutRelation();
    world.withholdings.clear();
    world.withholdings.put(Long.MAX_VALUE, earlier);
    define("cards", columns);
  }

  private Set<String> heldAgainstABackup() {
    Listing backup = new Listing(new TableName("public", "backup"), RELATION + 1, 0, 0, 0);
    return new ExclusionReview(world, config(CARDS), world, true, List.of(backup), Set.of())
        .widen(ExclusionGuard.among(config(CARDS), List.of()))
        .all()
        .getOrDefault("public.cards", Set.of());
  }

  private void define(String table, String... columns) {
    name = new TableName("public", table);
    world.columns.clear();
    world.columns.add(
        new TableColumns(
            RELATION,
            name,
            IntStream.range(0, columns.length)
                .mapToObj(
                    index -> new TableColumns.Member(index + 1, columns[index], Set.of(), false))
                .toList()));
  }

  private Description review(String sections, boolean agreed, String... omitted) {
    Shape shape = new Shape(name, RELATION, 1, List.of(), List.of(), List.of(), List.of(omitted));
    return new ExclusionReview(
            world,
            config(sections),
            world,
            agreed,
            List.of(new Listing(name, RELATION, 0, 0, 0)),
            Set.of(RELATION))
        .of(new Description.Usable(shape));
  }

  private static Config config(String sections) {
    return Config.parse(
        "name = 'n'\nkafka.bootstrap = 'k:1'\nsource.url = 'store://s:1'\n[tables]\n" + sections);
  }

  private List<String> withheld() {
    return world.withholdings().getFirst().columns().stream()
        .filter(Withheld::inForce)
        .map(Withheld::name)
        .toList();
  }
}
