package dev.tidemark.source;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.table.Selection;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Receives committed transactions, one after another in log order. A transaction that is delivered
 * again has the same calls in the same order. Slices are valid only during the call.
 */
public interface LogListener {
  /** Positions rise strictly. */
  void begin(long pos, long txid, long commitMicros);

  /** One row changed. An insert has no {@code before} and a delete has no {@code after}. */
  void change(long relation, int layout, @Nullable Slice before, @Nullable Slice after);

  /** As above, from a source that says which columns it has left out. */
  default void change(
      long relation,
      int layout,
      @Nullable Slice before,
      @Nullable Slice after,
      Selection selection) {
    change(relation, layout, before, after);
  }

  void truncate(long relation);

  /**
   * The table's definition changed here, or a change to it could not be delivered whole.
   *
   * @param imagesChanged whether existing rows may now have other images, with no change logged
   */
  void altered(long relation, Description now, boolean imagesChanged);

  /**
   * The source itself has begun to log a new table, whose changes may follow in this transaction.
   *
   * @param parents the tables that it is a partition of, the nearest first
   * @param sibling the relation of a logged table under the same root, or zero
   * @param late whether the table may have had changes before, which the log lacks
   */
  default void created(Shape shape, List<TableName> parents, long sibling, boolean late) {
    altered(shape.relation(), new Description.Usable(shape), true);
  }

  /** A mark that one of this pipeline's sessions wrote. Forged ones are never delivered. */
  void mark(Slice mark);

  void commit();
}
