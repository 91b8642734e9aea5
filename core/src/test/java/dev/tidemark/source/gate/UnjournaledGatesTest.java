package dev.tidemark.source.gate;

import static dev.tidemark.source.gate.ScriptedLog.table;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.table.GateHistory;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The source restarts after a table's first gate has been stored, and before a shard has it. */
class UnjournaledGatesTest {
  private static final TableColumns CARDS = table(7, "cards 1:id 2:pan");
  private static final TableColumns RENAMED = table(7, "cards 1:id 2:old 3:pan");

  private final ScriptedLog log = new ScriptedLog();
  private final long journaledPos = log.pos;

  @BeforeEach
  void exclude() {
    log.configure(Map.of("cards", Set.of("pan")));
  }

  @Test
  void whatAnEarlierEpochWithheldStaysOut() {
    log.start(CARDS);
    log.beginEpoch();
    long start = log.pos;
    log.alter(CARDS);
    log.alter(RENAMED);

    log.restartSource(new LogStretch(start, start, start));
    log.alter(CARDS);
    log.alter(RENAMED);
    log.start(RENAMED);

    assertThat(log.write(RENAMED)).doesNotContain("id old");
    log.edit(RENAMED, 1);
    assertThat(log.write(RENAMED)).isEqualTo("id");
  }

  @Test
  void whatTheFirstStartSawStaysOut() {
    log.reviseGates(
        List.of(GateHistory.ofSight(7, log.all().latest().next(CARDS, Occasion.Edit.plain(7)))));
    log.define(RENAMED, Occasion.Edit.plain(7));

    restartSource();
    log.start(RENAMED);

    assertThat(log.write(RENAMED)).isEqualTo("id");
  }

  @Test
  void theEditThatMadeTheGateOpensItAgain() {
    log.define(CARDS, Occasion.Edit.plain(7));

    restartSource();
    log.start(CARDS);

    assertThat(log.write(CARDS)).isEqualTo("id");
  }

  @Test
  void aNewTableLosesNoEvent() {
    log.create(CARDS);

    restartSource();
    log.create(CARDS);

    assertThat(log.write(CARDS)).isEqualTo("id");
  }

  @Test
  void aTableThatWasCapturedBeforeAnyExclusionLosesNoEvent() {
    log.routes.put(7L, Set.of(CARDS.name()));
    exclude();
    log.start(CARDS);

    restartSource();

    assertThat(log.write(CARDS)).isEqualTo("id pan");
  }

  private void restartSource() {
    log.restartSource(new LogStretch(journaledPos, journaledPos, journaledPos));
  }
}
