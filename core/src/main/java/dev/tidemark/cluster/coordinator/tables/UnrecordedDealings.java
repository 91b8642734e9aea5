package dev.tidemark.cluster.coordinator.tables;

import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Dealing;
import dev.tidemark.model.table.Shape;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Finds how a table's rows were dealt out, if its key may have changed before the catalog had a
 * record of it, as in the stop for an upgrade. They went by the key that consumers were last told.
 */
final class UnrecordedDealings {
  private final ToldShapes told;

  /** For one batch. */
  UnrecordedDealings(ToldShapes told) {
    this.told = told;
  }

  /** Empty if it has no rows that go by another key than that of its {@code present} shape. */
  Optional<Dealing> of(PendingTable table, Shape present) {
    return table.lanes().stream()
        .filter(lane -> hasKeys(lane) && !goesBy(present, lane))
        .findFirst()
        .flatMap(lane ->
            told.of(table.name())
                .filter(last -> !last.key().isEmpty())
                .map(last ->
                    Dealing.of(numbered(last, lane.relation(), present), 0, table.placement())));
  }

  private static boolean goesBy(Shape shape, LaneProgress lane) {
    return Optional.ofNullable(lane.intake())
        .filter(
            intake -> intake.relation() == shape.relation() && intake.layout() == shape.layout())
        .flatMap(intake -> Dealing.of(shape, 0, intake.cells()))
        .equals(Optional.of(Dealing.of(shape, 0, lane.placement())));
  }

  private static boolean hasKeys(LaneProgress lane) {
    return lane.digest().rows() != 0
        && lane.settings() != null
        && !lane.settings().format().hasTruncate();
  }

  /** Consumers are told no ids. A column counts as renamed if a new name is in its place. */
  private static Shape numbered(Shape last, long relation, Shape present) {
    List<Column> columns = new ArrayList<>();
    for (Column column : last.columns()) {
      int place = columns.size();
      boolean renamed =
          place < present.columns().size()
              && !last.names().contains(present.names().get(place))
              && !present.names().contains(column.name());
      columns.add(column.withId(renamed ? present.columns().get(place).id() : -1 - place));
    }
    return new Shape(last.name(), relation, 0, columns, last.key(), List.of());
  }
}
