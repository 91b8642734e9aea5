package dev.tidemark.cluster.coordinator.tables;

import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Shape;
import dev.tidemark.source.TableException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Chooses the columns whose values bound a table's chunks. */
public final class ChunkColumns {
  private ChunkColumns() {}

  /**
   * Empty if the table must be read in one scan: without an index, each range would cost a scan of
   * its own.
   *
   * @throws TableException if the configured column is not captured
   */
  public static List<Integer> choose(Shape shape, Optional<String> configured) {
    List<List<Integer>> indexes = new ArrayList<>(shape.indexes());
    // The source lists only the indexes that can serve a range of values, and the primary key's may
    // not be one. So the key is preferred only if it is in that list.
    indexes.sort(
        Comparator.<List<Integer>, Boolean>comparing(index -> !index.equals(shape.key()))
            .thenComparingInt(index -> -usablePrefix(shape, index).size()));
    Optional<Integer> first = configured.map(name -> find(shape, name));
    return indexes.stream()
        .map(index -> usablePrefix(shape, index))
        .filter(prefix -> !prefix.isEmpty())
        .filter(prefix -> first.isEmpty() || first.get().equals(prefix.getFirst()))
        // A range cannot be cut inside the NULLs, so a column that has none is better.
        .min(Comparator.comparing(prefix -> shape.columns().get(prefix.getFirst()).nullable()))
        .orElse(List.of());
  }

  private static List<Integer> usablePrefix(Shape shape, List<Integer> index) {
    List<Integer> prefix = new ArrayList<>();
    for (int position : index) {
      Column column = shape.columns().get(position);
      if (column.order() == Column.Order.NONE || (column.nullable() && !prefix.isEmpty())) {
        break;
      }
      prefix.add(position);
      if (column.nullable()) {
        break;
      }
    }
    return List.copyOf(prefix);
  }

  private static int find(Shape shape, String name) {
    int position = shape.names().indexOf(name);
    if (position < 0) {
      throw new TableException(
          "chunk_column \"%s\" is not a captured column of %s; correct or remove the setting"
              .formatted(name, shape.name()));
    }
    return position;
  }
}
