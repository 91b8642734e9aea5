package dev.tidemark.cluster;

import dev.tidemark.cluster.NodeReport.Reach;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the relay and every shard on some node. A role stays where it is unless its node can no
 * longer hold it, a newcomer takes its share, or a lasting difference in load is worth the pause
 * that a move costs. That pause is far longer on a cold node, so a newcomer waits until it is warm.
 *
 * <p>Loads are in thousandths of a core. Each role has a weight on top of what is measured, so idle
 * shards spread evenly and the relay's node gets fewer of them. Of nodes that are equally light,
 * the one on the lightest machine comes first, as a machine's nodes share its cores and its fate.
 */
final class Balancer {
  private static final int SHARD_WEIGHT = 100;
  private static final int RELAY_WEIGHT = 200;
  private static final int COORDINATOR_WEIGHT = 40;
  private static final int COLD_WEIGHT = 300;
  private static final int NEWCOMER_MARGIN = SHARD_WEIGHT / 2;
  private static final int LOAD_MARGIN = 400;
  private static final long LOAD_MOVE_INTERVAL_MILLIS = 30_000;
  private static final SlowMachines SLOW = new SlowMachines(3, Duration.ofMillis(1));

  /** A slow node that has no work often looks quick for a moment. */
  private static final long SLOW_FOR_MILLIS = 60_000;

  private static final String NOBODY = "";

  private final String coordinator;
  private final List<String> mergers;
  private int[] shardLoads = {};
  private final Set<String> served = new HashSet<>();
  private final Map<String, Integer> loads = new HashMap<>();
  private final Map<String, String> machines = new HashMap<>();
  private final Map<String, Integer> machineLoads = new HashMap<>();

  /** When each node was last found slow. */
  private final Map<String, Long> slowMillis = new HashMap<>();

  private String relay = NOBODY;
  private int relayLoad;
  private long nextLoadMoveMillis;

  Balancer(String coordinator, int shards, @Nullable Assignment inherited, long nowMillis) {
    this.coordinator = coordinator;
    mergers = new ArrayList<>();
    nextLoadMoveMillis = nowMillis + LOAD_MOVE_INTERVAL_MILLIS;
    if (inherited != null) {
      mergers.addAll(inherited.mergers());
      relay = inherited.relay();
      served.addAll(mergers);
    }
    setShards(shards);
  }

  void setShards(int shards) {
    if (shards != shardLoads.length) {
      mergers.addAll(Collections.nCopies(shards, NOBODY));
      mergers.subList(shards, mergers.size()).clear();
      shardLoads = Arrays.copyOf(shardLoads, shards);
    }
  }

  String relay() {
    return relay;
  }

  List<String> mergers() {
    return List.copyOf(mergers);
  }

  int load(String node) {
    return loads.getOrDefault(node, 0);
  }

  private int machineLoad(String node) {
    return machineLoads.getOrDefault(machines.getOrDefault(node, node), 0);
  }

  /**
   * @param nodes those that may hold work, in order of preference
   * @param sourceIsUp whether a node that cannot reach the source is itself to blame
   */
  void balance(List<LiveNode> nodes, boolean sourceIsUp, long nowMillis) {
    measure(nodes);
    if (nodes.isEmpty()) {
      return;
    }
    findSlow(nodes, nowMillis);
    List<LiveNode> available = preferring(nodes, LiveNode::available);
    List<LiveNode> takers = quick(available);
    Map<String, LiveNode> keepers = new HashMap<>();
    nodes.forEach(node -> keepers.put(node.id(), node));
    placeRelay(keepers.get(relay), available, sourceIsUp);
    placeOrphans(keepers.keySet(), takers);

    served.retainAll(keepers.keySet());
    List<LiveNode> ready =
        takers.stream().filter(node -> node.available() && !node.cold()).toList();
    List<LiveNode> newcomers = ready.stream().filter(node -> served.add(node.id())).toList();
    boolean hasOneMachine = Set.copyOf(machines.values()).size() == 1;
    boolean moved = !newcomers.isEmpty();
    while (moved) {
      moved = moveOne(lightest(newcomers), NEWCOMER_MARGIN, !hasOneMachine);
    }
    if (nowMillis >= nextLoadMoveMillis && !ready.isEmpty()) {
      nextLoadMoveMillis = nowMillis + LOAD_MOVE_INTERVAL_MILLIS;
      moveOne(lightest(ready), LOAD_MARGIN, false);
    }
  }

  /**
   * Places the roles anew, in a cluster where none has begun. A cold node then holds nothing up, so
   * it gets a full share.
   */
  void startOver(List<LiveNode> nodes, boolean sourceIsUp, long nowMillis) {
    if (nodes.isEmpty()) {
      return;
    }
    findSlow(nodes, nowMillis);
    List<LiveNode> available = preferring(nodes, LiveNode::available);
    List<LiveNode> takers = quick(available);
    Collections.fill(mergers, NOBODY);
    locate(nodes);
    addUp();
    LiveNode relayHolder =
        takers.stream()
            .filter(node -> node.id().equals(relay) && !relay.equals(coordinator))
            .findAny()
            .orElse(null);
    placeRelay(relayHolder, available, sourceIsUp);
    served.clear();
    takers.forEach(node -> served.add(node.id()));
    for (int shard = 0; shard < mergers.size(); shard++) {
      move(shard, lightest(takers, 0));
    }
  }

