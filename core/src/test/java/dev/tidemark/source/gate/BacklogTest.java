package dev.tidemark.source.gate;

import static dev.tidemark.source.gate.ScriptedLog.table;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A relay with no exclusions, which is behind the source. */
class BacklogTest {
  private static final TableColumns CARDS = table(7, "cards 1:id 2:pan");

  private final ScriptedLog log = new ScriptedLog();

  @BeforeEach
  void fallBehind() {
    log.configure(Map.of());
    log.routes.put(CARDS.relation(), Set.of(CARDS.name()));
    log.gates.logged(log.pos + 3);
    log.alter(CARDS);
  }

  @Test
  void oneReadOfTheCatalogServesForTheWholeBacklog() {
    long revision = log.gates.revision();
    assertThat(log.alter(CARDS)).isEqualTo(Passage.WHOLE);
    assertThat(log.gates.revision()).isEqualTo(revision);
  }

  @Test
  void aMissingGrantCountsAllTheSame() {
    log.alter(table(7, "cards 1:id 2:pan!"));
    assertThat(log.write(CARDS)).contains("may not read pan");
  }

  @Test
  void beyondItTheWordOfAnotherRelayCounts() {
    log.alter(CARDS);
    LogGates heldUp = log.gates;
    log.configure(Map.of("cards", Set.of("pan")));
    log.define(CARDS, Occasion.Edit.of(CARDS.relation(), List.of(2), List.of()));

    heldUp.begin(log.pos + 1);
    assertThat(heldUp.define(CARDS, Occasion.Logged.ALTERATION).denied()).containsExactly("pan");
  }
}
