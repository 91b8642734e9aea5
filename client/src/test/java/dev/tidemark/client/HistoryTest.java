package dev.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.Script.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a consumer of history has set aside, whether it keeps up, restarts or starts late. */
class HistoryTest {
  private final Script script = new Script();
  private Table table;

  @BeforeEach
  void insertARow() {
    script.shared = true;
    table = script.table("s.t");
    table.identify(7);
    table.insert(1);
    script.open(wanted());
    catchUp();
  }

  @Test
  void aDroppedTablesRowsAreArchived() {
    table.truncate(0, "dropped");
    table.forget();
    assertEveryConsumerHas("DROPPED 1");
  }

  @Test
  void theSourcesOwnTruncateArchivesNothing() {
    table.truncate(0, "source");
    assertEveryConsumerHas();
  }

  @Test
  void oldRowsAreHeldUntilTheNewCopyIsWhole() {
    recopy(table, 2);
    assertEveryConsumerHas("RECOPY 1", "s.t 2");
    table.state = "live";
    assertEveryConsumerHas("s.t 2");
  }

  @Test
  void heldRowsOutlastADropInTheCopyAndALaterTableOfTheName() {
    recopy(table, 2);
    table.truncate(0, "incomplete");
    table.forget();
    catchUp();
    table.revive();
    table.identify(8);
    table.insert(3);
    assertEveryConsumerHas("RECOPY 1", "INCOMPLETE 2", "s.t 3");
  }

  @Test
  void aDropWhileLiveShowsThatTheCopyWasWhole() {
    recopy(table, 2);
    table.truncate(0, "dropped");
    table.forget();
    assertEveryConsumerHas("DROPPED 2");
  }

  @Test
  void anExactRecordShowsThatTheCopyWasWhole() {
    table.padding = "\"exact\":true,";
    recopy(table, 2);
    table.padding = "";
    recopy(table, 3);
    assertEveryConsumerHas("RECOPY 2", "s.t 3");
  }

  @Test
  void heldRowsFollowARenameAndNotTheName() {
    table.truncate(0);
    table.identify(8);
    table.insert(3);
    Table renamed = script.table("s.u");
    renamed.identify(7);
    renamed.state = "copying";
    assertEveryConsumerHas("RECOPY 1", "s.t 3");
    renamed.insert(1);
    renamed.state = "live";
    assertEveryConsumerHas("s.t 3", "s.u 1");
  }

  @Test
  void heldRowsGoThoughTheNewNameWasWholeBeforeTheyWereTakenBack() {
    Table renamed = script.table("s.u");
    renamed.identify(7);
    renamed.padding = "\"exact\":true,";
    renamed.insert(1);
    script.report();
    table.truncate(0);
    table.forget();
    script.report();
    renamed.truncate(0, "dropped");
    renamed.forget();
    assertEveryConsumerHas("DROPPED 1");
  }

  @Test
  void heldRowsGoAtACopyThatEndsWithNoRecordThoughItsTableLaterGoesIncomplete() {
    recopy(table, 2);
    table.goLive();
    script.report();
    table.truncate(0, "incomplete");
    table.forget();
    assertEveryConsumerHas("INCOMPLETE 2");
  }

