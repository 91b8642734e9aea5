package dev.tidemark.cluster;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a node says about itself.
 *
 * @param probes how many probes of the source it has finished
 * @param readerSessions how many connections its readers hold
 * @param readerCapacity how many reads its heap has room for
 * @param shardLoads in thousandths of a core, as is {@code relayLoad}
 * @param stuck whether a role keeps failing for a reason that lies in this machine
 */
public record Vitals(
    Reach reach,
    int probes,
    int readerSessions,
    int readerCapacity,
    Map<Integer, Integer> shardLoads,
    int relayLoad,
    boolean stuck,
    @Nullable String error) {

  /** What a node knows about its way to the source. */
  public enum Reach {
    /** It has not used the source lately. */
    UNKNOWN,
    /** The source has just answered. */
    REACHED,
    /** A call failed or hangs, and only a new connection can tell why. */
    DOUBTED,
    /** Its last attempt to connect failed. */
    LOST
  }
}
