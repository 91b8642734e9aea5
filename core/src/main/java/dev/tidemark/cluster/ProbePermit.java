package dev.tidemark.cluster;

import dev.tidemark.cluster.ClusterMessage.Beat;
import dev.tidemark.cluster.NodeReport.Reach;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Lets one node at a time test its way to the source. If every node in doubt just connected, a
 * hiccup would cost the source a connection for each node.
 */
final class ProbePermit {
  private static final long LONGEST_TURN_MILLIS = 3000;
  private static final long REST_MILLIS = 1000;

  private final Map<String, Long> turnEndedMillis = new HashMap<>();
  private @Nullable String holder;
  private int probesBefore;
  private long grantedMillis;

  /**
   * Returns the node whose turn it is.
   *
   * @param anyone whether nodes that have no doubt should try too
   */
  @Nullable String holder(List<LiveNode> nodes, boolean anyone, long nowMillis) {
    if (holder != null) {
      if (nowMillis - grantedMillis < LONGEST_TURN_MILLIS
          && nodes.stream().anyMatch(this::isProbing)) {
        return holder;
      }
      turnEndedMillis.put(holder, nowMillis);
      turnEndedMillis.values().removeIf(millis -> nowMillis - millis > 60 * REST_MILLIS);
    }
    Beat next =
        nodes.stream()
            .filter(node -> node.available() && lastTurnMillis(node) < nowMillis - REST_MILLIS)
            .filter(node -> node.reach() != Reach.REACHED)
            .filter(node -> anyone || node.reach() != Reach.UNKNOWN)
            .min(
                Comparator.<LiveNode, Boolean>comparing(node -> node.reach() != Reach.DOUBTED)
                    .thenComparingLong(this::lastTurnMillis))
            .map(LiveNode::beat)
            .orElse(null);
    holder = next == null ? null : next.node();
    probesBefore = next == null ? 0 : next.vitals().probes();
    grantedMillis = nowMillis;
    return holder;
  }

  private boolean isProbing(LiveNode node) {
    Beat beat = node.beat();
    return beat != null && node.id().equals(holder) && beat.vitals().probes() == probesBefore;
  }

  private long lastTurnMillis(LiveNode node) {
    return turnEndedMillis.getOrDefault(node.id(), Long.MIN_VALUE);
  }
}
