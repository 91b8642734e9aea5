package dev.tidemark.store.client;

import dev.tidemark.bytes.Slice;
import dev.tidemark.store.protocol.TableDefinition;
import org.jspecify.annotations.Nullable;

/** Receives commits in log order. Slices are valid only during the call. */
public interface LogHandler {
  void begin(long pos, long txid, long commitMicros);

  /** One copy of a row changed. An insert has no {@code before}, a delete no {@code after}. */
  void change(TableDefinition table, @Nullable Slice before, @Nullable Slice after);

  /** The table was created, truncated, altered or dropped. */
  void defined(TableDefinition table, TableDefinition.Cause cause);

  /**
   * Each row has lost a column, or if there is a {@code fill}, has got a last one with that value.
   */
  default void rewritten(TableDefinition table, @Nullable Slice fill) {
    defined(table, TableDefinition.Cause.REWRITTEN);
  }

  void message(String channel, Slice content);

  void commit();
}