  private void findSlow(List<LiveNode> nodes, long nowMillis) {
    Map<String, Duration> lateness =
        nodes.stream().collect(Collectors.toMap(LiveNode::id, LiveNode::lateness));
    SLOW.among(lateness).forEach(node -> slowMillis.put(node, nowMillis));
    slowMillis.keySet().retainAll(lateness.keySet());
    slowMillis.values().removeIf(millis -> nowMillis - millis > SLOW_FOR_MILLIS);
    while (slowMillis.size() > nodes.size() / SlowMachines.ONE_IN) {
      slowMillis.remove(
          Collections.min(slowMillis.entrySet(), Map.Entry.comparingByValue()).getKey());
    }
  }

  /** A slow node gets no role. It keeps those that it has, as a move would cost them seconds. */
  private List<LiveNode> quick(List<LiveNode> nodes) {
    return preferring(nodes, node -> !slowMillis.containsKey(node.id()));
  }

  private void measure(List<LiveNode> nodes) {
    for (LiveNode node : nodes) {
      if (node.beat() != null) {
        NodeReport vitals = node.beat().vitals();
        relayLoad = node.id().equals(relay) ? vitals.relayLoad() : relayLoad;
        vitals
            .shardLoads()
            .forEach((shard, load) -> {
              if (shard < mergers.size() && mergers.get(shard).equals(node.id())) {
                shardLoads[shard] = load;
              }
            });
      }
    }
    locate(nodes);
    addUp();
  }

  private void locate(List<LiveNode> nodes) {
    machines.clear();
    nodes.forEach(node -> machines.put(node.id(), node.machine()));
  }

  private void addUp() {
    loads.clear();
    loads.put(coordinator, COORDINATOR_WEIGHT);
    loads.merge(relay, RELAY_WEIGHT + relayLoad, Integer::sum);
    for (int shard = 0; shard < mergers.size(); shard++) {
      loads.merge(mergers.get(shard), weight(shard), Integer::sum);
    }
    machineLoads.clear();
    loads.forEach(
        (node, load) -> machineLoads.merge(machines.getOrDefault(node, node), load, Integer::sum));
  }

  private int weight(int shard) {
    return SHARD_WEIGHT + shardLoads[shard];
  }

  private void placeRelay(@Nullable LiveNode holder, List<LiveNode> nodes, boolean sourceIsUp) {
    List<LiveNode> fit = quick(preferring(nodes, node -> node.reach() != Reach.LOST));
    boolean cutOff =
        holder != null
            && holder.reach() == Reach.LOST
            && sourceIsUp
            && fit.getFirst().reach() != Reach.LOST;
    if (holder == null || cutOff) {
      // If the relay shared the coordinator's node, that node's death would cost an election before
      // the relay could move. So another node is preferred.
      relay =
          lightest(
              preferring(
                  fit, node -> !node.id().equals(coordinator) && node.reach() != Reach.LOST));
      addUp();
    }
  }

  private void placeOrphans(Set<String> keepers, List<LiveNode> takers) {
    List<Integer> orphans = new ArrayList<>();
    for (int shard = 0; shard < mergers.size(); shard++) {
      if (!keepers.contains(mergers.get(shard))) {
        orphans.add(shard);
      }
    }
    orphans.sort(Comparator.comparingInt(shard -> -weight(shard)));
    orphans.forEach(shard -> move(shard, lightest(takers)));
  }

  /**
   * Relieves the heaviest node that would still have been heavier than the taker becomes. If they
   * would be equal, their machines decide.
   *
   * @param forMachine whether only a move that relieves a machine counts. Further nodes on busy
   *     machines bring no cores, and hundreds of them would have every shard move at once.
   */
  private boolean moveOne(String taker, int margin, boolean forMachine) {
    int best = -1;
    int bestFrom = 0;
    int bestPeak = 0;
    for (int shard = 0; shard < mergers.size(); shard++) {
      int from = load(mergers.get(shard));
      int to = load(taker) + weight(shard);
      int peak = Math.max(from - weight(shard), to);
      int machineGain = machineLoad(mergers.get(shard)) - machineLoad(taker) - weight(shard);
      boolean helps = (!forMachine && from - to >= margin) || (from >= to && machineGain >= margin);
      if (helps && (from > bestFrom || (from == bestFrom && peak < bestPeak))) {
        best = shard;
        bestFrom = from;
        bestPeak = peak;
      }
    }
    if (best >= 0) {
      move(best, taker);
    }
    return best >= 0;
  }

  private void move(int shard, String taker) {
    mergers.set(shard, taker);
    addUp();
  }

  private String lightest(List<LiveNode> nodes) {
    return lightest(nodes, COLD_WEIGHT);
  }

  private String lightest(List<LiveNode> nodes, int coldWeight) {
    return Collections.min(
            nodes,
            Comparator.<LiveNode>comparingInt(
                    node -> load(node.id()) + (node.cold() ? coldWeight : 0))
                .thenComparingInt(node -> machineLoad(node.id())))
        .id();
  }

  static List<LiveNode> preferring(List<LiveNode> nodes, Predicate<LiveNode> best) {
    List<LiveNode> chosen = nodes.stream().filter(best).toList();
    return chosen.isEmpty() ? nodes : chosen;
  }
}
