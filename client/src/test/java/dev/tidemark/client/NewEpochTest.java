package dev.tidemark.client;

import static dev.tidemark.client.Script.wanted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.Script.Table;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard starts blank in a new epoch, whose positions lie below those of the last. */
class NewEpochTest {
  private static final long BASE = 5_000_000;

  private final Script script = new Script();
  private Table table;

  @BeforeEach
  void emit() {
    script.shared = true;
    script.pos = 500;
    table = script.table("s.t");
    table.early(1);
    table.insert(2);
    script.report();
  }

  @Test
  void aConsumerThatIsBehindGetsTheEventsOfBothEpochs() {
    startBlank();
    startAgain();

    script.open(wanted().events());
    script.drain();

    assertThat(script.values()).containsExactly(1L, 2L, 3L, 4L);
    assertThat(script.position("s.t").gapPos()).isPresent();
  }

  @Test
  void aConsumerThatIsBehindGetsRecordsThatNoReportOfTheLastEpochHasCounted() {
    table.insert(7);
    table.seq--;
    startBlank();
    startAgain();

    script.open(wanted().events());
    script.drain();

    assertThat(script.values()).containsExactly(1L, 2L, 7L, 3L, 4L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void uncountedRecordsOfTheLastEpochComeBeforeTheFirstCutOfTheNewOne(boolean events) {
    script.shared = false;
    Table empty = script.table("s.empty");
    script.open(events ? wanted().events() : wanted());
    script.drain();
    script.changes.clear();
    table.insert(7);
    table.early(8);
    script.pos++;
    empty.insert(9);
    table.seq--;
    table.earlySeq--;
    empty.seq--;
    empty.end("pending");
    startBlank();
    script.drain();

    assertThat(script.cuts.getLast().epoch()).isEqualTo(script.epoch);
    assertThat(script.values()).isEqualTo(events ? List.of(7L, 8L, 9L) : List.of(7L, 9L));
  }

  @Test
  void uncountedRecordsOfTheLastEpochHideNoRecordOfANeighbourThatStartsFirst() {
    table.insert(7);
    table.seq--;
    startBlank();
    script.table("s.other").insert(8);
    script.report();

    script.open(wanted());
    script.drain();

    assertThat(script.values()).containsExactly(2L, 7L, 8L);
  }

  @Test
  void aTableIsPendingUntilItsNewCopy() {
    script.open(wanted());
    script.drain();
    startBlank();
    script.drain();
    assertThat(script.position("s.t").state()).isEqualTo(TablePosition.State.PENDING);
    assertThat(script.position("s.t").exact()).isFalse();

    startAgain();
    script.drain();

    assertThat(script.values()).containsExactly(2L, 0L, 4L);
    assertThat(script.position("s.t").exact()).isTrue();
  }

  @Test
  void theLanesThatAForgottenTableNoLongerHasAreEmptied() {
    script.shared = false;
    List<Table> lanes = List.of(script.lane("s.wide", 0, 2), script.lane("s.wide", 1, 2));
    lanes.forEach(lane -> lane.insert(7));
    script.report();
    script.open(wanted().tables(List.of("s.wide")));
    script.drain();
    script.changes.clear();

    lanes.forEach(Table::loseReports);
    startBlank();
    Table narrow = script.table("s.wide");
    narrow.jump(BASE);
    narrow.truncate(0);
    narrow.insert(8);
    script.report();
    script.drain();

    assertThat(script.changes)
        .extracting(change -> change.op() + " " + change.lane())
        .containsExactly("TRUNCATE 1", "TRUNCATE 0", "INSERT 0");
    assertThat(script.position("s.wide").exact()).isTrue();
  }

  @Test
  void aNewTableOfAnOldNameHasEventsBeforeItsTruncate() {
    script.open(wanted().events());
    script.drain();
    startBlank();
    table.jump(BASE);
    table.early(3);
    script.report();
    script.drain();
    table.truncate(0);
    table.insert(4);
    script.report();
    script.drain();

    assertThat(script.values()).containsExactly(1L, 2L, 3L, 4L);
  }

  @Test
  void earlyRecordsThatAreMissingAboveTheBaseAreNoJump() {
    script.open(wanted().events());
    script.drain();
    startBlank();
    table.jump(BASE);
    table.earlySeq++;
    table.early(3);
    script.report();

    assertThatThrownBy(script::drain).isInstanceOf(MissingRecordsException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theEarlySeqMayJumpAlone(boolean hasEvents) {
    script.open(wanted().events());
    script.drain();
    startBlank();
    table.revive();
    table.state = "pending";
    table.earlySeq = BASE;
    table.describe("n", "json");
    if (hasEvents) {
      table.early(3);
    }
    script.report();
    script.drain();

    assertThat(script.values()).isEqualTo(hasEvents ? List.of(1L, 2L, 3L) : List.of(1L, 2L));
    assertThat(script.position("s.t").gapPos()).isPresent();
  }

  @Test
  void aSchemaAfterManyLostEarlyRecordsIsNoJump() {
    script.open(wanted().events());
    script.drain();
    table.earlySeq = BASE;
    startBlank();
    table.revive();
    table.describe("n", "json");
    script.report();

    assertThatThrownBy(script::drain).isInstanceOf(MissingRecordsException.class);
  }

  @Test
  void aTableThatFailsUndescribedAtItsBaseHasLostNoRecord() {
    script.open(wanted().events());
    script.drain();
    startBlank();
    table.revive();
    table.state = "failed";
    table.seq = BASE;
    table.earlySeq = BASE;
    table.firstSeq = BASE + 1;
    script.report();
    script.drain();

    assertThat(script.position("s.t").state()).isEqualTo(TablePosition.State.FAILED);
    assertThat(script.position("s.t").gapPos()).isPresent();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15})
  void aLateConsumerGoesByTheLastReportOfTheLatestEpoch(int laterEpochs) {
    startBlank();
    script.epoch += laterEpochs;
    table.forget();
    script.report();

    script.open(wanted());
    script.drain();

    assertThat(script.position("s.t").state()).isEqualTo(TablePosition.State.RETIRED);
  }

  private void startBlank() {
    table.end("pending");
    script.epoch = 1_000_000;
    script.pos = 0;
    script.report();
    script.pos = 20;
  }

  private void startAgain() {
    table.jump(BASE);
    table.truncate(0);
    script.report();
    table.early(3);
    table.insert(4);
    script.report();
  }
}
