package dev.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.Script.Table;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A second shard lags, so the tables' reports lie beyond the cut and cannot say what it needs. */
class HoleAtCutTest {
  private final Script script = new Script();

  HoleAtCutTest() {
    script.topics.shards = 2;
  }

  @ParameterizedTest
  @CsvSource({
    "true, false, 1",
    "true, false, 2",
    "true, true, 1",
    "true, true, 2",
    "false, false, 1",
    "false, false, 2"
  })
  void noCutPassesADeletedRecord(boolean events, boolean early, int deleted) {
    Table table = script.table("s.t");
    begin(events);
    write(table, early, 20);
    write(table, early, 30);
    script.report();
    script.topics.trim(early ? Script.EARLY : table.partition, deleted);
    lagAt(25);
    script.drain();
    assertThat(script.cuts).extracting(Cut::pos).containsExactly(10L);

    lagAt(30);
    assertThatThrownBy(script::drain).isInstanceOf(MissingRecordsException.class);
    assertThat(script.changes).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aLaneBeyondTheBufferHoldsUpACutOnlyAfterADeletion(boolean early, boolean deleted) {
    script.shared = true;
    Table quiet = script.table("s.quiet");
    Table busy = script.table("s.busy");
    begin(true);
    if (deleted) {
      write(quiet, early, 20);
      script.topics.trim(early ? Script.EARLY : quiet.partition, 1);
    }
    busy.padding = " ".repeat((int) (Feeds.BUFFER_BYTES / 32));
    LongStream.range(30, 80).forEach(pos -> write(busy, early, pos));
    write(quiet, early, 80);
    script.report();
    lagAt(25);
    script.drain();
    script.resume(wanted(true));
    script.drain();
    assertThat(script.cuts.getLast().pos()).isEqualTo(deleted ? 10 : 25);
  }

  @ParameterizedTest
  @CsvSource({"false, 400000, 25", "true, 400000, 25", "false, 2000000, 10", "true, 2000000, 10"})
  void aJumpBeyondTheCutIsNoLoss(boolean events, long skipped, long cutPos) {
    Table table = script.table("s.t");
    begin(events);
    script.pos = 30;
    table.truncate(skipped);
    table.insert(30);
    script.report();
    lagAt(25);
    script.drain();
    assertThat(script.cuts.getLast().pos()).isEqualTo(cutPos);

    lagAt(30);
    script.drain();
    assertThat(script.values()).endsWith(30L);
    assertThat(script.cuts.getLast().pos()).isEqualTo(30);
  }

  @ParameterizedTest
  @CsvSource({"false, 1", "false, 2", "false, 3", "true, 1", "true, 2", "true, 3"})
  void aStaleOffsetHidesNoRecord(boolean events, int offset) {
    Table table = script.table("s.t");
    Table other = script.table("s.other");
    LongStream.range(0, offset).forEach(table::insert);
    begin(events);
    script.topics.recreate(table.partition);
    table.truncate(2_000_000);
    write(table, false, 20);
    write(table, false, 21);
    write(other, false, 22);
    write(table, false, 30);
    returnAt25AndGoOn(events);
    assertThat(script.values()).filteredOn(value -> value > 0).containsExactly(20L, 21L, 22L, 30L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStaleOffsetHidesNoRecordThoughAnotherLanesRecordLiesThere(boolean events) {
    script.shared = true;
    Table table = script.table("s.t");
    Table other = script.table("s.other");
    LongStream.of(1, 2).forEach(table::insert);
    begin(events);
    script.topics.recreate(table.partition);
    table.truncate(2_000_000);
    write(table, false, 20);
    script.report();
    write(other, false, 30);
    returnAt25AndGoOn(events);
    assertThat(script.values()).isEqualTo(events ? List.of(20L, 30L) : List.of(0L, 20L, 30L));
  }

  @ParameterizedTest
  @CsvSource({"20, 0", "25, 0", "28, 0", "20, 400000", "25, 400000", "28, 400000"})
  void aFreshCopyMendsAHoleThoughOldRecordsAreLeft(long leftPos, long skipped) {
    Table table = script.table("s.t");
    table.insert(1);
    begin(false);
    write(table, false, 15);
    write(table, false, leftPos);
    script.topics.trim(table.partition, 2);
    script.pos++;
    table.truncate(skipped);
    write(table, false, 30);
    returnAt25AndGoOn(false);
    assertThat(script.values()).containsExactly(0L, 30L);
    assertThat(script.cuts).filteredOn(Cut::isExact).extracting(Cut::pos).containsExactly(10L, 30L);
  }

  private void begin(boolean events) {
    script.report();
    lagAt(10);
    script.open(wanted(events));
    script.drain();
    script.changes.clear();
  }

  private void returnAt25AndGoOn(boolean events) {
    script.report();
    lagAt(25);
    script.resume(wanted(events));
    script.drain();
    lagAt(30);
    script.drain();
    assertThat(script.cuts.getLast().pos()).isEqualTo(30);
  }

  /** The row's value is its position. */
  private void write(Table table, boolean early, long pos) {
    script.pos = pos;
    if (early) {
      table.early(pos);
    } else {
      table.insert(pos);
    }
  }

  private void lagAt(long pos) {
    script.topics.append(
        new TopicPartition("p.progress", 1),
        """
        {"version":1,"epoch":1,"pos":%1$d,"ts":0,"full":true,"lanes":[],
         "roll_call":{"pos":%1$d,"ts":0,"absent":[]}}
        """
            .formatted(pos),
        FakeTopics.OWN);
  }

  private static SubscriptionBuilder wanted(boolean events) {
    return events ? Script.wanted().events() : Script.wanted();
  }
}
