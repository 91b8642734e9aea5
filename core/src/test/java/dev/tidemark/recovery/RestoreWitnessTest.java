package dev.tidemark.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.follow.journal.Catalog.Binding;
import dev.tidemark.follow.journal.Halt;
import dev.tidemark.follow.journal.History;
import dev.tidemark.recovery.RestoreWitness.Ends;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RestoreWitnessTest {
  private static final Binding FIRST = new Binding("a", "i", 1, 0, 1, "", 1, 0, History.UNBROKEN);
  private static final Binding RESTARTED = FIRST.with(History.UNBROKEN, 2, 0);

  private final List<Binding> halted = new ArrayList<>();
  private final List<Ends> torn = new ArrayList<>();
  private Ends ends = new Ends(100, 100);
  private final RestoreWitness witness =
      new RestoreWitness(() -> torn.isEmpty() ? ends : torn.removeFirst(), halted::add);

  @BeforeEach
  void relay() {
    witness.look(FIRST, true);
  }

  @Test
  void aFormerRelayHaltsOnceKafkaHasGoneBackAndTheSourceHasRestarted() {
    look(FIRST, 100, 100);
    look(FIRST, 50, 50);
    look(RESTARTED, 51, 51);

    assertThat(halted).containsExactly(RESTARTED);
  }

  @Test
  void aFormerRelayHaltsIfTheRestoreFallsBetweenTheRequestsOfOneLook() {
    torn.add(new Ends(100, 50));
    look(FIRST, 50, 50);
    look(RESTARTED, 51, 51);

    assertThat(halted).containsExactly(RESTARTED);
  }

  @Test
  void aFormerRelayDoesNotHaltIfTheLostPartHasBeenSentAgainOrOnlyOneTopicHasGone() {
    look(FIRST, 99, 99);
    look(FIRST, 101, 101);
    look(RESTARTED, 101, 0);

    assertThat(halted).isEmpty();
  }

  @Test
  void aFormerRelayDoesNotHaltAgainAfterAHaltThatAnOperatorHasLifted() {
    look(FIRST.with(History.UNBROKEN.with(Halt.ofAll("lost"))), 0, 0);
    look(RESTARTED, 1, 1);

    assertThat(halted).isEmpty();
  }

  @Test
  void aFormerRelayDoesNotHaltAfterANewEpochThatItHasSleptThrough() {
    look(RESTARTED.with(History.UNBROKEN.with(1_000_000, false)), 1, 1);

    assertThat(halted).isEmpty();
  }

  private void look(Binding binding, long journal, long reports) {
    ends = new Ends(journal, reports);
    witness.look(binding, false);
  }
}
