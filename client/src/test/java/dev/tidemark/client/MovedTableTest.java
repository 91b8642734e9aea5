package dev.tidemark.client;

import static dev.tidemark.client.Script.wanted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.Script.Table;
import dev.tidemark.client.TablePosition.State;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A partition that is attached or detached goes on in new lanes. */
class MovedTableTest {
  private final Script script = new Script();
  private final Table before = script.table("s.t");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMirrorDropsTheOldRowsAndTakesTheNewCopy(boolean wasDown) {
    before.insert(1);
    script.report();
    script.open(wanted());
    script.drain();

    before.insert(2);
    Table after = before.move();
    script.report();
    if (!wasDown) {
      script.drain();
      assertThat(script.position("s.t").state()).isEqualTo(State.PENDING);
      assertThat(script.position("s.t").exact()).isFalse();
    }
    before.forget();
    copy(after, 3);
    script.resume(wanted());
    script.drain();

    // A mirror that is running also gets the truncate with which the new lane begins.
    assertThat(script.values()).isEqualTo(wasDown ? List.of(1L, 0L, 3L) : List.of(1L, 0L, 0L, 3L));
    assertThat(script.position("s.t").exact()).isTrue();
    assertThat(script.subscription.bookmark().lanes).containsOnlyKeys(new LaneId("s.t", 1, 0));
  }

  @Test
  void aNewMirrorReadsOnlyThePresentLanes() {
    before.insert(1);
    copy(before.move(), 2);
    script.open(wanted());
    script.drain();
    assertThat(script.values()).containsExactly(2L);
    assertThat(script.cuts.getLast().isExact()).isTrue();
  }

  @Test
  void noRowOfTheNewCopyFollowsACutThatLiesBeyondIt() {
    before.members = "'format':'json','rows':1,";
    before.insert(1);
    script.open(wanted());
    catchUp();
    Table after = before.move();
    catchUp();
    before.forget();
    after.state = "copying";
    after.members = before.members;
    after.truncate(0);
    after.insert(2);
    catchUp();
    List<Cut> cuts = List.copyOf(script.cuts);
    int delivered = script.changes.size();
    assertThat(script.values()).endsWith(0L, 2L);

    after.state = "live";
    catchUp();

    assertThat(script.changes).hasSize(delivered);
    assertThat(cuts.getLast().pos()).isEqualTo(script.changes.getLast().pos());
    assertThat(script.position("s.t").exact()).isTrue();
  }

  private void catchUp() {
    script.report();
    script.drain();
  }

  @Test
  void eventsGoOnAcrossTheMoveWithNoGap() {
    before.early(1);
    script.report();
    before.insert(2);
    script.report();
    Table after = before.move();
    script.report();
    after.early(3);
    script.report();
    before.forget();
    copy(after, 4);
    script.open(wanted().events());
    script.drain();
    assertThat(script.values()).containsExactly(1L, 2L, 3L, 4L);
    assertThat(script.position("s.t").state()).isEqualTo(State.LIVE);
    assertThat(script.position("s.t").gapPos()).isEmpty();
  }

  private void copy(Table lane, long row) {
    lane.truncate(0);
    lane.state = "live";
    script.report();
    lane.insert(row);
    script.report();
  }
}
