package dev.tidemark.cluster.coordinator.tables;

import static dev.tidemark.source.gate.ScriptedLog.table;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.table.GateHistory;
import dev.tidemark.source.gate.LogStretch;
import dev.tidemark.source.gate.Occasion;
import dev.tidemark.source.gate.ScriptedLog;
import dev.tidemark.source.gate.TableColumns;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a dropped table withheld stays out if a restore brings the table back. */
class EndedGatesTest {
  private static final TableColumns CARDS = table(7, "cards 1:id 2:pan");
  private static final TableColumns NARROW = table(8, "cards 1:id");

  private final ScriptedLog log = new ScriptedLog();
  private final EndedGates ended = new EndedGates(log, () -> ++log.pos, () -> log.pos);
  private long backupPos;

  @BeforeEach
  void captureCards() {
    log.configure(Map.of("cards", Set.of("pan")));
    log.start(CARDS);
    backupPos = log.pos;
  }

  @Test
  void aDroppedTablesGateHoldsNoTableBackUntilTheTableReturns() {
    dropAllBut(Set.of());
    log.configure(Map.of());
    log.restartSource(new LogStretch(log.pos + 50, log.pos, log.pos));

    assertThat(log.all().latest().excludesAny()).isFalse();
    log.create(table(8, "cards 1:id 2:pan"));
    assertThat(log.write(table(8, "cards 1:id 2:pan"))).isEqualTo("id pan");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPartitionWaitsIfItsSightedSiblingsWentBeforeTheyHadGates(boolean isBornInTheLog) {
    sightPartition();
    dropAllBut(Set.of(7L));
    TableColumns later = table(9, "days_2<days 1:id 2:note 3:pan");

    log.define(later, isBornInTheLog ? Occasion.Logged.ARRIVAL : Occasion.Edit.plain(9));

    assertThat(log.write(later)).contains("may now be called id or note", "tidemark allow");
  }

  @Test
  void aPartitionWaitsIfItsSightedSiblingWasDetachedBeforeItHadAGate() {
    sightPartition();
    log.start(table(8, "days_1 1:id 2:note 3:pan"));
    TableColumns later = table(9, "days_2<days 1:id 2:note 3:pan");

    log.start(later);

    assertThat(log.write(later)).contains("may now be called id or note");
  }

  @Test
  void aPartitionThatComesBeforeTheSlotIsJudgedByTheIdsOfItsSightedSibling() {
    sightPartition();
    TableColumns later = table(9, "days_2<days 1:id 2:note 3:pan");
    log.reviseGates(log.all().latest().sights(List.of(later)));

    log.start(table(8, "days_1<days 1:id 3:note 4:pan"));
    log.start(later);

    assertThat(log.write(later)).matches("id|refused.*");
  }

  @Test
  void aPartitionAsksForAnOperatorIfItsSightedSiblingIsLeftOut() {
    sightPartition();
    ended.detachSights(log.all().latest(), Set.of(8L));
    TableColumns later = table(9, "days_2<days 1:id 2:note 3:pan");

    log.start(later);

    assertThat(log.write(later)).contains("tidemark allow");
  }

  @Test
  void aRootMayReplaceAllItsPartitionsOnceOneHasHadAGate() {
    log.start(sightPartition());
    dropAllBut(Set.of(7L, 8L));
    dropAllBut(Set.of(7L));
    TableColumns later = table(9, "days_2<days 1:id 2:note 3:pan");

    log.create(later);

    assertThat(log.write(later)).isEqualTo("id note");
  }

  @Test
  void aSightOutlastsADropThatIsUndoneBeforeTheRelayHasBegun() {
    log.configure(Map.of("cards", Set.of("pan"), "days", Set.of("pan")));
    log.reviseGates(log.all().latest().sights(List.of(table(8, "days 1:id 2:pan"))));
    EndedGates early = new EndedGates(log, () -> ++log.pos, () -> 0);
    early.step(log.all().latest(), Set.of(7L), _ -> false);
    early.step(log.all().latest(), Set.of(7L), _ -> false);
    TableColumns restored = table(8, "days 1:id 2:old 3:pan");

    log.start(restored);

    assertThat(log.write(restored)).matches("id|refused.*");
  }

  private TableColumns sightPartition() {
    log.configure(Map.of("cards", Set.of("pan"), "days", Set.of("pan")));
    TableColumns first = table(8, "days_1<days 1:id 2:note 3:pan");
    log.reviseGates(log.all().latest().sights(List.of(first)));
    return first;
  }

  @ParameterizedTest
  @CsvSource({"false, refused.*tidemark allow.*", "true, id"})
  void idsThatAnUpgradeFoundByNameAreDoubtedIfTheUnreadLogIsLost(boolean wasRead, String outcome) {
    GateHistory gate = log.gates().getFirst();
    log.reviseGates(List.of(gate.next(gate.boot(), gate.steps(), 0).withUnproved(true)));
    if (wasRead) {
      dropAllBut(Set.of(7L));
    }

    log.open(new LogStretch(log.pos + 50, log.pos, log.pos));
    log.edit(CARDS);

    assertThat(log.write(CARDS)).matches(outcome);
  }

  @Test
  void idsThatAnUpgradeFoundByNameAreDoubtedInANewEpoch() {
    GateHistory gate = log.gates().getFirst();
    log.reviseGates(List.of(gate.next(gate.boot(), gate.steps(), 0).withUnproved(true)));

    log.beginEpoch();

    assertThat(log.edit(CARDS).refusal()).contains("tidemark allow");
  }

  @Test
  void aRestoredTableWaitsInANewEpochThoughItsSectionHasGone() {
    dropAllBut(Set.of());
    log.configure(Map.of());
    log.beginEpoch();

    assertThat(log.write(CARDS)).startsWith("refused");
    assertThat(log.edit(CARDS).refusal()).contains("called id or pan");
  }

  @Test
  void aRecoveryToAPointInTimeBringsItsGateBack() {
    dropAllBut(Set.of());
    log.configure(Map.of());
    log.restartSource(new LogStretch(backupPos, backupPos, log.pos));

    assertThat(log.write(CARDS)).startsWith("refused");
    log.start(CARDS);
    assertThat(log.write(CARDS)).isEqualTo("id");
  }

  @Test
  void aDroppedTablesRowsStayOutIfItsLogIsReadAgain() {
    dropAllBut(Set.of());
    log.configure(Map.of());
    log.open(new LogStretch(backupPos - 1, log.pos, log.pos));

    assertThat(log.create(CARDS).refusal()).isNotNull();
    assertThat(log.write(CARDS)).startsWith("refused");
  }

  @Test
  void rowsFromBeforeTheGateThatATableGetsInANewEpochStayOut() {
    dropAllBut(Set.of());
    log.configure(Map.of());
    log.beginEpoch();
    long start = log.pos;
    log.write(CARDS);
    log.edit(CARDS);

    log.open(new LogStretch(start, start, start));

    assertThat(log.write(CARDS)).startsWith("refused");
  }

  @Test
  void aNamesakesOpenGateDoesNotLetItsColumnIn() {
    log.configure(Map.of("cards", Set.of()));
    log.start(NARROW);
    log.beginEpoch();

    assertThat(log.edit(CARDS).refusal()).contains("pan");
  }

  @Test
  void aNamesakesOpenGateLetsNoColumnInIfTheTableWasRenamedAsideBeforeItsDrop() {
    log.alter(table(7, "aside 1:id 2:pan"));
    log.configure(Map.of("cards", Set.of()));
    log.start(NARROW);
    dropAllBut(Set.of(8L));
    log.beginEpoch();

    assertThat(log.edit(CARDS).refusal()).contains("called pan");
  }

  @Test
  void aNamesakesOpenGateLetsNoColumnInIfTheNamesakeHasTokensUnderThatName() {
    swapForTokens();
    dropAllBut(Set.of(8L));
    log.beginEpoch();

    assertThat(log.edit(CARDS).refusal()).contains("called pan");
  }

  @Test
  void aNamesakesOpenGateLetsNoColumnInIfTheTableWasOnlyRenamedAside() {
    swapForTokens();
    log.beginEpoch();

    assertThat(log.edit(CARDS).refusal()).contains("called pan");
  }

  private void swapForTokens() {
    log.alter(table(7, "aside 1:id 2:pan"));
    log.configure(Map.of("cards", Set.of(), "aside", Set.of("pan")));
    log.start(table(8, "cards 1:id 2:pan"));
  }

  @Test
  void aNamesakesOpenGateLetsNoColumnInIfTheNamesakeWasMadeAndRenamedInOneTransaction() {
    dropAllBut(Set.of());
    log.configure(Map.of());
    log.beginEpoch();
    log.gates.begin(log.pos + 1);
    log.gates.define(table(8, "fresh 1:id"), Occasion.Logged.ARRIVAL);
    log.create(NARROW);
    log.beginEpoch();

    assertThat(log.write(CARDS)).startsWith("refused");
    assertThat(log.edit(CARDS).refusal()).contains("pan");
  }

  @Test
  void aPipelineWithNoListHasNoExclusionsOnceANewEpochHasNotFoundIt() {
    dropAllBut(Set.of());
    log.configure(Map.of());
    log.beginEpoch();
    ended.endRecall(log.all().latest(), Set.of(CARDS.name()));
    assertThat(log.all().latest().excludesAny()).as("while a table has its name").isTrue();

    ended.endRecall(log.all().latest(), Set.of());
    assertThat(log.all().latest().excludesAny()).isFalse();

    log.beginEpoch();
    assertThat(log.edit(CARDS).refusal()).contains("called id or pan");
  }

  @Test
  void whileItWaitsSoDoesATableFromAGap() {
    dropAllBut(Set.of());
    log.configure(Map.of());
    log.beginEpoch();
    log.edit(CARDS);

    assertThat(log.edit(table(8, "cards_2 1:id 2:pan")).refusal()).isNotNull();
    assertThat(log.all().latest().excludesAny()).isTrue();
  }

  @Test
  void aDroppedTablesGateOutlastsAnEpochInWhichItDidNotComeBack() {
    log.configure(Map.of());
    log.start(NARROW);
    dropAllBut(Set.of(8L));
    log.beginEpoch();
    log.edit(table(20, "cards 1:id"), 1);
    log.beginEpoch();

    assertThat(log.write(CARDS)).startsWith("refused");
    assertThat(log.edit(CARDS).refusal()).contains("pan");
  }

  @Test
  void aNamesakeThatIsAsItWasDoesNotWait() {
    log.configure(Map.of());
    log.start(NARROW);
    dropAllBut(Set.of(8L));
    log.beginEpoch();
    log.edit(NARROW);

    assertThat(log.write(NARROW)).isEqualTo("id");
  }

  @Test
  void aNamesakeThatIsBornInTheNewEpochDoesNotWait() {
    dropAllBut(Set.of());
    log.beginEpoch();
    TableColumns namesake = table(8, "cards 1:id 2:pan");
    log.create(namesake);

    assertThat(log.write(namesake)).isEqualTo("id");
  }

  @Test
  void aNamesakeThatLacksWhatItsSectionListsWaits() {
    dropAllBut(Set.of());
    log.beginEpoch();

    assertThat(log.create(table(8, "cards 1:id 2:number")).refusal()).contains("no column pan");
  }

  @Test
  void onlyTheLatestOfManyWithOneColumnAreRemembered() {
    log.configure(Map.of("cards", Set.of("pan"), "days", Set.of("mail")));
    dropAllBut(Set.of());
    for (long relation = 10; relation < 1300; relation++) {
      log.start(table(relation, "day_" + relation + "<days 1:id 2:mail"));
      if (relation % 100 == 99) {
        dropAllBut(Set.of());
      }
    }

    List<Long> remembered = log.gates().stream().map(GateHistory::relation).toList();
    assertThat(remembered).contains(7L, 1299L).doesNotContain(10L).hasSize(1001);
  }

  private void dropAllBut(Set<Long> existing) {
    log.routes.keySet().retainAll(existing);
    for (int step = 0; step < 3; step++) {
      ended.step(log.all().latest(), existing, log.routes::containsKey);
    }
  }
}
