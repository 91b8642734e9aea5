package dev.tidemark.shard;

import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.merger.MergerState;

/**
 * A merger's saved state.
 *
 * @param windowsFrom where the changes that its windows need begin
 */
record Checkpoint(Bookmark windowsFrom, Bookmark at, MergerState merger) {
  static final Checkpoint FIRST = new Checkpoint(Bookmark.START, Bookmark.START, MergerState.EMPTY);

  private static final int VERSION = 1;

  byte[] encode() {
    return Envelope.sealJson(VERSION, this);
  }

  static Checkpoint decode(Slice bytes) {
    return Envelope.openJson("a checkpoint", VERSION, bytes, Checkpoint.class);
  }

  /** How far committed output has come, and how many seqs that took. */
  record Place(Bookmark at, long emitted) {
    byte[] encode() {
      return Envelope.sealJson(VERSION, this);
    }

    static Place decode(Slice bytes) {
      return Envelope.openJson("a commit's place", VERSION, bytes, Place.class);
    }
  }
}
