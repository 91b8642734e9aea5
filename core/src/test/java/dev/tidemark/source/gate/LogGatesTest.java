package dev.tidemark.source.gate;

import static dev.tidemark.source.gate.ScriptedLog.table;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.GateHistory;
import dev.tidemark.model.table.Settings;
import dev.tidemark.output.Samples;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The gate of a table that is captured, through edits, DDL and faults. */
class LogGatesTest {
  private static final TableColumns CARDS = table(7, "cards 1:id 2:note 3:pan");
  private static final TableColumns DISGUISED = table(7, "cards 1:id 3:note 4:pan");

  private final ScriptedLog log = new ScriptedLog();

  @BeforeEach
  void captureCards() {
    list("pan");
    log.start(CARDS);
    assertThat(log.write(CARDS)).isEqualTo("id note");
  }

  @Test
  void aSecretThatTakesACapturedNameStaysOutAndStopsItsTable() {
    log.alter(DISGUISED);

    assertThat(log.write(DISGUISED)).isEqualTo("id");
    assertThat(log.objection(7).orElseThrow()).contains("note of s.cards holds what was excluded");
    list("note", "pan");
    log.edit(DISGUISED);
    assertThat(log.objection(7)).isEmpty();
    assertThat(log.write(DISGUISED)).isEqualTo("id");
  }

  @Test
  void anExclusionHoldsFromItsEditAndRefusesNoRow() {
    list("note", "pan");
    assertThat(log.write(CARDS)).isEqualTo("id note");

    assertThat(log.edit(CARDS)).isEqualTo(new Passage(Set.of("note", "pan"), null, true));
    assertThat(log.purgeBelow(7)).isEqualTo(log.pos);
    assertThat(log.write(CARDS)).isEqualTo("id");
  }

  @Test
  void eachPartitionThatGetsItsFirstGateIsOwedAPurge() {
    for (long relation : List.of(8L, 9L)) {
      log.edit(table(relation, "cards_" + relation + "<cards 1:id 2:pan"));

      assertThat(log.purgeBelow(relation)).isEqualTo(log.pos);
    }
  }

  @Test
  void onlyAllowLetsAColumnInAndOnlyIfTheRelaysConfigDoesToo() {
    assertThat(log.edit(CARDS, 3).denied()).containsExactly("pan");
    list();
    log.edit(CARDS);
    assertThat(log.write(CARDS)).isEqualTo("id note");

    assertThat(log.edit(CARDS, 3)).isEqualTo(new Passage(Set.of(), null, true));
    assertThat(log.write(CARDS)).isEqualTo("id note pan");
  }

  @Test
  void rowsFromBeforeAListedColumnWasAddedPass() {
    list("pan", "cvv");
    TableColumns wider = table(7, "cards 1:id 2:note 3:pan 4:cvv");

    assertThat(log.write(CARDS)).isEqualTo("id note");
    assertThat(log.alter(wider)).isEqualTo(new Passage(Set.of("pan", "cvv"), null, false));
    assertThat(log.write(wider)).isEqualTo("id note");
  }

  @Test
  void rowsFromBeforeAnExcludedColumnWasRenamedPass() {
    list("card");
    TableColumns renamed = table(7, "cards 1:id 2:note 3:card");

    assertThat(log.write(CARDS)).isEqualTo("id note");
    assertThat(log.alter(renamed).refusal()).isNull();
    assertThat(log.write(renamed)).isEqualTo("id note");
    assertThat(log.objection(7)).isEmpty();
  }

  @Test
  void aNewColumnThatTakesAnUnlistedNameIsCapturedAtOnce() {
    list();
    TableColumns replaced = table(7, "cards 1:id 2:note 4:pan");

    assertThat(log.alter(replaced).refusal()).isNull();
    assertThat(log.write(replaced)).isEqualTo("id note pan");
  }

