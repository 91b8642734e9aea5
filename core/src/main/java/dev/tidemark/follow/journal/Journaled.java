package dev.tidemark.follow.journal;

import dev.tidemark.bytes.Slice;

/** A batch, which the journal has from {@code offset} up to {@code nextOffset}. */
public record Journaled(long offset, long nextOffset, Slice batch) {
  public Journaled(long offset, Slice batch) {
    this(offset, offset + 1, batch);
  }
}
