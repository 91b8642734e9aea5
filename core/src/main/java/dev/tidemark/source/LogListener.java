package dev.tidemark.source;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.table.TableName;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * Receives committed transactions, one after another in log order. A transaction that is delivered
 * again has the same calls in the same order. Slices are valid only during the call.
 */
public interface LogListener {
  /** In {@link #altered}, stands for a table that may have taken a name, and was not announced. */
  long UNKNOWN_RELATION = 0;

  /** Positions rise strictly. */
  void begin(long pos, long txid, long commitMicros);

  /** One row changed. An insert has no {@code before} and a delete has no {@code after}. */
  void change(long relation, int layout, @Nullable Slice before, @Nullable Slice after);

  /** As above, from a source that can tell its {@link LogTail#pages} by this address. */
  default void change(
      long relation, int layout, @Nullable Slice before, @Nullable Slice after, long address) {
    change(relation, layout, before, after);
  }

  void truncate(long relation);

  /**
   * The table's definition changed here, or a change to it could not be delivered whole. For such a
   * change, {@code now} is a refusal under any name that the table has in this transaction, and
   * {@code imagesChanged} is true.
   *
   * @param imagesChanged whether existing rows may now have other images, with no change logged
   */
  void altered(long relation, Description now, boolean imagesChanged);

  /** A table has taken a name. Its changes may follow in this transaction. */
  default void arrived(Arrival table) {
    altered(table.shape().relation(), table.description(), true);
  }

  /** These relations are losing these names, under which they may have had unlogged changes. */
  default void missed(SortedMap<Long, TableName> tables) {}

  /**
   * Stands where another tail may make a call, so that both count the transaction's calls alike.
   */
  default void skip() {}

  /** A mark that one of this pipeline's sessions wrote. Forged ones are never delivered. */
  void mark(Slice mark);

  void commit();
}
