package dev.tidemark.kafka.topics;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.follow.journal.Catalog.Binding;
import dev.tidemark.model.table.Gate;
import dev.tidemark.model.table.GateHistory;
import dev.tidemark.model.table.KeyedTopic;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.SinkKey;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.source.MarkKey;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CatalogStateTest {
  private static final TableName CARDS = new TableName("public", "cards");
  private static final Placement PLACEMENT = new Placement(CARDS, "p.cards", false, List.of(0));
  private static final TableRecord CAPTURED =
      TableRecord.of(PLACEMENT, false).withRelation(7).withVersion(1);
  private static final Gate GATE =
      new Gate(CARDS, List.of(), List.of(new Gate.Cell(3, "pan", Gate.State.DENIED)), false, 0);
  private static final GateHistory PAN =
      GateHistory.blank(7, CARDS).next(1, List.of(new GateHistory.Step(900, GATE)), 0);

  private final CatalogState state = new CatalogState(new byte[0]);

  @BeforeEach
  void captureCards() {
    apply(
        new CatalogRecord(
            binding(1),
            List.of(CAPTURED),
            Map.of(),
            null,
            null,
            List.of(PAN),
            null,
            null,
            List.of(),
            null));
  }

  @Test
  void anotherHistoryKeepsNamesAndPlacementsButNoRelation() {
    bind(2);

    assertThat(state.tables().values())
        .containsExactly(TableRecord.of(PLACEMENT, false).withRelation(0).withVersion(2));
    assertThat(state.gates.gates()).containsExactly(PAN.withoutRelation());
  }

  @Test
  void theFirstKeyStandsUntilTheCatalogIsRebuilt() {
    MarkKey first = MarkKey.random();
    MarkKey rebuilt = MarkKey.random();

    apply(new CatalogRecord(null, List.of(), Map.of(), null, null).with(first));
    apply(new CatalogRecord(null, List.of(), Map.of(), null, null).with(MarkKey.random()));
    bind(2);
    assertThat(state.markKey()).isEqualTo(first);

    apply(new CatalogRecord(binding(3), List.of(), null, null, null).with(rebuilt));
    apply(new CatalogRecord(binding(3), List.of(), null, null, null).with(MarkKey.random()));
    assertThat(state.markKey()).isEqualTo(rebuilt);
  }

  @Test
  void acceptedConfigsOutlastAnEpoch() {
    apply(CatalogRecord.ofConfig("first"));
    bind(2);
    apply(CatalogRecord.ofConfig("second"));

    assertThat(state.configs()).containsExactlyInAnyOrder("first", "second");
  }

  @Test
  void ofTwoRevisionsOfOneVersionTheFirstStands() {
    GateHistory first = PAN.next(2, PAN.steps(), 0);
    GateHistory second = PAN.next(3, PAN.steps(), 0);

    apply(CatalogRecord.ofGates(List.of(first, second)));

    assertThat(state.gates.gates()).containsExactly(first);
  }

  @Test
  void aGateThatIsForgottenLeavesNothing() {
    GateHistory gone = PAN.next(1, List.of(), 0);

    apply(CatalogRecord.ofGates(List.of(gone)));

    assertThat(state.gates.gates()).isEmpty();
  }

  @Test
  void aRecordThatNamesABindingCountsOnlyUnderIt() {
    TableRecord next = CAPTURED.withRelation(8).withVersion(2);
    CatalogRecord write = new CatalogRecord(null, List.of(next), Map.of(), null, null);
    Binding later = binding(1).with(binding(1).history());

    apply(write.between(binding(1).with("another"), later));
    assertThat(state.binding()).contains(binding(1));
    assertThat(state.tables().values()).containsExactly(CAPTURED);

    apply(CatalogRecord.decode(write.between(binding(1), later).encode()));
    assertThat(state.binding()).contains(later);
    assertThat(state.tables().values()).containsExactly(next);
  }

  @Test
  void aTopicsKeysOutlastItsTablesMoveAndASnapshotWhichDropsThoseOfArchivedNames() {
    SinkKey key = new SinkKey(List.of("id"), false);
    TableRecord keyed = CAPTURED.withSinkKey(key).withVersion(2);
    TableRecord moved =
        keyed.movedTo(PLACEMENT.withTopic("p.other"), TableRecord.Leaving.DELETE, 1).withVersion(3);
    apply(new CatalogRecord(null, List.of(keyed, moved), Map.of(), null, null));
    Set<Tombstone> forgotten = new HashSet<>();
    for (int day = 0; day < 300; day++) {
      Placement table =
          new Placement(new TableName("days", "d" + day), "p.d" + day, false, List.of(0));
      TableRecord buried = TableRecord.ofBuried(List.of(Tombstone.of(table, List.of())));
      forgotten.add(buried.tombstone());
      apply(
          new CatalogRecord(
              null, List.of(buried.withSinkKey(key).withVersion(1)), Map.of(), null, null));
    }

    CatalogState later = new CatalogState(new byte[0]);
    later.apply(CatalogRecord.decode(state.snapshot(forgotten, 0).orElseThrow().encode()));

    assertThat(later.keyedTopics())
        .contains(KeyedTopic.of(PLACEMENT, false))
        .hasSameSizeAs(later.tables().values())
        .hasSizeLessThan(300);
  }

  private void apply(CatalogRecord record) {
    state.apply(record);
  }

  private void bind(int epoch) {
    apply(new CatalogRecord(binding(epoch), List.of(), Map.of(), null, null));
  }

  private static Binding binding(int epoch) {
    return Fixtures.binding("source", "identity", epoch);
  }
}