  @Test
  void heldRowsGoOnlyOnceEveryLaneOfTheNewCopyIsLive() {
    table.truncate(0);
    table.forget();
    List<Table> lanes = List.of(script.lane("s.u", 0, 2), script.lane("s.u", 1, 2));
    lanes.forEach(lane -> lane.identify(7));
    lanes.forEach(lane -> lane.state = "copying");
    lanes.getFirst().insert(2);
    lanes.getFirst().goLive();
    assertEveryConsumerHas("RECOPY 1", "s.u 2");
    lanes.getLast().goLive();
    script.report();
    lanes.forEach(lane -> lane.truncate(0, "incomplete"));
    lanes.forEach(Table::forget);
    assertEveryConsumerHas("INCOMPLETE 2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void heldRowsGoAtOnceIfTheNewNameIsLiveAlready(boolean restarts) {
    Table renamed = script.table("s.u");
    renamed.identify(7);
    renamed.insert(1);
    renamed.goLive();
    catchUp();
    if (restarts) {
      script.resume(wanted());
    }
    table.truncate(0);
    table.forget();
    script.report();
    renamed.truncate(0, "incomplete");
    renamed.forget();
    assertEveryConsumerHas("INCOMPLETE 1");
  }

  @Test
  void rowsThatAreHeldAfterTheirLaneWasLiveStayHeld() {
    table.goLive();
    script.report();
    recopy(table, 2);
    table.truncate(0, "incomplete");
    table.forget();
    assertEveryConsumerHas("RECOPY 1", "INCOMPLETE 2");
  }

  @Test
  void heldRowsStayThoughARestoreHasGivenTheirTablesIdToAnother() {
    table.state = "copying";
    table.identify(8, 2);
    table.truncate(0);
    table.insert(2);
    table.truncate(0, "incomplete");
    table.forget();
    Table other = script.table("s.u");
    other.identify(7, 2);
    other.insert(3);
    assertEveryConsumerHas("RECOPY 1", "INCOMPLETE 2", "s.u 3");
  }

  @Test
  void heldRowsStayThoughATableOfTheNextEpochHasTheIdAndLaterTheName() {
    table.state = "copying";
    table.identify(8, 2);
    table.truncate(0);
    script.report();
    table.identify(7, 2);
    table.insert(3);
    table.state = "live";
    assertEveryConsumerHas("RECOPY 1", "s.t 3");
  }

  @Test
  void heldRowsGoIfTheirTableHasKeptItsNameAndIdThroughRestoresAndIsThenRenamed() {
    table.state = "copying";
    for (int epoch = 2; epoch <= 3; epoch++) {
      table.identify(7, epoch);
      table.truncate(0);
      table.insert(epoch);
    }
    assertEveryConsumerHas("RECOPY 1", "RECOPY 2", "s.t 3");
    table.truncate(0);
    table.forget();
    Table renamed = script.table("s.u");
    renamed.identify(7, 3);
    renamed.insert(4);
    assertEveryConsumerHas("s.u 4");
  }

  @Test
  void rowsThatAnEarlierReleaseDescribedAreHeldByName() {
    Table old = script.table("s.old");
    old.insert(5);
    old.truncate(0, "repair");
    old.identify(9);
    old.state = "copying";
    assertEveryConsumerHas("s.t 1", "RECOPY 5");
    old.state = "live";
    assertEveryConsumerHas("s.t 1");
  }

  @Test
  void aDetachedPartitionIsArchivedAndGoesOn() {
    table.truncate(0, "dropped");
    detachAndCopy();
    assertEveryConsumerHas("DROPPED 1", "s.t 2");
  }

  @Test
  void rowsThatAnEarlierReleaseKeptAtADetachAreArchived() {
    detachAndCopy();
    assertEveryConsumerHas("INCOMPLETE 1", "s.t 2");
  }

  @Test
  void aBookmarkOfRowsBeginsTheHistoryWhereItStands() {
    table.truncate(0, "dropped");
    Table detached = detachAndCopy();
    script.changes.clear();
    script.open(Script.wanted());
    catchUp();

    detached.truncate(0, "dropped");
    script.resume(wanted());
    catchUp();
    assertThat(rows()).containsExactly("DROPPED 2");
  }

  @Test
  void aBookmarkOfHistoryEmptiesNoMovedTableWhenRowsAreReadFromIt() {
    table.truncate(0, "dropped");
    Table detached = detachAndCopy();
    catchUp();
    script.changes.clear();

    detached.insert(3);
    script.resume(Script.wanted());
    catchUp();
    assertThat(script.values()).containsExactly(3L);
  }

  /** The client of 0.7.0 left such bookmarks while it stayed on kept rows. */
  @Test
  void aBookmarkThatHasPassedOverALaterPlacementStillGetsIt() {
    Bookmark stayed = script.subscription.bookmark();
    Table detached = detachAndCopy();
    detached.forget();
    script.table("s.other").insert(9);
    script.report();
    stayed.offsets.put(table.partition, script.topics.end(table.partition) - 1);
    script.report();

    script.open(wanted().resumeFrom(stayed));
    catchUp();
    assertThat(rows()).containsExactlyInAnyOrder("INCOMPLETE 1", "s.t 2", "s.other 9");
  }

  @Test
  void expiredRecordsAreALossThoughATruncateFollowsThem() {
    table.truncate(0, "dropped");
    script.report();
    script.topics.trim(new TopicPartition("p.tables", 0), 1);
    script.open(wanted());

    assertThatThrownBy(script::drain)
        .isInstanceOf(MissingRecordsException.class)
        .hasMessageContaining("without that history");
  }

  private Table detachAndCopy() {
    Table detached = table.move();
    script.report();
    table.forget();
    detached.identify(7);
    detached.truncate(0);
    detached.insert(2);
    detached.state = "live";
    return detached;
  }

  private void recopy(Table lane, long row) {
    lane.state = "copying";
    lane.truncate(0);
    lane.insert(row);
    script.report();
  }

  private void assertEveryConsumerHas(String... rows) {
    catchUp();
    assertThat(rows()).containsExactlyInAnyOrder(rows);
    script.resume(wanted());
    catchUp();
    assertThat(rows()).containsExactlyInAnyOrder(rows);
    script.changes.clear();
    script.open(wanted());
    catchUp();
    assertThat(rows()).containsExactlyInAnyOrder(rows);
  }

  private void catchUp() {
    script.report();
    script.drain();
  }

  /** Each value after its table, or after the origin with which it was set aside. */
  private List<String> rows() {
    Map<String, List<Object>> present = new HashMap<>();
    List<Map.Entry<String, String>> aside = new ArrayList<>();
    for (Change change : script.changes) {
      List<Object> lane = present.computeIfAbsent(change.table(), _ -> new ArrayList<>());
      String identity = change.schema().identity();
      if (change.op() == Change.Op.LIVE) {
        aside.removeIf(row -> row.getKey().equals(identity) && row.getValue().startsWith("RECOPY"));
      } else if (change.after() != null) {
        lane.add(change.after().get("n"));
      } else {
        if (change.takesRowsBack()) {
          lane.forEach(row -> aside.add(Map.entry(identity, change.origin() + " " + row)));
        }
        lane.clear();
      }
    }
    List<String> rows = new ArrayList<>(aside.stream().map(Map.Entry::getValue).toList());
    present.forEach((name, lane) -> lane.forEach(row -> rows.add(name + " " + row)));
    return rows;
  }

  private static SubscriptionBuilder wanted() {
    return Script.wanted().history();
  }
}
