package dev.tidemark.source.gate;

import static dev.tidemark.source.gate.ScriptedLog.table;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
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
  @KnownIssue("a restart of the source at the first start looks like a restore")
  void aFirstTableOutlastsARestartOfTheSource() {
    log.reviseGates(
        List.of(GateHistory.ofSight(7, log.all().latest().next(CARDS, Occasion.Edit.plain(7)))));
    log.stored.forgetRelations();

    assertThat(log.edit(CARDS).refusal()).isNull();
  }

  @Test
  @KnownIssue("it is taken for the table that an earlier epoch had under its name")
  void aTableThatIsMadeAnewGoesByItsSection() {
    log.start(CARDS);
    log.stored.forgetRelations();

    assertThat(log.create(table(8, "cards 1:id 2:pan")).refusal()).isNull();
  }
}