  @Test
  void anotherTablesExclusionsDoNotConcernIt() {
    log.configure(Map.of("cards", Set.of("pan"), "users", Set.of("mail")));
    log.start(table(8, "users 1:id 2:mail"));
    log.configure(Map.of("cards", Set.of("pan"), "people", Set.of("pan")));

    log.create(table(8, "people 1:id 2:mail"));
    log.alter(table(8, "people 1:id 2:pan"));
    TableColumns wider = table(7, "cards 1:id 2:note 3:pan 4:mail");
    log.alter(wider);

    assertThat(log.write(wider)).isEqualTo("id note mail");
    assertThat(log.write(table(8, "people 1:id 2:pan"))).isEqualTo("id");
  }

  @Test
  void theBacklogStaysCleanWhenASectionIsRenamedWithItsTable() {
    log.configure(Map.of("wallet", Set.of("pan", "cvv")));
    TableColumns wider = table(7, "cards 1:id 2:note 3:pan 4:cvv");

    log.alter(wider);
    assertThat(log.write(wider)).isEqualTo("id note");
    log.create(table(7, "wallet 1:id 2:note 3:pan 4:cvv"));
    assertThat(log.objection(7)).isEmpty();
  }

  @Test
  void aNewColumnIsDoubtedIfAListedNameWasFreeInAGap() {
    log.open(new LogStretch(500, log.pos, log.pos));

    assertThat(log.edit(table(7, "cards 1:id 2:note 4:old 5:pan")).refusal())
        .contains("called old");
  }

  @Test
  void aRowWithOtherNamesThanTheGatesIsRefused() {
    assertThat(log.write(table(7, "cards 1:id 2:pan 3:note"))).startsWith("refused");
  }

  @Test
  void aSuccessorFindsTheGateOfEachPositionWhateverItsConfig() {
    long start = log.pos;
    TableColumns wider = table(7, "cards 1:id 2:note 3:pan 4:cvv");
    log.write(CARDS);
    log.alter(wider);
    list("pan", "cvv");

    log.open(new LogStretch(start, start, start));

    assertThat(log.write(CARDS)).isEqualTo("id note");
    assertThat(log.alter(wider).denied()).containsExactly("pan");
    assertThat(log.write(wider)).isEqualTo("id note cvv");
  }

  @Test
  void rowsFromBeforeAFirstGateStayOutWhenTheyAreReadAgain() {
    long start = log.pos;
    TableColumns late = table(8, "cards 1:id 2:pan");
    assertThat(log.write(late)).startsWith("refused");
    log.start(late);

    log.open(new LogStretch(start, log.pos, log.pos));

    assertThat(log.write(late)).startsWith("refused");
  }

  @Test
  void aRelayThatAnotherHasOvertakenRestarts() {
    TableColumns wider = table(7, "cards 1:id 2:note 3:pan 4:cvv");
    LogGates slow = log.gates;
    slow.begin(log.pos + 1);
    slow.define(wider, Occasion.Logged.ALTERATION);
    list("pan", "cvv");
    log.alter(wider);

    assertThatThrownBy(slow::commit).isInstanceOf(GatesChangedException.class);
  }

  @Test
  void aGapShutsTheGateUntilAnEdit() {
    log.open(new LogStretch(500, log.pos, log.pos));

    assertThat(log.write(DISGUISED)).startsWith("refused");
    assertThat(log.alter(DISGUISED).refusal()).isNotNull();
    log.edit(DISGUISED);
    assertThat(log.write(DISGUISED)).isEqualTo("id");
  }

  @Test
  void aTableThatMayHaveBecomeAPartitionInAGapPassesNoListedName() {
    TableColumns loose = table(8, "loose 1:id 2:pan");
    TableColumns other = table(10, "other 1:id");
    log.start(loose);
    log.start(table(9, "narrow 1:id"));
    log.start(other);

    log.open(new LogStretch(500, log.pos, log.pos));

    assertThat(log.write(loose)).startsWith("refused");
    assertThat(log.write(table(9, "narrow 1:id 2:pan"))).startsWith("refused");
    assertThat(log.write(other)).isEqualTo("id");
    log.edit(table(8, "loose<cards 1:id 2:pan"));
    assertThat(log.write(loose)).isEqualTo("id");
  }

