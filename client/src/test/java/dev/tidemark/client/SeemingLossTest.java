package dev.tidemark.client;

import static dev.tidemark.client.Script.wanted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.Script.Table;
import dev.tidemark.client.TablePosition.State;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What looks like a loss, and must not stop a consumer. */
class SeemingLossTest {
  private final Script script = new Script();

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aTornCommitIsAwaited(int aborted) {
    Table table = script.table("s.t");
    table.insert(1);
    table.insert(2);
    script.report();
    Runnable finish = script.topics.tear(table.partition, aborted);
    script.open(wanted().events());
    script.drain();
    assertThat(script.cuts).isEmpty();

    finish.run();
    script.drain();
    assertThat(script.values()).containsExactly(1L, 2L);
    assertThat(script.cuts).hasSize(1);
  }

  @Test
  void aTornCommitInTheSchemasTopicIsAwaited() {
    Table table = script.table("s.t");
    script.report();
    script.open(wanted());
    script.drain();
    table.describe("renamed", "json");
    table.insert(1);
    script.report();
    Runnable finish = script.topics.tear(new TopicPartition("p.schemas", 0), 1);
    script.drain();
    assertThat(script.changes).isEmpty();

    finish.run();
    script.drain();
    assertThat(script.changes)
        .extracting(change -> change.schema().columns().getFirst().name())
        .containsExactly("renamed");
  }

  @Test
  void aTornCommitIsNotAwaitedOnceItsShardHasReportedAgain() {
    Table table = script.table("s.t");
    table.insert(1);
    script.report();
    var _ = script.topics.tear(table.partition, 1);
    script.open(wanted().events());
    script.drain();

    script.report();
    script.drain();
    assertThat(script.cuts).as("after a second report of the torn commit").isEmpty();

    script.topics.append(new TopicPartition("p.progress", 0), "the commit's", "marker");
    script.report();
    assertThatThrownBy(script::drain).isInstanceOf(MissingRecordsException.class);
  }

  @Test
  void aDeposedBrokersEndIsNoLoss() {
    Table table = script.table("s.t");
    table.insert(1);
    script.report();
    script.topics.staleEnds.put(table.partition, 0L);
    script.topics.stalled.add(table.partition);
    script.open(wanted().events());
    script.drain();
    assertThat(script.cuts).isEmpty();

    script.topics.stalled.clear();
    script.drain();
    assertThat(script.values()).containsExactly(1L);
  }

  @Test
  void aDeposedBrokersEndOfTheSchemasGivesNoChangeItsFormerColumns() {
    TopicPartition schemas = new TopicPartition("p.schemas", 0);
    Table table = script.table("s.t");
    script.report();
    script.open(wanted());
    script.drain();
    script.topics.staleEnds.put(schemas, script.topics.end(schemas));
    script.topics.stalled.add(schemas);
    table.describe("renamed", "json");
    table.insert(1);
    script.report();
    script.drain();
    script.topics.stalled.clear();
    script.drain();
    assertThat(script.changes)
        .extracting(change -> change.schema().columns().getFirst().name())
        .containsExactly("renamed");
  }

