package dev.tidemark.source.gate;

import static dev.tidemark.source.gate.ScriptedLog.table;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.model.table.Gate;
import dev.tidemark.model.table.GateHistory;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which new tables wait in a pipeline with exclusions. */
class NewTablesTest {
  private static final TableColumns PLAIN = table(8, "plain 1:id 2:text");
  private static final TableColumns COPY = table(8, "backup 1:id 2:pan");

  private final ScriptedLog log = new ScriptedLog();

  @BeforeEach
  void captureCards() {
    log.configure(Map.of("cards", Set.of("pan")));
    log.start(table(7, "cards_1<cards 1:id 2:pan"));
  }

  @Test
  void aNewTableWithNoDeniedNameHasEventsAtOnce() {
    assertThat(log.create(PLAIN)).isEqualTo(Passage.WHOLE);
    assertThat(log.write(PLAIN)).isEqualTo("id text");
  }

  @Test
  void aNewTableWithTheIdOfADroppedOneIsJudgedByItsOwnColumns() {
    log.start(table(8, "depots 1:id 2:city"));
    TableColumns fees = table(7, "fees 1:id 2:amount");

    for (TableColumns table : List.of(COPY, fees)) {
      log.gates.begin(log.pos + 1);
      log.gates.wasBorn(table.relation());
      log.create(table);
    }

    assertThat(log.write(COPY)).contains("s.backup has the column pan");
    assertThat(log.write(fees)).isEqualTo("id amount");
  }

  @Test
  void aNewTableKeepsItsGateWhenItArrivesAgainInItsFirstTransaction() {
    log.gates.begin(log.pos + 1);
    log.gates.wasBorn(8);
    var _ = log.gates.define(COPY, Occasion.Logged.ARRIVAL);

    log.gates.wasBorn(8);

    assertThat(log.create(table(8, "moved 1:id 2:number")).refusal()).isNotNull();
  }

  @Test
  void aNewTableWithADeniedNameWaitsForASection() {
    assertThat(log.create(COPY).refusal()).contains("s.backup has the column pan");
    log.edit(COPY);
    assertThat(log.write(COPY)).startsWith("refused");

    log.configure(Map.of("cards", Set.of("pan"), "backup", Set.of("pan")));
    log.edit(COPY);
    assertThat(log.write(COPY)).isEqualTo("id");
  }

  @Test
  void aNewTableWithADeniedNameWaitsForAllowWhichARenameDoesNotReplace() {
    log.create(COPY);
    TableColumns renamed = table(8, "backup 1:id 2:number");
    assertThat(log.alter(renamed).refusal()).isNotNull();

    log.edit(renamed, 2);
    assertThat(log.write(renamed)).isEqualTo("id number");
  }

  @Test
  void aNewTablesNamesAreTestedAgainWhenItGainsOrRenamesAColumn() {
    log.create(PLAIN);
    assertThat(log.alter(table(8, "plain 1:id 2:text 3:pan")).refusal()).isNotNull();
    log.create(table(9, "other 1:id 2:text"));
    assertThat(log.alter(table(9, "other 1:id 2:pan")).refusal()).isNotNull();
  }

  @Test
  void aTableThatAppearedInAGapWaitsWhateverItsNames() {
    assertThat(log.write(PLAIN)).startsWith("refused");
    assertThat(log.edit(PLAIN).refusal()).contains("tidemark allow s.plain");
  }

  @Test
  @KnownIssue("the gap may hide that one of its columns had an excluded name")
  void aTableFromAGapThatNeverHadAnExcludedColumnNeedsNoOperator() {
    assertThat(log.edit(PLAIN).refusal()).isNull();
  }

  @Test
  void aTableFromAGapWaitsEvenIfItIsRenamedBeforeTheCoordinatorHasSeenIt() {
    assertThat(log.arriveAgain(PLAIN).refusal()).contains("tidemark allow s.plain");
    TableColumns swapped = table(9, "cards 1:id 2:old 3:pan");
    assertThat(log.arriveAgain(swapped).refusal()).contains("called id or old");
    assertThat(log.write(swapped)).startsWith("refused");

    log.edit(PLAIN, 1, 2);
    assertThat(log.write(PLAIN)).isEqualTo("id text");
  }

  @Test
  void aTableFromAGapWaitsEvenIfItGainsAColumnThatHasNoGrantYet() {
    log.alter(table(8, "plain 1:id 2:text!"));

    assertThat(log.edit(PLAIN).refusal()).contains("tidemark allow s.plain");
  }

  @Test
  void aTableThatIsMovedInUnderAListWaits() {
    TableColumns moved = table(8, "cards 1:id 2:old 3:pan");
    assertThat(log.moveIn(moved).refusal()).contains("called id or old");

    log.define(moved, Occasion.Edit.of(8, List.of(2), List.of(1)));
    assertThat(log.write(moved)).isEqualTo("id");
  }