  @Test
  void aCapturedColumnThatWasRenamedInAGapWaitsForAllow() {
    TableColumns renamed = table(7, "cards 1:id 2:remark 3:pan");
    log.open(new LogStretch(500, log.pos, log.pos));

    assertThat(log.edit(renamed).refusal()).contains("remark", "tidemark allow s.cards");
    log.edit(renamed, 2);
    assertThat(log.write(renamed)).isEqualTo("id remark");
  }

  @Test
  void aFailoverThatUndoesADropLetsNothingThroughThoughItIsDroppedAgain() {
    long fork = log.pos;
    TableColumns narrow = table(7, "cards 1:id 2:note");
    list();
    log.alter(narrow);

    log.restartSource(new LogStretch(fork, fork, log.pos));

    assertThat(log.write(CARDS)).startsWith("refused");
    log.alter(narrow);
    log.edit(narrow);
    assertThat(log.write(narrow)).isEqualTo("id note");
  }

  @Test
  void aColumnThatAFailoverBringsBackIsDeniedAgain() {
    long fork = log.pos;
    list();
    log.alter(table(7, "cards 1:id 2:note"));

    log.restartSource(new LogStretch(fork, fork, log.pos));
    log.pos++;
    log.edit(CARDS);

    assertThat(log.write(CARDS)).isEqualTo("id note");
  }

  @Test
  void aNewEpochKeepsADeniedNameOutAndHasTheOthersWaitThoughAllAreAsTheyWere() {
    list();
    log.stored.forgetRelations();
    log.routes.clear();
    TableColumns restored = table(20, "cards 1:id 2:note 3:pan");
    assertThat(log.write(restored)).startsWith("refused");
    assertThat(log.edit(restored).refusal()).contains("called id or note");
    log.edit(restored, 1, 2);
    assertThat(log.write(restored)).isEqualTo("id note");

    log.stored.forgetRelations();
    TableColumns swapped = table(30, "cards 1:id 2:pan 3:note");
    assertThat(log.edit(swapped).refusal()).contains("an excluded column may now be called");
    assertThat(log.write(swapped)).startsWith("refused");
  }

  @Test
  void aTableWaitsUnderItsNewNameThoughANamesakeHasTakenOverItsGateOfTheLastEpoch() {
    log.configure(Map.of("cards", Set.of("pan"), "aside", Set.of("pan")));
    log.stored.forgetRelations();
    log.routes.clear();
    TableColumns moved = table(7, "aside 1:id 2:note 3:old 4:pan");

    log.start(table(8, "cards 1:id 2:note 3:pan"));
    log.start(moved);

    assertThat(log.write(moved)).startsWith("refused").contains("tidemark allow");
  }

  @Test
  void aTableWaitsUnderItsNewNameThoughTwoGatesOfTheLastEpochHadItsOldOne() {
    log.configure(Map.of("cards", Set.of("pan"), "aside", Set.of("pan")));
    TableColumns namesake = table(8, "cards 1:id 2:note 3:pan");
    log.start(namesake);
    log.stored.forgetRelations();
    log.routes.clear();
    TableColumns moved = table(7, "aside 1:id 2:note 3:old 4:pan");

    log.start(namesake);
    log.start(moved);

    assertThat(log.write(moved)).startsWith("refused").contains("tidemark allow");
  }

  @Test
  void anUnrestrictedTableWaitsThenOnlyIfItHasADeniedNameAndNoSection() {
    log.configure(Map.of("cards", Set.of("pan"), "honest", Set.of()));
    TableColumns spare = table(8, "spare 1:id 2:note 3:pan");
    TableColumns honest = table(9, "honest 1:id 2:pan");
    TableColumns plain = table(10, "plain 1:id 2:note");
    List.of(spare, honest, plain).forEach(log::start);
    log.stored.forgetSource();

    assertThat(log.edit(CARDS).refusal()).contains("called id or note");
    assertThat(log.edit(spare).refusal()).contains("s.spare has the column pan");
    assertThat(log.edit(honest)).isEqualTo(Passage.WHOLE);
    assertThat(log.edit(plain)).isEqualTo(Passage.WHOLE);
  }