  @Test
  void aDeposedBrokersEndOfTheSchemasGivesNoEarlyChangeItsFormerColumns() {
    TopicPartition schemas = new TopicPartition("p.schemas", 0);
    Table table = script.table("s.t");
    table.state = "repairing";
    script.report();
    script.open(wanted().events());
    script.drain();
    script.topics.staleEnds.put(schemas, script.topics.end(schemas));
    script.topics.stalled.add(schemas);
    table.describeEarly("renamed");
    table.early(1);
    script.report();
    script.drain();
    script.topics.stalled.clear();
    script.drain();
    assertThat(script.changes)
        .extracting(change -> change.schema().columns().getFirst().name())
        .containsExactly("renamed");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aDeposedBrokersEndHidesNoForgottenTable(int takeoverOffset) {
    TopicPartition schemas = new TopicPartition("p.schemas", 0);
    script.table("s.t");
    Table dropped = script.table("s.dropped");
    dropped.insert(1);
    script.topics.staleEnds.put(schemas, script.topics.end(schemas));
    script.open(wanted());
    script.drain();
    script.topics.stalled.add(schemas);
    dropped.forget();
    script.takeoverOffset = takeoverOffset;
    script.report();
    script.drain();
    assertThat(script.cuts).isEmpty();

    script.topics.stalled.clear();
    script.drain();
    assertThat(script.values()).containsExactly(1L);
    assertThat(script.cuts).hasSize(1);
  }

  @Test
  void aProgressTopicThatWasMadeAgainIsReadFromItsStart() {
    Table table = script.table("s.t");
    script.report();
    script.open(wanted().tables(List.of("s.t")));
    script.drain();
    script.topics.recreate(new TopicPartition("p.progress", 0));
    script.topics.progressId = "second";
    table.insert(1);
    script.report();
    script.reportNoLane();
    script.drain();

    assertThat(script.position("s.t").exact()).isTrue();
    assertThat(script.values()).containsExactly(1L);
  }

  @Test
  void aProgressTopicThatWasMadeAgainWithOtherPartitionsIsNoOtherPipeline() {
    Table table = script.table("s.t");
    script.report();
    script.open(wanted());
    script.drain();
    script.topics.recreate(new TopicPartition("p.progress", 0));
    script.topics.progressId = "second";
    script.topics.shards++;
    table.insert(1);
    script.report();
    script.reportNoLane();
    script.drain();

    assertThat(script.values()).containsExactly(1L);
  }

  @Test
  void aBookmarkTakesTheNewCopyInATopicThatWasMadeAgain() {
    Table table = script.table("s.t");
    LongStream.of(1, 2).forEach(table::insert);
    script.report();
    script.open(wanted());
    script.drain();
    script.topics.recreate(table.partition);
    table.truncate(400_000);
    LongStream.of(1, 2, 3).forEach(table::insert);
    script.report();
    script.resume(wanted());
    script.drain();
    assertThat(script.values()).containsExactly(1L, 2L, 0L, 1L, 2L, 3L);
    assertThat(script.cuts.getLast().isExact()).isTrue();
  }

  @Test
  void anotherProgramsRecordStopsNoConsumer() {
    Table table = script.table("s.t");
    table.insert(1);
    script.topics.append(table.partition, "test", Map.of());
    table.insert(2);
    script.topics.append(table.partition, "test", Map.of("seq", "x"));
    script.report();

    script.open(wanted());
    script.drain();

    assertThat(script.values()).containsExactly(1L, 2L);
    assertThat(script.cuts.getLast().isExact()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"p.schemas", "p.progress"})
  void anotherProgramsRecordAmongTheSchemasOrReportsStopsNoConsumer(String topic) {
    script.table("s.t").insert(1);
    script.report();
    for (String stray : new String[] {"hello", "", "{}", "{\"version\":2}"}) {
      script.topics.append(new TopicPartition(topic, 0), stray, Map.of());
    }
    script.table("s.later").insert(2);
    script.report();

    script.open(wanted());
    script.drain();

    assertThat(script.values()).containsExactly(1L, 2L);
    assertThat(script.cuts.getLast().isExact()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"p.schemas", "p.progress"})
  void aDamagedOneOfThePipelinesOwnDoes(String topic) {
    script.table("s.t").insert(1);
    script.topics.append(new TopicPartition(topic, 0), "hello", FakeTopics.OWN);
    script.report();
    script.open(wanted());

    assertThatThrownBy(script::drain).hasMessageContaining("is damaged");
  }

  @Test
  void aDroppedTablesTopicMayBeDeleted() {
    Table table = script.table("s.t");
    table.insert(1);
    script.report();
    script.open(wanted());
    script.drain();
    table.truncate(0);
    table.state = "retired";
    script.topics.gone.add(table.partition);
    script.report();
    script.resume(wanted());
    script.drain();
    assertThat(script.values()).containsExactly(1L, 0L);
    assertThat(script.position("s.t").state()).isEqualTo(State.RETIRED);
  }

  @Test
  void aLaneWhoseReportsWereLostDoesNotBlockItsPartition() {
    script.shared = true;
    Table former = script.table("s.former");
    former.insert(1);
    former.loseReports();
    script.table("s.t").insert(2);
    script.report();
    script.open(wanted());
    script.drain();
    assertThat(script.values()).containsExactly(2L);
  }

  @Test
  void aLaneThatIsReportedAgainWithNoneOfItsRecordsDoesNotBlockItsPartition() {
    script.shared = true;
    Table former = script.table("s.z");
    former.insert(1);
    former.seq = 0;
    former.state = "retired";
    script.table("s.t").insert(2);
    script.report();
    script.open(wanted());
    script.drain();
    assertThat(script.values()).containsExactly(2L);
  }

  @Test
  void aRetiredTablesRowsComeWholeOrNotAtAll() {
    script.table("s.t").insert(1);
    Table kept = script.table("s.kept");
    script.pos = 500;
    LongStream.of(2, 3).forEach(kept::insert);
    kept.state = "retired";
    script.epoch = 2;
    script.pos = 20;
    script.report();
    script.open(wanted());
    script.drain();
    assertThat(script.values()).containsExactly(1L, 2L, 3L);

    script.changes.clear();
    script.topics.trim(kept.partition, 1);
    script.open(wanted());
    script.drain();
    assertThat(script.values()).containsExactly(1L);
    assertThat(script.position("s.kept").error()).isPresent();

    script.open(wanted().tables(List.of("s.kept")));
    assertThatThrownBy(script::drain).isInstanceOf(MissingRecordsException.class);
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "false, 1", "true, 0"})
  void aRetiredTablesRowsComeWholeOrNotAtAllFromSeveralLanes(boolean shared, int trimmedLane) {
    script.shared = shared;
    List<Table> lanes = List.of(script.lane("s.kept", 0, 2), script.lane("s.kept", 1, 2));
    lanes.get(trimmedLane).insert(1);
    script.pos++;
    lanes.get(0).insert(2);
    script.pos++;
    lanes.get(1).insert(3);
    lanes.forEach(lane -> lane.state = "retired");
    script.topics.trim(lanes.get(trimmedLane).partition, 1);
    script.report();
    script.open(wanted());
    script.drain();

    assertThat(script.values()).isEqualTo(trimmedLane == 0 ? List.of() : List.of(2L, 0L));
    assertThat(script.changes).allMatch(change -> change.lane() == 0);
    assertThat(script.position("s.kept").error()).isPresent();
  }

