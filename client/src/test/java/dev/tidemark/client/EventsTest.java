package dev.tidemark.client;

import static dev.tidemark.client.Script.wanted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.Script.Table;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a consumer of events gets, and in which order. */
class EventsTest {
  private final Script script = new Script();

  @Test
  void aTableWithAnEventsTopicIsRefusedAsEarlyLacksItsChanges() {
    Table table = script.table("s.t");
    table.members = "'events':{'topic':'p.s.t.events'},";
    table.insert(1);
    script.report();
    script.open(wanted());
    script.drain();
    assertThat(script.values()).containsExactly(1L);

    assertThatThrownBy(
            () -> {
              script.open(wanted().events());
              script.drain();
            })
        .isInstanceOf(SubscriptionException.class)
        .hasMessageContaining("s.t has its events in the topic p.s.t.events");
  }

  @Test
  void aTableWithOnlyAnEventsTopicIsRetiredToAConsumerOfRows() {
    script.table("s.t").state = "streaming";
    script.report();
    script.open(wanted().tables(List.of("s.t")));
    script.drain();

    assertThat(script.position("s.t").state()).isEqualTo(TablePosition.State.RETIRED);
  }

  @Test
  void nowIsWhenTheSubscriptionIsOpened() {
    Table table = script.table("s.t");
    table.insert(1);
    script.report();
    script.open(wanted().eventsFromNow());
    table.insert(2);
    script.report();
    script.resume(wanted().eventsFromNow());
    table.insert(3);
    script.report();
    script.drain();
    assertThat(script.values()).containsExactly(2L, 3L);
  }

  @Test
  void nowIsOnePositionForAllShards() {
    FakePipeline pipeline = new FakePipeline(new Random(1));
    pipeline.insert("s.wide", 0);
    pipeline.insert("s.busy", 1);
    pipeline.merge(0, 2, true);
    Bookmark opened = wanted().eventsFromNow().open(pipeline.topics.connect()).bookmark();
    pipeline.insert("s.wide", 3);
    pipeline.mergeAll();

    script.subscription =
        wanted()
            .eventsFromNow()
            .resumeFrom(Bookmark.fromBytes(opened.toBytes()))
            .open(pipeline.topics.connect());
    script.drain();

    assertThat(script.values()).containsExactly(3L);
  }

  @Test
  void noCutPassesLostEventsBeforeAGapCoversThem() {
    Table table = script.table("s.t");
    script.report();
    script.open(wanted().events());
    script.drain();
    table.members = "'events_to':10,";
    table.state = "pending";
    script.report();
    script.drain();
    assertThat(script.cuts).extracting(Cut::pos).containsExactly(10L);

    table.state = "failed";
    script.report();
    script.drain();
    assertThat(script.position("s.t").gapPos()).hasValue(12);
  }

  @Test
  void aFailedLaneGivesTheGapForOneThatStaysPending() {
    Table failed = script.lane("s.t", 0, 2);
    Table pending = script.lane("s.t", 1, 2);
    script.report();
    script.open(wanted().events());
    script.drain();
    failed.members = pending.members = "'events_to':10,";
    failed.state = "failed";
    pending.state = "pending";
    script.report();
    script.drain();

    assertThat(script.cuts).extracting(Cut::pos).containsExactly(10L, 11L);
    assertThat(script.position("s.t").gapPos()).hasValue(11);
  }

  @Test
  void neitherADropNorATableThatAwaitsItsFirstStartIsAGap() {
    Table dropped = script.table("s.dropped");
    Table awaited = script.table("s.awaited");
    dropped.members = "'events_to':5,";
    dropped.state = "repairing";
    awaited.members = "'events_to':0,";
    awaited.state = "pending";
    script.report();
    script.open(wanted().events());
    script.drain();
    dropped.state = "retired";
    script.report();
    script.drain();
    assertThat(script.cuts).hasSize(1);
    assertThat(script.position("s.dropped").gapPos()).isEmpty();
    assertThat(script.position("s.awaited").gapPos()).isEmpty();
  }

  @Test
  void earlyEventsKeepTheirPlaceInATransaction() {
    Table table = script.table("s.t");
    table.early(1);
    table.insert(2);
    table.insert(3);
    table.early(4);
    table.insert(5);
    script.report();
    script.open(wanted().events());
    script.drain();
    assertThat(script.values()).containsExactly(1L, 2L, 3L, 4L, 5L);
  }

  /** A lane's last record at a position is held back until the commit. */
  @Test
  void twoLanesMayStandInOppositeOrdersInEarlyAndInASharedTopic() {
    script.shared = true;
    Table first = script.table("s.a");
    Table second = script.table("s.b");
    first.seq = 1;
    LongStream.rangeClosed(2, 40).forEach(first::early);
    second.early(101);
    second.insert(102);
    first.seq = 0;
    first.insert(1);
    script.report();
    script.open(wanted().events());
    script.drain();
    assertThat(script.values().stream().filter(value -> value > 100)).containsExactly(101L, 102L);
    assertThat(script.values().stream().filter(value -> value < 100)).hasSize(40).isSorted();
  }