  @Test
  void aTableThatIsMovedInAndComesUnderAListOnlyLaterWaits() {
    log.moveIn(table(8, "shadow 1:id 2:old 3:pan"));

    assertThat(log.arriveAgain(table(8, "cards 1:id 2:old 3:pan")).refusal()).contains("old");
  }

  @Test
  void aMovedTableThatNoListConcernsOrAPartitionBesideCapturedOnesDoesNotWait() {
    assertThat(log.moveIn(PLAIN)).isEqualTo(Passage.WHOLE);
    assertThat(log.moveIn(table(9, "cards_2<cards 1:id 2:pan")).refusal()).isNull();
    assertThat(log.purgeBelow(9)).isZero();
  }

  @Test
  @KnownIssue("a secret that comes from a dump under another table's names is emitted")
  void aRestoredTableWaitsThoughItHasAllTheNamesOfAnUnrestrictedOne() {
    log.start(PLAIN);
    log.stored.forgetSource();

    assertThat(log.edit(table(7, "plain 1:id 2:text")).refusal()).isNotNull();
  }

  @Test
  @KnownIssue("a secret that was renamed before a first start is emitted unless it is listed")
  void aRestrictedTableOfAPipelineThatHasLostEveryRecordWaits() {
    ScriptedLog anew = new ScriptedLog();
    anew.configure(Map.of("cards", Set.of("pan")));
    TableColumns renamed = table(7, "cards 1:id 2:old 3:pan");
    anew.start(renamed);

    assertThat(anew.write(renamed)).startsWith("refused");
  }

  @Test
  void aSecretsNewNameOutlastsTheLastPartitionThatHadIt() {
    dropThePartitionAfterARename();

    assertThat(log.create(table(9, "cards_2<cards 1:id 2:old 3:pan")).refusal()).contains("old");
  }

  @Test
  void aSecretsNewNameOutlastsItsLastPartitionAndANewEpoch() {
    dropThePartitionAfterARename();
    log.stored.forgetRelations();

    assertThat(log.create(table(9, "cards_2<cards 1:id 2:old 3:pan")).refusal()).contains("old");
  }

  /** Leaves the two records that the coordinator then writes. */
  private void dropThePartitionAfterARename() {
    GateRules rules = log.all().latest();
    Occasion altered = Occasion.Logged.ALTERATION;
    Gate last = rules.next(table(7, "cards_1<cards 1:id 2:old 3:pan"), altered);
    Gate emptied = rules.next(new TableColumns(7, last.name(), List.of()), altered);
    log.stored.restore(
        GateHistory.blank(0, last.name()).next(0, List.of(new GateHistory.Step(0, last)), 0));
    log.stored.restore(
        GateHistory.blank(7, last.name()).next(0, List.of(new GateHistory.Step(0, emptied)), 0));
  }

  @Test
  void thePartitionsOfAFormerTableOfThatNameAreNoSiblings() {
    assertThat(log.moveIn(table(8, "new_1<cards 1:id 2:old 3:pan")).refusal()).contains("old");
  }

  @Test
  void droppedPartitionsAreNoSiblingsThoughTheyHadTheSameNames() {
    log.gates.begin(log.pos + 1);
    log.gates.dropped(7);

    assertThat(log.moveIn(table(8, "new_1<cards 2:id 3:pan")).refusal()).contains("called id");
  }

  @Test
  void aPartitionWaitsForTheFirstGateOfASightedSibling() {
    TableColumns first = sight("days_1<days 1:id 2:pan");
    TableColumns later = table(9, "days_2<days 1:id 2:pan");

    assertThat(log.create(later).refusal()).isNotNull();
    log.edit(later);
    assertThat(log.write(later)).startsWith("refused");

    log.start(first);
    log.start(later);
    assertThat(log.write(later)).isEqualTo("id");
    assertThat(log.create(table(10, "days_3<days 1:id 2:pan")).refusal()).isNull();
  }

  /** The ids are those of the sighted partition, after a migration that no log shows. */
  @ParameterizedTest
  @CsvSource({
    "1:id 3:old 4:pan, 1:id 2:old 3:pan, old",
    "1:id 3:note 4:pan, 1:id 2:note 3:pan, note",
    "1:id 4:note 5:pan, 1:id 2:note 3:pan, note"
  })
  void aPartitionSharesTheDoubtOfASightedSiblingsFirstGate(String ids, String own, String secret) {
    sight("days_1<days 1:id 2:note 3:pan");
    TableColumns later = table(9, "days_2<days " + own);

    log.create(later);
    assertThat(log.write(later)).startsWith("refused");
    log.start(table(8, "days_1<days " + ids));
    log.start(later);

    assertThat(log.objection(9)).get().asString().contains(secret);
    assertThat(log.write(later)).matches("id|refused.*");
  }