  @Test
  void aTableThatIsInTheSameDatabaseWithAllItsIdsAndNamesDoesNotWait() {
    TableColumns honest = table(8, "honest 1:id 2:pan");
    log.start(honest);
    log.stored.forgetRelations();
    log.edit(CARDS);
    log.edit(honest);

    assertThat(log.write(CARDS)).isEqualTo("id note");
    assertThat(log.write(honest)).isEqualTo("id pan");
  }

  @Test
  void aFirstTableGoesByTheColumnsThatItHadWhenANodeFirstSawIt() {
    for (long relation : List.of(8L, 9L)) {
      TableColumns seen = table(relation, "cards 1:id 2:note 3:pan");
      log.reviseGates(
          List.of(
              GateHistory.ofSight(
                  relation, log.all().latest().next(seen, Occasion.Edit.plain(relation)))));
      assertThat(log.write(seen)).startsWith("refused");
    }
    TableColumns aside = table(8, "aside 1:id 2:note 3:pan");
    TableColumns disguised = table(9, "cards 1:id 3:note 4:pan");

    log.start(aside);
    log.start(disguised);

    assertThat(log.write(aside)).isEqualTo("id note");
    assertThat(log.write(disguised)).isEqualTo("id");
  }

  /** On a restored Kafka, a coordinator can take the pipeline for new until a relay halts it. */
  @Test
  void aNodesFirstSightOfATableVouchesForNothingInANewEpoch() {
    TableColumns late = table(8, "late<cards 1:id 2:old 3:pan");
    log.reviseGates(
        List.of(GateHistory.ofSight(8, log.all().latest().next(late, Occasion.Edit.plain(8)))));
    log.stored.forgetRelations();

    assertThat(log.edit(late).refusal()).contains("called id or old");
  }

  @Test
  void anEarlierReleasesDefinitionHoldsItsTableBackOnlyIfADeniedNameIsFreeInIt() {
    log.alter(table(7, "cards 0:id 0:note 0:pan 0:more"));
    log.edit(CARDS);
    assertThat(log.write(CARDS)).isEqualTo("id note");

    log.alter(table(7, "cards 0:id 0:note"));
    log.alter(table(7, "cards 0:id 0:note 0:pan"));
    assertThat(log.edit(CARDS).refusal()).contains("called id or note");
  }

  @Test
  void aWriteThatWasHeldUpOverANewEpochDoesNotReplaceThatGate() {
    log.create(table(8, "cards 1:id 2:pan"));
    GateHistory heldUp = log.gates().getLast();
    log.stored.forgetRelations();
    log.epoch++;
    List<GateHistory> former = log.gates();

    assertThat(log.reviseGates(List.of(heldUp))).isFalse();
    assertThat(log.gates()).isEqualTo(former);
  }

  @Test
  void aGapDoesNotReplaceAnEarlierEpochsGateBeforeThatIsTakenOver() {
    TableColumns renamed = table(7, "cards 1:id 2:note 3:old 4:pan");
    log.alter(renamed);
    log.define(renamed, Occasion.Edit.of(7, List.of(3), List.of()));
    log.stored.forgetRelations();
    log.epoch++;
    log.open(new LogStretch(200, 0, 0));
    assertThat(log.edit(renamed).denied()).containsOnly("old", "pan");
    log.edit(renamed, 1, 2);

    assertThat(log.write(renamed)).isEqualTo("id note");
  }

  @Test
  void theLastExcludedColumnStaysOutIfARestoreUndoesItsDrop() {
    log.alter(table(7, "cards 1:id 2:note"));
    log.configure(Map.of());
    assertThat(log.all().latest().excludesAny()).as("new tables need no gate").isFalse();
    log.stored.forgetRelations();
    log.epoch++;
    log.open(new LogStretch(200, 0, 0));

    assertThat(log.write(CARDS)).startsWith("refused");
    assertThat(log.edit(CARDS).refusal()).contains("tidemark allow s.cards");
  }