  @Test
  void anEarlyEventMayLieInsideAnArrowRecord() throws IOException {
    script.pos = 9;
    Table table = script.table("s.t");
    LongStream.rangeClosed(1, 3).forEach(table::insert);
    table.seq = 4;
    table.early(7);
    table.seq = 6;
    Map<String, Object> headers = table.headers(4);
    headers.put("last_seq", 6);
    script.topics.append(table.partition, StoredFormatsTest.saved("changes.arrow"), headers);
    script.report();
    script.open(wanted().events());
    script.drain();
    assertThat(script.changes).extracting(Change::seq).containsExactly(1L, 2L, 3L, 4L, 1L, 6L);
  }

  @Test
  void anEarlyEventHasTheColumnsOfItsOwnMoment() {
    Table table = script.table("s.t");
    table.early(1);
    table.describe("renamed", "json");
    table.early(2);
    script.report();
    script.open(wanted().events());
    script.drain();
    assertThat(script.changes)
        .extracting(change -> change.schema().columns().getFirst().name())
        .containsExactly("n", "renamed");
  }

  @Test
  void anEarlyEventMayHaveOtherColumnsThanTheTablesTopic() {
    Table table = script.table("s.t");
    table.describeEarly("renamed");
    table.early(1);
    table.insert(2);
    script.report();
    script.open(wanted().events());
    script.drain();
    assertThat(script.changes)
        .extracting(change -> change.schema().columns().getFirst().name())
        .containsExactly("renamed", "n");
  }

  @Test
  void aFreshCopyIsNoGapAndExcusesNoLostEarlyRecord() {
    Table table = script.table("s.t");
    table.truncate(400_000);
    script.report();
    script.open(wanted().events());
    script.drain();
    assertThat(script.position("s.t").gapPos()).isEmpty();

    table.early(1);
    script.topics.trim(Script.EARLY, 1);
    script.report();
    assertThatThrownBy(script::drain).hasMessageContaining("early records 1 to 1");
  }

  @Test
  void aFreshCopyOfATableWhoseOldRecordsExpiredIsNoLoss() {
    Table table = script.table("s.t");
    table.insert(1);
    script.topics.trim(table.partition, 1);
    script.report();
    script.open(wanted().eventsFromNow());
    script.drain();
    table.truncate(400_000);
    table.insert(2);
    script.report();
    script.drain();
    assertThat(script.values()).containsExactly(2L);
  }

  @Test
  void recordsOfAFormerDebeziumFormatAreAGap() {
    Table table = script.table("s.t");
    table.describe("n", "debezium");
    script.topics.append(table.partition, "{\"op\":\"c\"}", table.headers(++table.seq));
    script.pos++;
    table.describe("n", "json");
    table.insert(1);
    script.report();
    script.open(wanted().events());
    script.drain();
    assertThat(script.values()).containsExactly(1L);
    assertThat(script.position("s.t").gapPos()).hasValue(10);
  }

  @Test
  void aJumpOfAnIdleTableWhoseOldRecordsExpiredIsAGap() {
    Table table = script.table("s.t");
    table.insert(1);
    script.topics.trim(table.partition, 1);
    script.report();
    script.open(wanted().eventsFromNow());
    script.drain();
    script.report();
    script.drain();
    table.truncate(1_000_000);
    table.insert(2);
    script.report();
    script.drain();
    assertThat(script.values()).containsExactly(2L);
    assertThat(script.position("s.t").gapPos()).hasValue(12);
  }

  @Test
  void aForgottenTableCanStillGetAGap() {
    script.table("s.t");
    Table dropped = script.table("s.dropped");
    dropped.insert(1);
    dropped.forget();
    script.report();
    script.open(wanted().events());
    script.drain();
    TopicPartition schemas = new TopicPartition("p.schemas", 0);
    script.topics.stalled.add(schemas);
    dropped.gapPos = 5;
    dropped.forget();
    script.pos++;
    script.report();
    script.drain();
    script.topics.stalled.remove(schemas);
    script.drain();
    assertThat(script.position("s.dropped").gapPos()).hasValue(5);
  }

  @Test
  void aForgottenTableHasItsShardsLaterGapsAndNoEarlierOne() {
    script.table("s.t");
    script.shardGapPos = 5;
    script.table("s.dropped").forget();
    script.report();
    script.open(wanted().events());
    script.drain();
    assertThat(script.position("s.dropped").gapPos()).isEmpty();

    script.pos = 50;
    script.shardGapPos = 50;
    script.report();
    script.drain();

    assertThat(script.position("s.dropped").gapPos()).hasValue(50);
    assertThat(script.cuts.getLast().gapPos()).hasValue(50);
  }