  private TableColumns sight(String partition) {
    log.configure(Map.of("days", Set.of("pan")));
    TableColumns first = table(8, partition);
    log.reviseGates(
        List.of(GateHistory.ofSight(8, log.all().latest().next(first, Occasion.Edit.plain(8)))));
    return first;
  }

  @Test
  void aRenameHoldsBackNoTableWhoseBirthWasLogged() {
    log.create(PLAIN);

    assertThat(log.arriveAgain(table(8, "other 1:id 2:text"))).isEqualTo(Passage.WHOLE);
  }

  @Test
  void allWaitWhileARenameHasStoppedATable() {
    log.alter(table(7, "cards_1<cards 1:id 2:old 3:pan"));

    assertThat(log.create(PLAIN).refusal()).isNotNull();
  }

  @Test
  void onceThatTableIsLeftOutOnlyThoseWithItsNamesDo() {
    log.alter(table(7, "cards_1<cards 1:id 2:old 3:pan"));
    log.alter(table(7, "scratch 1:id 2:old 3:pan"));

    assertThat(log.create(PLAIN).refusal()).isNull();
    assertThat(log.create(table(9, "backup 1:id 2:old")).refusal()).isNotNull();
  }

  @Test
  void aPartitionHasItsRootsListAndWhatItsSiblingsDeny() {
    log.alter(table(7, "cards_1<cards 1:id 2:old 3:pan"));
    TableColumns next = table(8, "cards_2<cards 1:id 2:old 3:pan");

    assertThat(log.create(next).refusal()).isNull();
    assertThat(log.write(next)).isEqualTo("id");
    assertThat(log.purgeBelow(8)).isZero();
  }

  @Test
  void aTableThatTakesARestrictedNameTakesItsSection() {
    log.create(table(8, "shadow 1:id 2:pan"));
    TableColumns swapped = table(8, "cards 1:id 2:pan");

    assertThat(log.create(swapped).refusal()).isNull();
    assertThat(log.write(swapped)).isEqualTo("id");
  }

  @Test
  void aTableTakesNoSectionForAColumnThatHadADeniedName() {
    log.create(table(8, "shadow 1:id 2:pan"));
    log.alter(table(8, "shadow 1:id 2:old 3:pan"));
    TableColumns swapped = table(8, "cards 1:id 2:old 3:pan");

    assertThat(log.arriveAgain(swapped).refusal()).contains("called old");
    log.edit(swapped, 2);
    assertThat(log.write(swapped)).isEqualTo("id old");
  }

  @Test
  void aPartitionFromAGapIsJudgedOnlyOnceItsSiblingsHaveBeen() {
    log.open(new LogStretch(200, 150, 150));
    TableColumns next = table(8, "cards_2<cards 1:id 2:pan");
    log.edit(next);
    assertThat(log.write(next)).startsWith("refused");

    log.edit(table(7, "cards_1<cards 1:id 2:pan"));
    log.edit(next);
    assertThat(log.write(next)).isEqualTo("id");
  }

  @Test
  void aPartitionDoesNotWaitForAnotherTableThatHasItsNames() {
    log.configure(Map.of("cards", Set.of("pan"), "other", Set.of("pan")));
    log.open(new LogStretch(200, 150, 150));
    log.edit(table(7, "cards_1<cards 1:id 2:pan"));
    TableColumns other = table(9, "other 1:id 2:pan");
    TableColumns next = table(8, "cards_2<cards 1:id 2:pan");

    log.edit(other);
    log.edit(next);

    assertThat(log.write(other)).startsWith("refused");
    assertThat(log.write(next)).isEqualTo("id");
  }

  @Test
  void aSectionDoesNotLetInWhatItsOriginalDeniesUnlisted() {
    log.alter(table(7, "cards_1<cards 1:id 2:old 3:pan"));
    log.create(table(8, "shadow 1:id 2:old 3:pan"));
    log.create(table(9, "cards_2 1:id 2:old 3:pan"));

    assertThat(log.create(table(8, "cards 1:id 2:old 3:pan")).refusal())
        .contains("called id or old");
    assertThat(log.alter(table(9, "cards_2<cards 1:id 2:old 3:pan")).refusal())
        .contains("called id or old");
  }

  @Test
  void aNewTableThatLacksWhatItsSectionListsWaits() {
    assertThat(log.create(table(8, "cards 1:id 2:number")).refusal())
        .contains("s.cards has no column pan");
  }
}
