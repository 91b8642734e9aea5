package dev.tidemark.journal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a floor does when a second slot starts ahead of the first. */
class TwoSlotsTest implements Sequencer.Listener {
  private final List<String> gaps = new ArrayList<>();
  private final Sequencer sequencer = new Sequencer(1, 0, Cursor.after(100));

  @Test
  void theSecondSlotsOwnFloorDeclaresAGapThatIsNone() {
    sequencer.accept(batch(150, 150, 160), this);
    assertThat(gaps).containsExactly("100..150");
  }

  @Test
  void withNoFloorItWaitsForTheFirst() {
    List.of(batch(0, 150, 160), batch(90, 100, 165), batch(0, 160, 170))
        .forEach(batch -> sequencer.accept(batch, this));
    assertThat(gaps).isEmpty();
    assertThat(sequencer.cursor()).isEqualTo(Cursor.after(170));
  }

  @Test
  void aLostFirstSlotStillDeclaresAGapThatTheSecondCouldFill() {
    List.of(batch(150, 150, 160), batch(0, 100, 160))
        .forEach(batch -> sequencer.accept(batch, this));
    assertThat(gaps).containsExactly("100..150");
  }

  private static Batch batch(long floor, long from, long to) {
    Batch.Lineage lineage = new Batch.Lineage(1, 0, 0, 0);
    return new Batch(lineage, floor, Cursor.after(from), Cursor.after(to), 0, List.of());
  }

  @Override
  public void accept(Entry entry) {}

  @Override
  public void gap(long from, long to) {
    gaps.add(from + ".." + to);
  }

  @Override
  public void restart(int epoch, long pos) {}
}
