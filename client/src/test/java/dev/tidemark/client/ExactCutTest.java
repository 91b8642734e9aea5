package dev.tidemark.client;

import static dev.tidemark.client.Script.wanted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.Script.Table;
import dev.tidemark.client.TablePosition.State;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** When a cut may call itself exact. */
class ExactCutTest {
  private final Script script = new Script();

  @Test
  void aCutWaitsForTheRollCallAndListsATableThatHasNoLaneYet() {
    Table ledger = script.table("s.ledger");
    script.report();
    script.open(wanted());
    script.drain();
    ledger.insert(1);
    script.report(10);
    script.drain();
    assertThat(script.cuts).extracting(Cut::pos).containsExactly(10L);

    script.report(11, "s.closed");
    script.drain();
    assertThat(script.values()).containsExactly(1L);
    assertThat(script.position("s.ledger").exact()).isTrue();
    assertThat(script.position("s.closed").state()).isEqualTo(State.PENDING);
    assertThat(script.cuts.getLast().isExact()).isFalse();

    script.table("s.closed");
    script.report();
    script.drain();
    assertThat(script.cuts.getLast().isExact()).isTrue();
  }

  @Test
  void aCutIsExactOnceItsOnlyTableIsRetired() {
    script.table("s.t").state = "retired";
    script.report();
    script.open(wanted().tables(List.of("s.t")));
    script.drain();
    assertThat(script.cuts.getLast().isExact()).isTrue();
  }

  @Test
  void aCutWithNoRollCallIsNotExact() {
    script.table("s.t").insert(1);
    script.report(0);
    script.open(wanted());
    script.drain();
    assertThat(script.values()).containsExactly(1L);
    assertThat(script.cuts.getLast().isExact()).isFalse();
  }

  @Test
  void aNamedTableIsNotRetiredOnceAnotherHasTakenItsName() {
    script.table("s.a");
    script.table("s.b").state = "retired";
    script.report(10, "s.other");
    script.open(wanted().tables(List.of("s.a", "s.b")));
    script.drain();
    script.report(11, "s.b");
    script.drain();
    assertThat(script.cuts).extracting(Cut::isExact).containsExactly(true, false);
  }

  @Test
  void aTableThatIsRetiredOnlyLaterStillCounts() {
    script.table("s.a");
    script.table("s.b").state = "copying";
    script.report();
    script.table("s.b").state = "retired";
    script.report(10);
    script.open(wanted());
    script.drain();
    assertThat(script.cuts).extracting(Cut::isExact).containsExactly(false);
  }

  @Test
  void allOfAFormerHistoryComesBeforeTheNext() {
    Table first = script.table("s.a");
    Table second = script.table("s.b");
    script.report();
    script.open(wanted());
    script.drain();
    script.pos = 100;
    first.insert(1);
    script.pos = 200;
    second.insert(2);
    script.epoch = 2;
    script.pos = 150;
    first.truncate(0);
    second.truncate(0);
    first.insert(3);
    script.report();
    script.drain();
    assertThat(script.values()).containsExactly(1L, 2L, 0L, 3L, 0L);
  }

  @Test
  void recordsFromBeforeAnUpgradeKeepTheirPlaceInALaterEpoch() {
    script.epoch = 2;
    Table first = script.table("s.a");
    Table second = script.table("s.b");
    script.pos = 100;
    second.insert(1);
    script.topics.append(
        first.partition,
        "{'seq':1,'pos':200,'op':'insert','count':1,'after':{'n':2}}".replace('\'', '"'),
        Map.of("table", first.name, "seq", ++first.seq, "pos", 200));
    script.pos = 300;
    first.insert(3);
    script.topics.append(
        new TopicPartition("p.progress", 0),
        "{'version':1,'epoch':2,'unnamed_epoch':2,'full':false}".replace('\'', '"'),
        FakeTopics.OWN);
    script.report();
    script.open(wanted());
    script.drain();
    assertThat(script.values()).containsExactly(1L, 2L, 3L);
  }

  @Test
  void aPipelineThatIsMadeAgainStopsARunningConsumer() {
    Table table = script.table("s.t");
    script.report();
    script.open(wanted());
    script.drain();
    script.topics.id = "second";
    table.insert(1);
    script.report();
    assertThatThrownBy(script::drain).hasMessageContaining("destroyed and made again");
    assertThat(script.changes).isEmpty();
  }

  @Test
  void aLaneThatHasGoneBackIsNotExact() {
    Table table = script.table("s.t");
    table.insert(1);
    table.insert(2);
    script.report();
    script.open(wanted());
    script.drain();
    script.topics.recreate(table.partition);
    table.seq = 0;
    table.insert(1);
    script.report();
    script.resume(wanted());
    script.drain();
    assertThat(script.cuts).extracting(Cut::isExact).containsExactly(true, false);
  }
}
