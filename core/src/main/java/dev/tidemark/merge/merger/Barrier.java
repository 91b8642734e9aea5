package dev.tidemark.merge.merger;

import dev.tidemark.model.mark.Mark;

/** The id below which all transactions lie that were open when a generation began. */
final class Barrier {
  /** No token sees all below this. */
  static final long UNKNOWN = Long.MAX_VALUE;

  private Barrier() {}

  /** It is that of the first heartbeat which was begun after the generation, here {@code txid}. */
  static long after(long known, long generation, Mark.Heartbeat heartbeat, long txid) {
    return known == UNKNOWN && heartbeat.since() >= generation ? txid : known;
  }
}
