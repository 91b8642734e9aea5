package dev.tidemark.source.gate;

import static dev.tidemark.source.gate.ScriptedLog.table;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** What an edit makes of a table that could not pass. */
class EditsTest {
  private final ScriptedLog log = new ScriptedLog();

  @Test
  void onlyAnEditGivesARightBackAndTheGrantsAtItsCommitDoNotUndoThat() {
    TableColumns granted = table(7, "cards 1:id 2:pan! 3:age");
    log.configure(Map.of("cards", Set.of("pan")));
    log.start(table(7, "cards 1:id 2:pan! 3:age!"));
    log.alter(granted);
    assertThat(log.write(granted)).contains("may not read age");

    log.gates.begin(++log.pos);
    log.gates.define(granted, Occasion.Edit.plain(7));
    log.gates.define(granted, Occasion.Logged.ALTERATION);

    assertThat(log.gates.commit()).isEmpty();
    assertThat(log.write(granted)).isEqualTo("id age");
  }

  @Test
  void aTableThatIsRenamedWithItsSecretBeforeANewEpochWaits() {
    log.configure(Map.of("cards", Set.of("pan"), "wallet", Set.of("pan")));
    log.start(table(7, "cards 1:id 2:pan"));
    log.stored.forgetRelations();
    TableColumns renamed = table(9, "wallet 1:id 2:old 3:pan");

    log.start(renamed);

    assertThat(log.write(renamed)).startsWith("refused").contains("old");
  }

  @Test
  void aTableThatNoGateHasKnownWaitsAfterAGapOrALostCatalog() {
    log.configure(Map.of("cards", Set.of("pan")));
    TableColumns found = table(7, "cards 1:id 2:old 3:pan");

    log.gates.begin(++log.pos);
    log.gates.define(found, new Occasion.Edit(7, List.of(3), List.of(), false, true, true));
    assertThat(log.gates.commit()).isEmpty();

    assertThat(log.write(found)).startsWith("refused").contains("old");
  }

  @Test
  void aTableThatTakesANameJustAfterTheGatesWereLostWaits() {
    log.all().noteLoss();
    log.configure(Map.of("cards", Set.of("pan")));

    assertThat(log.create(table(8, "backup 1:id 2:old")).refusal()).contains("old");
    assertThat(log.create(table(7, "cards 1:id 2:old 3:pan")).refusal()).contains("old");
  }

  @Test
  void aTableThatIsBornBeforeTheRestrictedOnesHaveBeenLookedAtWaits() {
    log.configure(Map.of("cards", Set.of("pan")));
    log.start(table(7, "cards 1:id 2:pan"));
    log.stored.forgetRelations();

    assertThat(log.create(table(8, "backup 1:id 2:old")).refusal()).isNotNull();
    log.edit(table(7, "cards 1:id 2:pan"), 1);
    assertThat(log.create(table(10, "later 1:id")).refusal()).isNull();
  }
}
