package dev.tidemark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Plants faults that show only after a loss, which must not excuse them. */
class LossShortcutsTest {
  @TempDir Path folder;

  @Test
  void eachRestartAfterANewEpochHalts() throws Exception {
    assertCaught(
        Simulation.class,
        "a halt that no fault explains",
        "follow/relay/RestoreDetector",
        "return unproved.stream()",
        "return (binding.history().seqBase() == 0 || binding.boot() == tail.boot()) && unproved.stream()");
  }

  @Test
  void aTruncateEventIsSentUnasked() throws Exception {
    assertCaught(
        Simulation.class,
        "the config does not allow",
        "model/table/Capture",
        "settings.truncateEvents()",
        "true");
  }

  @Test
  void aNewEpochAfterARestoreOfKafkaHasNoSinkEmptied() throws Exception {
    assertCaught(
        Simulation.class,
        "nobody was asked to empty",
        "recovery/Survey",
        "        question,",
        "Optional.empty(),",
        "recovery/Debts",
        "doubted || sinks != Prospect.Sinks.IN_STEP",
        "doubted");
  }

  @Test
  void aJournalThatTheSlotCanSendAgainIsRepairedAsAGap() throws Exception {
    assertCaught(
        Simulation.class,
        "a resend differs",
        "follow/journal/Sequencer",
        "lacksBatches(lineage)) {",
        """
        lacksBatches(lineage) && batch.from().compareTo(cursor) <= 0) {
          listener.gap(0, cursor.pos());
        } else if (lineage.epoch() == epoch && !begins && lacksBatches(lineage)) {\
        """);
  }

  private void assertCaught(Class<?> simulation, String words, String... edit) throws Exception {
    assertThat(new Planted(folder).breaksAPromise(simulation, List.of(edit), words)).isTrue();
  }
}
