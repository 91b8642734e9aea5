package dev.tidemark.cluster;

import dev.tidemark.cluster.ClusterMessage.Beat;
import dev.tidemark.cluster.ClusterMessage.ClusterState;
import dev.tidemark.cluster.NodeReport.Reach;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Shares out the readers' connections. A connection moves in two steps: it is taken away at once,
 * and given out again only when its holder has reported, after hearing of that, that the connection
 * is closed. So the cluster stays within its limit while connections move.
 */
final class ConnectionBudget {
  private final Map<String, Integer> wanted = new TreeMap<>();
  private final Map<String, Integer> granted = new TreeMap<>();

  /** What nodes may still hold, until a beat that follows the cluster state says otherwise. */
  private final Map<String, Cut> cuts = new HashMap<>();

  private record Cut(int from, long clusterState) {}

  ConnectionBudget(@Nullable ClusterState inherited) {
    if (inherited != null) {
      wanted.putAll(inherited.assignment().readers());
      granted.putAll(wanted);
      inherited
          .draining()
          .forEach((node, held) -> cuts.put(node, new Cut(held, inherited.number())));
    }
  }

  /** The nodes that may hold more than they are granted, and how many. */
  Map<String, Integer> draining() {
    Map<String, Integer> draining = new TreeMap<>();
    cuts.forEach((node, cut) -> draining.put(node, cut.from()));
    return draining;
  }

  Map<String, Integer> granted() {
    return Collections.unmodifiableMap(new TreeMap<>(granted));
  }

  /** Whether a node may have a reader's connection, by what it was told. */
  boolean mayHold(String node) {
    return granted.containsKey(node) || cuts.containsKey(node);
  }

  /**
   * Spreads this many connections evenly, moving as few as it can. It favours light nodes, and then
   * the machines with the fewest.
   */
  void plan(List<LiveNode> nodes, int connections, boolean sourceIsUp, ToIntFunction<String> load) {
    List<LiveNode> fit =
        nodes.stream().filter(node -> !sourceIsUp || node.reach() != Reach.LOST).toList();

    wanted.keySet().retainAll(fit.stream().map(LiveNode::id).toList());
    int total = sum(wanted);
    for (; total > connections; total--) {
      change(fullest(load), -1);
    }
    Map<String, Integer> byMachine = new HashMap<>();
    fit.forEach(node -> byMachine.merge(node.machine(), wanted(node.id()), Integer::sum));
    Comparator<LiveNode> emptiest =
        Comparator.<LiveNode>comparingInt(node -> wanted(node.id()))
            .thenComparingInt(node -> load.applyAsInt(node.id()))
            .thenComparingInt(node -> byMachine.getOrDefault(node.machine(), 0));
    while (true) {
      LiveNode taker = fit.stream().filter(this::hasRoom).min(emptiest).orElse(null);
      if (taker == null) {
        return;
      }
      if (total < connections) {
        total++;
      } else if (total > 0 && wanted(fullest(load)) > wanted(taker.id()) + 1) {
        change(fullest(load), -1);
      } else {
        return;
      }
      change(taker.id(), 1);
      byMachine.merge(taker.machine(), 1, Integer::sum);
    }
  }

  /**
   * Brings the grants as near to the plan as is safe.
   *
   * @param limit how many all readers may hold
   * @param clusterState the number of the cluster state that will carry the result
   * @param mayGive false while a dead node's connections may be open
   */
  void grant(List<LiveNode> nodes, int limit, long clusterState, boolean mayGive) {
    for (String node : List.copyOf(granted.keySet())) {
      int had = granted.getOrDefault(node, 0);
      if (wanted(node) < had) {
        cuts.merge(
            node,
            new Cut(had, clusterState),
            (old, cut) -> new Cut(Math.max(old.from(), had), clusterState));
        granted.compute(node, (key, old) -> wanted.get(node));
      }
    }
    Map<String, Integer> held = new HashMap<>();
    for (LiveNode node : nodes) {
      held.put(node.id(), mostHeld(node));
    }
    cuts.keySet().retainAll(held.keySet());
    int free = mayGive ? limit - sum(held) : 0;
    for (String node : wanted.keySet()) {
      int holds = held.getOrDefault(node, 0);
      int connections = Math.min(wanted(node), holds + Math.max(0, free));
      if (connections > granted.getOrDefault(node, 0)) {
        granted.put(node, connections);
        free -= Math.max(0, connections - holds);
      }
    }
  }

  private int mostHeld(LiveNode node) {
    Beat beat = node.beat();
    Cut cut = cuts.get(node.id());
    int grant = granted.getOrDefault(node.id(), 0);
    if (beat != null && (cut == null || beat.heard() >= cut.clusterState())) {
      int sessions = beat.vitals().readerSessions();
      cut = cuts.compute(node.id(), (_, _) -> sessions > grant ? new Cut(sessions, 0) : null);
    }
    return cut == null ? grant : Math.max(grant, cut.from());
  }

  private boolean hasRoom(LiveNode node) {
    Beat beat = node.beat();
    return beat != null && node.available() && wanted(node.id()) < beat.vitals().readerCapacity();
  }

  private String fullest(ToIntFunction<String> load) {
    return Collections.max(
        wanted.keySet(), Comparator.comparingInt(this::wanted).thenComparingInt(load));
  }

  private int wanted(String node) {
    return wanted.getOrDefault(node, 0);
  }

  private void change(String node, int connections) {
    wanted.merge(node, connections, Integer::sum);
    wanted.remove(node, 0);
  }

  private static int sum(Map<String, Integer> connections) {
    return connections.values().stream().mapToInt(Integer::intValue).sum();
  }
}