  @Test
  void aStartThatWasDecidedBeforeAGapWaitsForTheGateToOpen() {
    Capture capture =
        Samples.capture(
            Samples.placement("p", "cards", 0),
            Settings.of(Format.JSON),
            List.of(Samples.column("id", "bigint")),
            List.of());
    Mark start = new Mark.Start(capture, 1, 0, false, 0, 0, 0, false, false, 0);

    log.open(new LogStretch(200, 150, 150));
    log.gates.begin(201);
    assertThat(log.gates.passes(start)).isFalse();
    log.edit(CARDS);
    assertThat(log.gates.passes(start)).isTrue();
  }

  @Test
  void aRenameBeforeANewEpochHasTakenTheGateOverLetsNothingThrough() {
    log.alter(table(7, "cards 1:id 2:note 3:old 4:pan"));
    log.stored.forgetRelations();
    log.epoch++;
    TableColumns renamed = table(7, "aside 1:id 2:note 3:old 4:pan");
    log.routes.put(7L, Set.of(renamed.name()));
    log.configure(Map.of("cards", Set.of("pan"), "aside", Set.of("pan")));

    assertThat(log.write(table(7, "aside 1:id 2:note 3:old"))).startsWith("refused");
    log.alter(renamed);
    assertThat(log.write(renamed)).startsWith("refused");
    // A missing grant gives it a gate.
    log.alter(table(7, "aside 1:id 2:note 3:old 4:pan!"));
    assertThat(log.write(renamed)).startsWith("refused");
  }

  @Test
  void aDroppedTableWhoseGateHasBeenClearedAwayGetsNoRouteWhenItsLogIsReadAgain() {
    TableColumns brief = table(8, "brief 1:id 2:pan");
    long before = log.pos;
    log.create(brief);
    log.reviseGates(List.of(log.gates().getLast().next(1, List.of(), 0)));

    log.open(new LogStretch(before, before + 10, before + 10));

    assertThat(log.create(brief).refusal()).isNotNull();
  }

  @Test
  void grantsCountAsTheyStandAtTheCommit() {
    log.gates.begin(++log.pos);
    TableColumns added = table(7, "cards 1:id 2:note 3:pan! 4:more!");
    assertThat(log.gates.define(added, Occasion.Logged.ALTERATION).refusal()).isNull();
    log.gates.define(table(7, "cards 1:id 2:note 3:pan! 4:more"), Occasion.Logged.ALTERATION);
    assertThat(log.gates.commit()).isEmpty();

    log.gates.begin(++log.pos);
    log.gates.define(added, Occasion.Logged.ALTERATION);
    assertThat(log.gates.commit()).containsOnlyKeys(7L);
    assertThat(log.write(added)).contains("may not read more");
  }

  @Test
  void aRightThatWentUnseenShutsOnlyTheGatesThatNeedIt() {
    log.gates.shutUnreadable(
        List.of(table(7, "cards 1:id 2:note 3:pan!")), List.of(), 900, Map.of());
    assertThat(log.write(CARDS)).isEqualTo("id note");

    log.gates.shutUnreadable(
        List.of(table(7, "cards 1:id 2:note! 3:pan!")), List.of(), 900, Map.of());
    log.edit(CARDS);
    assertThat(log.write(CARDS)).as("an edit from before the loss").startsWith("refused");
  }

  @Test
  void onlyTheGatesThatTheSlotHasNotPassedAreKept() {
    for (int id = 4; id < 10; id++) {
      log.gates.confirmed(log.pos);
      log.alter(table(7, "cards 1:id 2:note 3:pan " + id + ":more"));
    }

    assertThat(log.gates().getFirst().steps()).hasSize(2);
  }

  private void list(String... columns) {
    log.configure(Map.of("cards", Set.of(columns)));
  }
}
