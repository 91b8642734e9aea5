package dev.tidemark.kafka.topics;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.follow.journal.Catalog.Binding;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.model.table.Withholding;
import dev.tidemark.model.table.Withholding.Withheld;
import dev.tidemark.source.MarkKey;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CatalogStateTest {
  private static final TableName CARDS = new TableName("public", "cards");
  private static final Placement PLACEMENT = new Placement(CARDS, "p.cards", false, List.of(0));
  private static final TableRecord CAPTURED =
      TableRecord.of(PLACEMENT, false).withRelation(7).withVersion(1);
  private static final Withholding PAN =
      new Withholding(
          7,
          1,
          CARDS,
          List.of("pan"),
          List.of(new TableName("public", "cards_new")),
          List.of(new Withheld(3, "pan", "pan", 900), new Withheld(3, "pan_old", "pan", 0)));

  private final CatalogState state = new CatalogState(new byte[0]);

  @BeforeEach
  void captureCards() {
    apply(
        new CatalogRecord(binding(1), List.of(CAPTURED), Map.of(), null, null, List.of(PAN), null));
  }

  @Test
  void anotherHistoryKeepsNamesAndPlacementsButNoRelation() {
    bind(2);

    assertThat(state.tables().values())
        .containsExactly(TableRecord.of(PLACEMENT, false).withRelation(0).withVersion(2));
    assertThat(state.withholdings.all()).containsExactly(PAN.withoutRelation());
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
  void ofTwoRevisionsOfOneVersionTheFirstStands() {
    Withholding first = PAN.with(List.of(), PAN.columns()).next();
    Withholding second = PAN.with(List.of(), List.of()).next();

    apply(new CatalogRecord(null, List.of(), Map.of(), null, null, List.of(first, second), null));

    assertThat(state.withholdings.all()).containsExactly(first);
  }

  @Test
  void aBuriedTableWithNoRenamedColumnLeavesNothing() {
    Withholding plain = PAN.with(PAN.formerNames(), PAN.columns().subList(0, 1)).next();
    apply(new CatalogRecord(null, List.of(), Map.of(), null, null, List.of(plain), null));
    apply(
        new CatalogRecord(
            null,
            List.of(CAPTURED.buried(Tombstone.of(PLACEMENT, List.of(7L))).withVersion(2)),
            Map.of(),
            null,
            null));

    assertThat(state.withholdings.all()).isEmpty();
  }

  private void apply(CatalogRecord record) {
    state.apply(record);
  }

  private void bind(int epoch) {
    apply(new CatalogRecord(binding(epoch), List.of(), Map.of(), null, null));
  }

  private static Binding binding(int epoch) {
    return new Binding("source", "identity", epoch);
  }
}
