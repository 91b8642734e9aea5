package dev.tidemark.cluster.coordinator.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.cluster.coordinator.tables.MarkChooser.Decision;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Description;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** DDL comes between a table's first description and the watch on it. */
class StartMarkGuardTest {
  private final FakeWorld world = new FakeWorld();
  private final StartMarkGuard guard = new StartMarkGuard(world, _ -> true);
  private final TableName name = world.create("t", 1);
  private final Shape now = ((Description.Usable) world.capture(List.of(name)).getFirst()).shape();

  @Test
  void aStartStandsIfNothingHasChanged() {
    assertThat(confirm(now.relation(), now.key())).isInstanceOf(Mark.Start.class);
  }

  @Test
  void aStartIsWithdrawnIfAnotherRelationHasTheName() {
    assertThat(confirm(now.relation() + 1, now.key())).isNull();
  }

  @Test
  void aStartIsWithdrawnIfTheKeyHasChanged() {
    assertThat(confirm(now.relation(), List.of())).isNull();
  }

  @Test
  void aStartIsWithdrawnIfTheLayoutHasChanged() {
    assertThat(confirm(described(now.layout() + 1, now.columns()), 0)).isNull();
  }

  @Test
  void aStartIsWithdrawnIfAColumnHasChangedWithinTheLayout() {
    List<Column> columns = new ArrayList<>(now.columns());
    Column is = columns.getFirst();
    columns.set(
        0, new Column(is.name(), is.type(), is.kind(), is.order(), !is.nullable(), is.labels()));

    assertThat(confirm(described(now.layout(), columns), 0)).isNull();
  }

  @Test
  void aFirstTableIsLateOnceOneOfItsLanesHasMoved() {
    assertThat(((Mark.Start) confirm(now.relation(), now.key(), 0)).late()).isFalse();
    assertThat(((Mark.Start) confirm(now.relation(), now.key(), 5)).late()).isTrue();
  }

  private Shape described(int layout, List<Column> columns) {
    return new Shape(name, now.relation(), layout, columns, now.key(), List.of());
  }

  private @Nullable Mark confirm(long relation, List<Integer> key) {
    return confirm(relation, key, 0);
  }

  private @Nullable Mark confirm(long relation, List<Integer> key, long basis) {
    return confirm(new Shape(name, relation, now.layout(), now.columns(), key, List.of()), basis);
  }

  private @Nullable Mark confirm(Shape described, long basis) {
    Placement placement = new Placement(name, "topic", false, List.of(0, 1));
    Settings settings = Fixtures.settings(Format.JSON, false, false, false, false);
    Mark start =
        Fixtures.start(
            new Capture(described, placement, settings, List.of()), 1, basis, false, 0, 0);
    return guard.confirm(List.of(new Decision(placement, start, 0)), List.of()).getFirst().mark();
  }
}