  @Test
  void aNamesakeHidesNoGapOfAForgottenTable() {
    script.table("s.t");
    Table dropped = script.table("s.dropped");
    dropped.gapPos = 5;
    dropped.forget();
    script.pos++;
    dropped.revive();
    dropped.gapPos = 0;
    dropped.truncate(0);
    script.report();
    script.open(wanted().events());
    script.drain();
    assertThat(script.position("s.dropped").gapPos()).hasValue(5);

    dropped.forget();
    script.report();
    script.open(wanted().events());
    script.drain();
    assertThat(script.position("s.dropped").gapPos()).hasValue(5);
  }

  @Test
  void aForgottenTablesGapOfAFormerHistoryHidesNoGapOfItsNamesake() {
    Table table = script.table("s.t");
    script.pos = 500;
    table.gapPos = 400;
    table.forget();
    script.epoch = 2;
    script.pos = 20;
    table.revive();
    table.gapPos = 0;
    script.report();
    script.open(wanted().events());
    script.drain();
    assertThat(script.position("s.t").gapPos()).hasValue(20);

    table.gapPos = 21;
    script.report();
    script.drain();
    assertThat(script.position("s.t").gapPos()).hasValue(21);
  }

  @Test
  void aJumpBeforeARestoreHidesNoLaterGap() {
    Table table = script.table("s.t");
    script.pos = 500;
    table.truncate(1_000_000);
    script.report();
    script.open(wanted().events());
    script.drain();
    script.epoch = 2;
    script.pos = 20;
    script.report();
    script.drain();
    table.gapPos = 21;
    script.report();
    script.drain();
    assertThat(script.position("s.t").gapPos()).hasValue(21);
  }

  /** What it has not kept, it cannot deliver once Kafka stops answering. */
  @Test
  void aLaneThatWaitsForAnotherLanesRecordIsNotHeldWhole() {
    script.shared = true;
    Table small = script.table("s.a");
    Table backfilled = script.table("s.b");
    small.insert(-3);
    backfilled.insert(1);
    backfilled.padding = " ".repeat(1 << 20);
    LongStream.rangeClosed(2, 150).forEach(backfilled::early);
    small.early(-2);
    script.report();
    script.open(wanted().events());
    for (int poll = 0; poll < 300 && script.changes.isEmpty(); poll++) {
      script.changes.addAll(script.subscription.poll(Duration.ZERO).changes());
    }
    script.topics.stalled.add(Script.EARLY);
    script.drain();
    assertThat(script.changes).hasSizeBetween(1, 100);

    script.topics.stalled.clear();
    script.drain();
    assertThat(script.values().stream().filter(value -> value < 0)).containsExactly(-3L, -2L);
    assertThat(script.values().stream().filter(value -> value > 0)).hasSize(150).isSorted();
  }

  /** Each lane's record is held back until its next one, or the commit, as a merger does it. */
  @Test
  void lanesKeepTheirOrderHoweverTheirRecordsAreSpread() {
    for (int seed = 0; seed < 12; seed++) {
      Random random = new Random(seed);
      Script run = new Script();
      run.shared = true;
      List<Table> tables = Stream.of("s.a", "s.b", "s.c").map(run::table).toList();
      tables.forEach(table -> table.padding = " ".repeat(random.nextInt(1 << 20)));
      for (int value = 1; value <= 120; value++) {
        Table table = tables.get(random.nextInt(value < 60 ? 2 : 3));
        if (random.nextInt(8) == 0) {
          table.insertHeldBack(value);
        } else {
          table.early(value);
        }
      }
      tables.reversed().forEach(Table::release);
      run.report();
      run.open(wanted().events());
      run.drain();
      run.drain();
      assertThat(run.values()).hasSize(120).doesNotHaveDuplicates();
      for (Table table : tables) {
        assertThat(
                run.changes.stream()
                    .filter(change -> change.table().equals(table.name))
                    .map(change -> (Long) change.after().get("n")))
            .isSorted();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void earlySeqsThatWentToAnEventsTopicAreAGapAndNoLoss(boolean isDropped) {
    Table table = script.table("s.t");
    table.early(1);
    table.writeToAnEventsTopic(3);
    if (isDropped) {
      table.forget();
    } else {
      table.describe("n", "json");
      script.pos++;
      table.early(2);
    }
    script.report();
    script.open(wanted().events());
    script.drain();

    assertThat(script.values()).isEqualTo(isDropped ? List.of(1L) : List.of(1L, 2L));
    assertThat(script.position("s.t").gapPos()).isPresent();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLostEarlyRecordNextToThoseOfAnEventsTopicIsStillMissed(boolean isBefore) {
    Table table = script.table("s.t");
    table.earlySeq += isBefore ? 1 : 0;
    table.writeToAnEventsTopic(3);
    table.describe("n", "json");
    table.earlySeq += isBefore ? 0 : 1;
    script.report();
    script.open(wanted().events());

    assertThatThrownBy(script::drain).isInstanceOf(MissingRecordsException.class);
  }
}