  @Test
  void aRetiredTablesRowsComeWholeOrNotAtAllFromSeveralShards() {
    assertLeftEmptyIfAtFirstTheOtherLaneIs("retired");
  }

  @Test
  void aRetiredTablesRowsComeWholeOrNotAtAllWhileOneShardHasYetToReportTheRetirement() {
    assertLeftEmptyIfAtFirstTheOtherLaneIs("live");
  }

  private void assertLeftEmptyIfAtFirstTheOtherLaneIs(String state) {
    script.topics.shards = 2;
    Table trimmed = script.lane("s.kept", 0, 2);
    trimmed.insert(1);
    script.lane("s.kept", 1, 2).insert(2);
    script.topics.trim(trimmed.partition, 1);
    reportKeptLane(0, 10, "live");
    reportKeptLane(1, 10, "live");
    reportKeptLane(0, 11, "retired");
    reportKeptLane(1, state.equals("live") ? 10 : 11, state);
    script.open(wanted());
    script.drain();
    reportKeptLane(0, 12, "retired");
    reportKeptLane(1, 12, "retired");
    script.drain();

    assertThat(script.position("s.kept").error()).get().asString().contains("left empty");
    assertThat(script.values()).isIn(List.of(), List.of(2L, 0L));
  }

  /** Each of the two lanes has one row, and a shard of its own. */
  private void reportKeptLane(int lane, long pos, String state) {
    script.topics.append(
        new TopicPartition("p.progress", lane),
        """
        {"version":1,"epoch":1,"pos":%2$d,"ts":0,"full":true,"roll_call":{"pos":%2$d,"ts":0,"absent":[]},
         "lanes":[{"table":"s.kept","lane":%1$d,"topic":"p.s.kept","partition":%1$d,"shards":[0,1],
                   "state":"%3$s","generation":1,"seq":1,"first_seq":1,"early_seq":0}]}
        """
            .formatted(lane, pos, state),
        FakeTopics.OWN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNamesakeThatNeverStartedHidesNoKeptRows(boolean forgotten) {
    script.table("s.t");
    Table kept = script.table("s.kept");
    LongStream.of(2, 3).forEach(kept::insert);
    kept.forget();
    script.pos++;
    kept.revive();
    kept.state = "failed";
    kept.firstSeq = 3;
    if (forgotten) {
      kept.forget();
    }
    script.report();
    script.open(wanted());
    script.drain();
    assertThat(script.values()).containsExactly(2L, 3L);

    script.changes.clear();
    script.topics.trim(kept.partition, 1);
    script.open(wanted());
    script.drain();
    assertThat(script.values()).isEmpty();
    assertThat(script.position("s.kept").error()).isPresent();
  }

  @Test
  void onlyAConsumerThatBeganAfterItsRetirementGoesWithoutATable() {
    script.table("s.t").insert(1);
    Table kept = script.table("s.kept");
    script.report();
    script.open(wanted());
    script.drain();
    Table unseen = script.table("s.unseen");
    for (Table table : List.of(kept, unseen)) {
      LongStream.of(2, 3).forEach(table::insert);
      table.state = "retired";
    }
    script.report();
    Bookmark before = script.subscription.bookmark();
    script.topics.trim(unseen.partition, 1);
    script.open(wanted().resumeFrom(before));
    assertThatThrownBy(script::drain).hasMessageContaining("1 to 1 of s.unseen");
    script.topics.trim(kept.partition, 1);
    script.open(wanted().resumeFrom(before));
    assertThatThrownBy(script::drain).hasMessageContaining("1 to 1 of s.kept");
  }

  @Test
  void aBookmarkRemembersThatATableCameWithoutItsRows() {
    Table kept = script.table("s.kept");
    LongStream.of(2, 3).forEach(kept::insert);
    kept.state = "retired";
    script.topics.trim(kept.partition, 1);
    script.report();
    script.open(wanted());
    script.drain();
    script.resume(wanted());
    script.drain();
    assertThat(script.cuts).hasSize(2);
    assertThat(script.position("s.kept").error()).isPresent();
  }

  @Test
  void aDroppedTableThatARestoreBringsBackDoesNotBlockItsPartition() {
    script.shared = true;
    Table depots = script.table("s.depots");
    Table ledger = script.table("s.ledger");
    script.report();
    script.open(wanted().events());
    script.drain();
    script.pos = 500;
    depots.insert(1);
    depots.forget();
    script.report();
    ledger.insert(2);
    script.epoch = 2;
    script.pos = 20;
    script.report();
    depots.revive();
    depots.insert(3);
    script.report();
    script.resume(wanted().events());
    script.drain();
    assertThat(script.values()).containsExactly(1L, 2L, 3L);
  }
}
