package dev.tidemark.merge.shard;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.bytes.StateVersion;
import dev.tidemark.merge.merger.MergerState;

/**
 * A merger's saved state.
 *
 * @param windowsFrom where the changes that its windows need begin
 * @param seqBase that under which the shard last started blank; zero if it never did
 */
record Checkpoint(
    JournalPosition windowsFrom, JournalPosition at, MergerState merger, long seqBase) {
  static final Checkpoint FIRST =
      new Checkpoint(JournalPosition.START, JournalPosition.START, MergerState.EMPTY, 0);

  private static final int VERSION = StateVersion.PRESENT;

  byte[] encode() {
    return Envelope.sealCompressedJson(VERSION, this);
  }

  static Checkpoint decode(Slice bytes) {
    return Envelope.openCompressedJson(
        "a checkpoint", VERSION, StateVersion.require(bytes), Checkpoint.class);
  }

  /**
   * How far committed output has come, and how many seqs that took.
   *
   * @param stateIsBehind whether a lane may have ceased to emit events since the state was saved,
   *     as a commit inside a transaction cannot save it
   * @param schemasEnd as {@link ShardLog#schemasEnd}; zero if it is not known
   */
  record Place(
      JournalPosition at,
      long emitted,
      boolean stateIsBehind,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long schemasEnd) {
    Place(JournalPosition at, long emitted) {
      this(at, emitted, false, 0);
    }

    byte[] encode() {
      return Envelope.sealJson(VERSION, this);
    }

    static Place decode(Slice bytes) {
      return Envelope.openJson(
          "a commit's place", VERSION, StateVersion.require(bytes), Place.class);
    }
  }
}
