package dev.tidemark.merge.shard;

import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.bytes.StateVersion;
import dev.tidemark.copy.staging.StagingCodec;
import dev.tidemark.merge.merger.MergerState;
import java.util.Optional;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Saves a large shard by the lanes that differ from its last whole state. Each partial state stands
 * in for all earlier ones, so a successor needs only the last of each kind.
 *
 * <pre>
 * partial = 0xFF | an envelope of {@link Partial}
 * </pre>
 */
public final class PartialStates {
  /** A whole state begins with its version, which is lower. */
  private static final byte TAG = (byte) 0xFF;

  /** A successor reads every commit since the last whole state. */
  private static final int MOST_COMMITS = 300;

  /** {@code base} is the hash of the whole state, and {@code changed} lacks its other lanes. */
  private record Partial(long base, Checkpoint changed) {}

  private final IntPredicate allowed;
  private @Nullable MergerState whole;
  private long wholeHash;
  private int wholeBytes;
  private long partialBytes;
  private int commits;

  /** {@code allowed} is as {@link ShardLog#takesPartialStates}. */
  PartialStates(IntPredicate allowed) {
    this.allowed = allowed;
  }

  /** Call for each commit. Returns what to save in it, if there is a checkpoint. */
  byte @Nullable [] encode(@Nullable Checkpoint checkpoint) {
    commits++;
    return checkpoint == null ? null : partial(checkpoint).orElseGet(() -> whole(checkpoint));
  }

  public static boolean isPartial(Slice state) {
    return state.length() > 0 && state.array()[state.offset()] == TAG;
  }

  /** The whole state that the two stand for. Empty if Kafka has lost the one that it follows. */
  public static Optional<Slice> join(Slice whole, Slice partial) {
    Partial later = open(partial);
    if (later.base() != StagingCodec.hash(whole)) {
      return Optional.empty();
    }
    Checkpoint changed = later.changed();
    MergerState all = changed.merger().over(Checkpoint.decode(whole).merger());
    return Optional.of(Slice.of(changed.with(all).encode()));
  }

  /** Of either kind. A partial one lacks the lanes that have not changed. */
  static Checkpoint decode(Slice state) {
    return isPartial(state) ? open(state).changed() : Checkpoint.decode(state);
  }

  /** Empty once the partial states have cost as much as a whole one. */
  private Optional<byte[]> partial(Checkpoint checkpoint) {
    if (whole == null || commits > MOST_COMMITS || partialBytes >= wholeBytes) {
      return Optional.empty();
    }
    return checkpoint
        .merger()
        .changedSince(whole)
        .map(changed -> {
          Partial partial = new Partial(wholeHash, checkpoint.with(changed));
          byte[] sealed = Envelope.sealCompressedJson(StateVersion.PRESENT, partial);
          byte[] tagged = new byte[1 + sealed.length];
          tagged[0] = TAG;
          System.arraycopy(sealed, 0, tagged, 1, sealed.length);
          partialBytes += tagged.length;
          return tagged;
        });
  }

  private byte[] whole(Checkpoint checkpoint) {
    byte[] state = checkpoint.encode();
    whole = allowed.test(state.length) ? checkpoint.merger() : null;
    wholeHash = StagingCodec.hash(Slice.of(state));
    wholeBytes = state.length;
    partialBytes = 0;
    commits = 0;
    return state;
  }

  private static Partial open(Slice partial) {
    Slice sealed = new Slice(partial.array(), partial.offset() + 1, partial.length() - 1);
    return Envelope.openCompressedJson(
        "a partial checkpoint",
        StateVersion.PRESENT,
        StateVersion.requireCheckpoint(sealed),
        Partial.class);
  }
}
