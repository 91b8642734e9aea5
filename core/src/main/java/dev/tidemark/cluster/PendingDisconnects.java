package dev.tidemark.cluster;

import dev.tidemark.cluster.NodeReport.Reach;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;

/**
 * The nodes whose connections to the source the coordinator must end, as they cannot do it
 * themselves. Its {@link Leader} says who they are, and another thread may carry that out.
 */
public final class PendingDisconnects {
  /**
   * A node that is cut off from Kafka may reconnect until it notices, so the connections of a dead
   * node are ended twice, this far apart.
   */
  private static final long SECOND_ROUND_MILLIS = Membership.LEASE_MILLIS + 500;

  private final Map<String, Dismissal> due = new ConcurrentSkipListMap<>();
  private final Set<String> sourceUsers = new HashSet<>();
  private final Set<String> stranded = new HashSet<>();

  private record Dismissal(long dueMillis, boolean last) {}

  void add(String node, long nowMillis) {
    due.put(node, new Dismissal(nowMillis, false));
  }

  /** Notes that a node may have connections, other than a reader's. */
  void mayConnect(String node) {
    sourceUsers.add(node);
  }

  void died(String node, boolean mayHaveRead, long nowMillis) {
    if (sourceUsers.remove(node) || mayHaveRead) {
      add(node, nowMillis);
    }
  }

  /** Takes in what the living nodes say of their way to the source. */
  void review(List<LiveNode> nodes, String self, boolean sourceIsUp, long nowMillis) {
    Set<String> known = new HashSet<>();
    for (LiveNode node : nodes) {
      known.add(node.id());
      if (node.reach() == Reach.LOST && !node.id().equals(self)) {
        if (sourceIsUp && stranded.add(node.id())) {
          add(node.id(), nowMillis);
        }
      } else if (node.beat() != null) {
        stranded.remove(node.id());
        due.remove(node.id());
      }
    }
    sourceUsers.retainAll(known);
    stranded.retainAll(known);
  }

  List<String> nodes() {
    return List.copyOf(due.keySet());
  }

  boolean allEndedOnce() {
    return due.values().stream().allMatch(Dismissal::last);
  }

  /** Ends the connections of each dead node whose turn it is. */
  public void carryOut(Consumer<String> disconnect, long nowMillis) {
    due.forEach((node, dismissal) -> {
      if (nowMillis >= dismissal.dueMillis()) {
        disconnect.accept(node);
        if (dismissal.last()) {
          due.remove(node, dismissal);
        } else {
          due.replace(node, dismissal, new Dismissal(nowMillis + SECOND_ROUND_MILLIS, true));
        }
      }
    });
  }
}
