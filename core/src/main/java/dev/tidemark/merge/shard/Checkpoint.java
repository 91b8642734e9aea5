package dev.tidemark.merge.shard;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.bytes.StateVersion;
import dev.tidemark.merge.merger.MergerState;
import java.util.List;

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

  Checkpoint with(MergerState other) {
    return new Checkpoint(windowsFrom, at, other, seqBase);
  }

  static Checkpoint decode(Slice bytes) {
    return Envelope.openCompressedJson(
        "a checkpoint", VERSION, StateVersion.requireCheckpoint(bytes), Checkpoint.class);
  }

  /**
   * How far committed output has come, and how many seqs that took.
   *
   * @param stateIsBehind whether a lane may have ceased to emit events since the state was saved,
   *     as a commit inside a transaction cannot save it
   * @param schemasStart as {@link ShardLog#schemas}
   * @param schemasEnd zero if neither is known
   * @param losses those that lanes were told of since the state was saved, the earliest first
   */
  record Place(
      JournalPosition at,
      long emitted,
      boolean stateIsBehind,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long schemasStart,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long schemasEnd,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
          List<HoleNotices.Given> losses) {
    Place(JournalPosition at, long emitted) {
      this(at, emitted, false, 0, 0, List.of());
    }

    byte[] encode() {
      return Envelope.sealJson(VERSION, this);
    }

    static Place decode(Slice bytes) {
      return Envelope.openJson(
          "a commit's place", VERSION, StateVersion.requireCheckpoint(bytes), Place.class);
    }
  }
}
