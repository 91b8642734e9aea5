package dev.tidemark.follow.journal;

import dev.tidemark.bytes.Slice;
import org.jspecify.annotations.Nullable;

/**
 * What the journal has from {@code offset} up to {@code nextOffset}.
 *
 * @param key null for a whole batch; else this is one of its {@link BatchParts}
 */
public record Journaled(long offset, long nextOffset, @Nullable Slice key, Slice batch) {
  public Journaled(long offset, Slice batch) {
    this(offset, null, batch);
  }

  public Journaled(long offset, @Nullable Slice key, Slice value) {
    this(offset, offset + 1, key, value);
  }
}
