package dev.tidemark.client;

import static dev.tidemark.client.Script.wanted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.Script.Table;
import dev.tidemark.client.TablePosition.State;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rows that a detached partition leaves behind may be the only copy. */
class KeptPartitionTest {
  private static final String ROWS = "'format':'json','rows':1,";
  private static final String ATTACHED =
      "'keep_on_drop':true,'parents':[{'schema':'s','name':'root'}],";
  private static final String WAS_LIVE = "'relation':7,'was_live':{'relation':7,'root':5},";

  private final Script script = new Script();
  private Table detached;

  @BeforeEach
  void detach() {
    script.shared = true;
    Table attached = script.table("s.t");
    attached.members = ROWS + ATTACHED + WAS_LIVE;
    attached.insert(1);
    script.open(wanted());
    catchUp();
    detached = attached.move();
    catchUp();
    attached.forget();
    detached.state = "copying";
    detached.members = ROWS;
    detached.truncate(0);
    detached.insert(2);
    catchUp();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theyStandUntilTheNextCopyIsWhole(boolean resumes) {
    assertThat(rows()).containsExactly(1L);
    assertThat(script.position("s.t").state()).isEqualTo(State.COPYING);
    assertThat(script.cuts.getLast().isExact()).isFalse();

    if (resumes) {
      script.resume(wanted());
    }
    detached.state = "live";
    catchUp();
    assertThat(rows()).containsExactly(2L);
    assertThat(script.cuts.getLast().isExact()).isTrue();
  }

  @Test
  void theyStayIfTheTableIsDroppedBeforeThat() {
    detached.members += "'error':'not live',";
    detached.state = "retired";
    catchUp();
    assertThat(rows()).containsExactly(1L);

    script.changes.clear();
    script.open(wanted());
    script.drain();
    assertThat(rows()).containsExactly(1L);
  }

  @Test
  void aLateConsumerKnowsThatTheNextCopyWasOnceWhole() {
    detached.state = "live";
    detached.members += "'relation':7,'was_live':{'relation':7},";
    catchUp();
    detached.members += "'error':'its history was lost',";
    detached.forget();
    script.epoch++;
    catchUp();
    assertEveryConsumerHas(2L);
  }

  @Test
  void andSoDoesOneThatStartsInItsRepair() {
    detached.state = "live";
    detached.members += "'relation':7,'was_live':{'relation':7},";
    catchUp();
    detached.state = "repairing";
    catchUp();
    assertEveryConsumerHas(2L);
  }

  @Test
  void aNamesakesFirstCopyDoesNotPassForWhole() {
    detached.members += "'relation':8,'was_live':{'relation':7},";
    catchUp();
    assertEveryConsumerHas(1L);
  }

  @Test
  void theyComeBackIfItEndsEmpty() {
    detached.state = "live";
    catchUp();
    detached.truncate(0);
    detached.members = "";
    detached.state = "retired";
    script.resume(wanted());
    catchUp();
    assertThat(rows()).containsExactly(1L);
    assertThat(script.position("s.t").state()).isEqualTo(State.RETIRED);
  }

  @Test
  void andThenTakeThePlaceOfItsRowsWhileItIsCopiedAgain() {
    detached.state = "live";
    catchUp();
    script.changes.clear();
    detached.truncate(0);
    detached.members = "'format':'json',";
    detached.move().members = ATTACHED;
    catchUp();

    assertThat(script.values()).filteredOn(value -> value != 9).containsExactly(0L, 1L);
  }

  @Test
  void butNotIfItHasBeenAttachedAgain() {
    detached.truncate(0);
    detached.members = "'format':'json',";
    moveAndEndEmpty(ATTACHED);
    assertEveryConsumerHas();
  }

  @Test
  void norIfItsRootHasBeenRenamedMeanwhile() {
    detached.truncate(0);
    detached.members = "'format':'json',";
    moveAndEndEmpty(ATTACHED.replace("root", "renamed") + WAS_LIVE);
    assertEveryConsumerHas();
  }

  @Test
  void theyDoIfItWasAttachedToAnotherRoot() {
    detached.truncate(0);
    detached.members = "'format':'json',";
    moveAndEndEmpty(ATTACHED.replace("root", "another") + WAS_LIVE.replace('5', '6'));
    assertEveryConsumerHas(1L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "'keep_on_drop':true,"})
  void norDoThoseOfATopicThatTheConfigHasGivenUp(String settings) {
    detached.state = "live";
    detached.members += settings;
    catchUp();
    moveAndEndEmpty(settings);
    assertEveryConsumerHas(1L);
  }

  private void moveAndEndEmpty(String members) {
    Table next = detached.move();
    catchUp();
    detached.forget();
    next.state = "live";
    next.members = ROWS + members;
    next.truncate(0);
    next.insert(3);
    catchUp();
    next.truncate(0);
    next.members = "'format':'json'," + members;
    next.state = "retired";
    catchUp();
  }

  private void assertEveryConsumerHas(Object... rows) {
    assertThat(rows()).containsExactly(rows);
    script.changes.clear();
    script.open(wanted());
    script.drain();
    assertThat(rows()).containsExactly(rows);
  }

  /** A neighbour's record lies behind the table's. */
  private void catchUp() {
    script.table("s.other").insert(9);
    script.report();
    script.drain();
  }

  private List<Object> rows() {
    List<Object> rows = new ArrayList<>();
    for (Change change : script.changes) {
      if (change.table().equals("s.t") && change.after() == null) {
        rows.clear();
      } else if (change.table().equals("s.t")) {
        rows.add(change.after().get("n"));
      }
    }
    return rows;
  }
}
