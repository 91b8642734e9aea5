package dev.tidemark.source.gate;

import static dev.tidemark.source.gate.ScriptedLog.table;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.follow.journal.Catalog.Binding;
import dev.tidemark.follow.journal.Halt;
import dev.tidemark.follow.journal.History;
import dev.tidemark.model.table.GateHistory;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Restricted tables that wait for an operator in a later epoch, though no secret has moved. */
class NeedlessWaitsTest {
  private static final TableColumns CARDS = table(7, "cards 1:id 2:pan");

  private final ScriptedLog log = new ScriptedLog();

  @BeforeEach
  void excludeThePan() {
    log.configure(Map.of("cards", Set.of("pan")));
  }

  /** The relay begins another epoch if the source restarts before the first entry. */
  @Test
  void aFirstTableOutlastsARestartOfTheSource() {
    sightAndRebind(History.FIRST);
    log.start(CARDS);

    assertThat(log.write(CARDS)).isEqualTo("id");
  }

  @Test
  void aFirstTablesSecretStaysOutUnderAnotherNameAfterARestartOfTheSource() {
    sightAndRebind(History.FIRST);
    TableColumns disguised = table(7, "cards 1:id 2:note 3:pan");
    log.start(disguised);

    assertThat(log.write(disguised)).isEqualTo("id");
  }

  @Test
  void noFirstSightOfATableOutlastsAnOperatorsEpoch() {
    sightAndRebind(History.FIRST.with(Halt.ofAll("begun")));
    log.start(CARDS);

    assertThat(log.write(CARDS)).startsWith("refused");
  }

  private void sightAndRebind(History after) {
    log.reviseGates(
        List.of(GateHistory.ofSight(7, log.all().latest().next(CARDS, Occasion.Edit.plain(7)))));
    binding(2, after).takeOver(log.stored, binding(1, History.FIRST));
  }

  private static Binding binding(int epoch, History history) {
    return new Binding("address", "identity", epoch, epoch - 1, 1, "", epoch, 0, history);
  }

  @Test
  @KnownIssue("it is taken for the table that an earlier epoch had under its name")
  void aTableThatIsMadeAnewGoesByItsSection() {
    log.start(CARDS);
    log.stored.forgetRelations();

    assertThat(log.create(table(8, "cards 1:id 2:pan")).refusal()).isNull();
  }
}
