package dev.tidemark.follow.journal;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.chunk.Pages;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.table.Redirect;
import dev.tidemark.source.Description;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One item of a batch. {@code number} counts a transaction's entries from 1, over all shards. */
public sealed interface Entry {
  long number();

  /** Opens a transaction. A batch that begins inside one repeats this first. */
  record Begin(long pos, long txid, long commitMicros) implements Entry {
    @Override
    public long number() {
      return 0;
    }

    /** Tells transactions apart. Only the low half of the id is in every source's log. */
    public long stamp() {
      return commitMicros * 0x9E3779B97F4A7C15L + (int) txid;
    }
  }

  /** A row changed. Its pages are known while its table may be being copied by page. */
  record Row(
      long number,
      long relation,
      int layout,
      @Nullable Slice before,
      @Nullable Slice after,
      Pages pages)
      implements Entry {
    public Row(
        long number, long relation, int layout, @Nullable Slice before, @Nullable Slice after) {
      this(number, relation, layout, before, after, Pages.UNKNOWN);
    }
  }

  /** A table was emptied. */
  record Truncate(long number, long relation) implements Entry {}

  /**
   * A table's definition changed.
   *
   * @param redirects where its events go if it has other parents now
   */
  record Altered(
      long number, long relation, Description now, boolean imagesChanged, List<Redirect> redirects)
      implements Entry {
    /** For a table with no events topic. */
    public Altered(long number, long relation, Description now, boolean imagesChanged) {
      this(number, relation, now, imagesChanged, List.of());
    }
  }

  /** A mark. */
  record Marked(long number, Mark mark) implements Entry {}

  /** Closes the transaction. */
  record Commit() implements Entry {
    @Override
    public long number() {
      return Long.MAX_VALUE;
    }
  }
}
