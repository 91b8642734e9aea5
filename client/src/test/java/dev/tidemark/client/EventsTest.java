package dev.tidemark.client;

import static dev.tidemark.client.Script.wanted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.Script.Table;
import java.io.IOException;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What a consumer of events gets, and in which order. */
class EventsTest {
  private final Script script = new Script();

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
}
