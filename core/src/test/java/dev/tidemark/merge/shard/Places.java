package dev.tidemark.merge.shard;

import dev.tidemark.bytes.Slice;

/** Opens a commit's place for the simulator. */
public final class Places {
  private Places() {}

  /** The run of the source whose log the merger was reading. */
  public static long boot(byte[] place) {
    return Checkpoint.Place.decode(Slice.of(place)).at().boot();
  }
}
