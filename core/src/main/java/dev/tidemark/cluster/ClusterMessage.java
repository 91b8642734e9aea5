package dev.tidemark.cluster;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.cluster.NodeReport.Fitness;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What nodes tell each other about the cluster. Beats go into one ordered log, and the rest into
 * another. A {@code sentMillis} is the sender's own monotonic time, and means nothing to others.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "message")
public sealed interface ClusterMessage {
  /** A node exits at a version above its own, which keeps earlier releases out of a cluster. */
  int VERSION = 3;

  /**
   * A node is alive.
   *
   * @param heard the number of the latest cluster state that the node has obeyed
   */
  record Beat(NodeIdentity who, long sentMillis, long heard, Phase phase, NodeReport vitals)
      implements ClusterMessage {
    public String node() {
      return who.id();
    }
  }

  /**
   * The coordinator is alive, and this is its word. A cluster state is complete in itself.
   *
   * @param number rises with every cluster state, also from one term to the next
   * @param deputies the order in which nodes try to succeed this coordinator
   * @param heir the successor that this coordinator, with its last cluster state, hands over to
   * @param nodes how many nodes are alive
   * @param fittest the best fitness among them
   * @param draining nodes that may still have more readers' connections than they are granted
   * @param dismissed dead nodes that may still have connections to the source
   * @param prober the one node that may open a connection just to see whether it can
   * @param prepared whether the source has been set up, and has room for a new relay
   */
  @JsonTypeName("Decree") // Its name in the topic.
  record ClusterState(
      long term,
      long number,
      Assignment assignment,
      List<String> deputies,
      @Nullable String heir,
      int nodes,
      Fitness fittest,
      Map<String, Integer> draining,
      List<String> dismissed,
      @Nullable String prober,
      boolean prepared,
      @Nullable Headroom headroom,
      @Nullable String failover,
      @Nullable String error)
      implements ClusterMessage {}

  /** A node misses the coordinator, and tests whether the log that carries cluster states works. */
  record Ping(String node, long sentMillis) implements ClusterMessage {}

  /**
   * The first claim of a term wins it.
   *
   * @param basis the number of the last cluster state that the writer knew. A later one voids the
   *     claim.
   */
  record Claim(long term, String node, long basis) implements ClusterMessage {}

  /** Where a node is in its life. */
  enum Phase {
    RUNNING,
    /** It wants its roles taken away. */
    LEAVING,
    /** It has closed its connections, and will say no more. */
    GONE
  }

  default byte[] encode() {
    return Envelope.sealJson(VERSION, this);
  }

  static ClusterMessage decode(Slice bytes) {
    return Envelope.openJson("a control message", VERSION, bytes, ClusterMessage.class);
  }
}
