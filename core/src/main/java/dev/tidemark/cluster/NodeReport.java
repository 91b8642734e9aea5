package dev.tidemark.cluster;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a node says about itself.
 *
 * @param probes how many probes of the source it has finished
 * @param readerSessions how many connections its readers hold
 * @param readerCapacity how many reads its heap has room for
 * @param capped whether the cap on reading holds its readers back
 * @param serverRates the same two for each server that it has read
 * @param shardLoads in thousandths of a core, as is {@code relayLoad}
 * @param cold whether a shard would have to wait there, as the node has yet to compile the code
 *     that takes one over, or to hear a cluster state that it knows to be current
 * @param warning what its reads have found, such as a standby that cannot be used
 */
public record NodeReport(
    Reach reach,
    int probes,
    int readerSessions,
    int readerCapacity,
    long readBytesPerSecond,
    boolean capped,
    @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, ReadRate> serverRates,
    Map<Integer, Integer> shardLoads,
    int relayLoad,
    Fitness fitness,
    boolean cold,
    @Nullable String error,
    @Nullable String warning,
    Effort effort) {
  public NodeReport {
    effort = Objects.requireNonNullElse(effort, Effort.NONE);
  }

  /** Whether there is new trouble with the source, which should not wait for the next round. */
  boolean worsensFrom(NodeReport earlier) {
    return reach != earlier.reach && (reach == Reach.DOUBTED || reach == Reach.LOST);
  }

  /** Work goes only to the fittest kind of node that the cluster has. */
  public enum Fitness {
    FIT,
    /** As fit, but a change was too large for its heap just now, so larger nodes are preferred. */
    OUTGROWN,
    /** Its heap is enough to stand by, but hardly for a role. */
    CRAMPED,
    /** Its disk has failed a role, and is not known to work again. */
    STUCK,
    /** It cannot reach one of the brokers, so not even the coordinator's duties are safe there. */
    ISOLATED
  }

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
