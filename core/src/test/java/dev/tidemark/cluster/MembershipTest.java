package dev.tidemark.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.cluster.NodeReport.Fitness;
import dev.tidemark.cluster.SimulatedCluster.Peer;
import dev.tidemark.source.Source;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;

/** All times are simulated. Each repetition is a seed. */
class MembershipTest {
  private static final int READERS = 11;
  private static final Quotas QUOTAS =
      new Quotas(16, OptionalInt.of(READERS + Source.RESERVED_CONNECTIONS), 0);

  private static SimulatedCluster settled(long seed, int nodes) {
    SimulatedCluster cluster = new SimulatedCluster(seed, nodes, QUOTAS);
    cluster.run(6000);
    return cluster;
  }

  private static SimulatedCluster settled(RepetitionInfo repetition, int nodes) {
    return settled(repetition.getCurrentRepetition(), nodes);
  }

  private static Predicate<Assignment> without(Peer peer) {
    return assignment -> assignment.rolesOf(peer.id).isEmpty();
  }

  private static List<Integer> moved(Assignment before, Assignment after) {
    return IntStream.range(0, before.mergers().size())
        .filter(shard -> !before.mergers().get(shard).equals(after.mergers().get(shard)))
        .boxed()
        .toList();
  }

  private static int readerCount(Assignment assignment) {
    return assignment.readers().values().stream().mapToInt(Integer::intValue).sum();
  }

  @RepeatedTest(20)
  void nodesThatStartTogetherElectOneCoordinatorAndShareTheWork(RepetitionInfo repetition) {
    SimulatedCluster cluster = settled(repetition, 4);
    Assignment assignment = cluster.assignment();
    assertThat(cluster.clusterState().term()).isEqualTo(1);
    assertThat(readerCount(assignment)).isEqualTo(READERS);
    for (Peer peer : cluster.peers) {
      assertThat(assignment.shardsOf(peer.id)).hasSizeBetween(2, 5);
      assertThat(assignment.readers().get(peer.id)).isBetween(2, 3);
    }
    cluster.run(100_000);
    assertThat(cluster.assignment()).isEqualTo(assignment);
  }

  @RepeatedTest(10)
  void manyNodesThatStartTogetherSpreadTheWorkOverTheirMachines(RepetitionInfo repetition) {
    SimulatedCluster cluster = new SimulatedCluster(repetition.getCurrentRepetition(), 0, QUOTAS);
    for (int node = 0; node < 120; node++) {
      cluster.add("machine " + node / 20);
    }
    cluster.run(6000);
    assertThat(byMachine(cluster, cluster.assignment().mergers())).allMatch(count -> count <= 3);
    assertThat(byMachine(cluster, cluster.assignment().readers().keySet()))
        .allMatch(count -> count <= 2);
  }

  @RepeatedTest(10)
  void shardsMoveToTheMachinesThatStartLater(RepetitionInfo repetition) {
    SimulatedCluster cluster = settled(repetition, 20);
    for (int node = 0; node < 60; node++) {
      cluster.add("machine " + node / 20);
      cluster.run(200);
    }
    cluster.run(6000);
    Assignment spread = cluster.assignment();
    assertThat(byMachine(cluster, spread.mergers())).hasSize(4).allMatch(count -> count <= 5);
    cluster.run(100_000);
    assertThat(cluster.assignment()).isEqualTo(spread);
  }

  @RepeatedTest(10)
  void aNodeWhoseThreadsWakeLateGetsNoShardUntilAMinuteAfterThat(RepetitionInfo repetition) {
    SimulatedCluster cluster = new SimulatedCluster(repetition.getCurrentRepetition(), 6, QUOTAS);
    Peer slow = cluster.peers.getLast();
    slow.lateMicros = 3000;
    cluster.run(100_000);
    assertThat(cluster.assignment().rolesOf(slow.id)).doesNotContain("merger", "relay");
    slow.lateMicros = 200;
    cluster.run(30_000);
    assertThat(cluster.assignment().shardsOf(slow.id)).isEmpty();
    cluster.run(35_000);
    assertThat(cluster.assignment().shardsOf(slow.id)).hasSizeGreaterThanOrEqualTo(2);
  }

  @RepeatedTest(10)
  void nodesThatWereSlowInTurnStillShareADeadNodesShards(RepetitionInfo repetition) {
    SimulatedCluster cluster = settled(repetition, 6);
    for (Peer peer : cluster.peers.subList(0, 4)) {
      peer.lateMicros = 3000;
      cluster.run(2000);
      peer.lateMicros = 200;
    }
    cluster.peers.getLast().running = false;
    cluster.run(6000);
    assertThat(cluster.peers).allMatch(peer -> cluster.assignment().shardsOf(peer.id).size() <= 4);
  }

  @RepeatedTest(10)
  void nodesThatJoinOnEquallyBusyMachinesMoveNoShard(RepetitionInfo repetition) {
    SimulatedCluster cluster = new SimulatedCluster(repetition.getCurrentRepetition(), 0, QUOTAS);
    for (int machine = 0; machine < 4; machine++) {
      cluster.add("machine " + machine);
    }
    cluster.run(6000);
    List<String> before = cluster.assignment().mergers();
    for (int node = 0; node < 40; node++) {
      cluster.add("machine " + node % 4);
      cluster.run(200);
    }
    cluster.run(6000);
    assertThat(cluster.assignment().mergers()).isEqualTo(before);
  }

  private static Collection<Long> byMachine(SimulatedCluster cluster, Collection<String> nodes) {
    return nodes.stream()
        .collect(Collectors.groupingBy(node -> cluster.peer(node).machine, Collectors.counting()))
        .values();
  }

  @RepeatedTest(20)
  void noShardMovesAfterAStartInWhichWarmAndColdNodesArriveOneByOne(RepetitionInfo repetition) {
    SimulatedCluster cluster = new SimulatedCluster(repetition.getCurrentRepetition(), 1, QUOTAS);
    for (int node = 1; node < 8; node++) {
      cluster.run(node == 1 ? 500 : 300);
      cluster.add().cold = node % 2 == 0;
    }
    cluster.run(2000);
    cluster.peers.forEach(peer -> peer.cold = false);
    cluster.run(5000);
    Assignment last = cluster.assignment();
    assertThat(cluster.assignments().filter(each -> !each.mergers().isEmpty()))
        .allMatch(each -> each.mergers().equals(last.mergers()))
        .allMatch(each -> each.relay().equals(last.relay()));
    assertThat(last.relay()).isNotEqualTo(last.coordinator());
    cluster.peers.forEach(peer -> assertThat(last.shardsOf(peer.id)).hasSizeLessThanOrEqualTo(3));
  }

  @RepeatedTest(20)
  void aSingleNodeHasAllShardsWithinASecond(RepetitionInfo repetition) {
    SimulatedCluster cluster = new SimulatedCluster(repetition.getCurrentRepetition(), 1, QUOTAS);
    cluster.run(1000);
    assertThat(cluster.assignment().shardsOf(cluster.peers.getFirst().id)).hasSize(16);
  }

  @RepeatedTest(5)
  void nodesThatKeepArrivingDoNotKeepANewClusterFromItsWork(RepetitionInfo repetition) {
    SimulatedCluster cluster = new SimulatedCluster(repetition.getCurrentRepetition(), 1, QUOTAS);
    while (cluster.nowMillis < 4000) {
      cluster.run(200);
      cluster.add();
    }
    assertThat(cluster.assignment().mergers()).hasSize(16);
  }

  @RepeatedTest(20)
  void readersFollowALimitThatGoesBySizeAndOutlastTheirCoordinator(RepetitionInfo repetition) {
    Quotas bySize = new Quotas(16, OptionalInt.empty(), 0);
    SimulatedCluster cluster = new SimulatedCluster(repetition.getCurrentRepetition(), 4, bySize);
    cluster.run(10_000);
    assertThat(readerCount(cluster.assignment())).isEqualTo(10);

    cluster.connectionLimit = 26;
    cluster.highestLimit = 26;
    cluster.run(2000);
    assertThat(readerCount(cluster.assignment())).isEqualTo(20);

    cluster.coordinatorKnowsLimit = false;
    cluster.peer(cluster.assignment().coordinator()).running = false;
    cluster.run(10_000);
    assertThat(readerCount(cluster.assignment())).isEqualTo(20);

    cluster.coordinatorKnowsLimit = true;
    cluster.connectionLimit = 18;
    cluster.run(10_000);
    cluster.highestLimit = 18;
    cluster.run(2000);
    assertThat(readerCount(cluster.assignment())).isEqualTo(12);
  }

  @RepeatedTest(40)
  void onlyADeadNodesRolesMoveAndItsConnectionsAreEnded(RepetitionInfo repetition) {
    SimulatedCluster cluster = settled(repetition, 4);
    cluster.run(10L * repetition.getCurrentRepetition());
    Assignment before = cluster.assignment();
    Peer victim = cluster.peers.get(repetition.getCurrentRepetition() % 4);
    victim.running = false;
    assertThat(cluster.millisUntil(without(victim))).isLessThanOrEqualTo(1200);
    cluster.run(5000);
    assertThat(moved(before, cluster.assignment())).isEqualTo(before.shardsOf(victim.id));
    assertThat(cluster.disconnected).containsOnly(victim.id);
    assertThat(readerCount(cluster.assignment())).isEqualTo(READERS);
  }

  @RepeatedTest(20)
  void aLeavingNodeHandsOverAtOnce(RepetitionInfo repetition) {
    SimulatedCluster cluster = settled(repetition, 4);
    Assignment before = cluster.assignment();
    Peer leaver = cluster.peers.get(repetition.getCurrentRepetition() % 4);
    leaver.membership.leave();
    assertThat(cluster.millisUntil(without(leaver))).isLessThanOrEqualTo(200);
    cluster.run(5000);
    assertThat(moved(before, cluster.assignment())).isEqualTo(before.shardsOf(leaver.id));
    assertThat(cluster.disconnected).isEmpty();
  }

  @RepeatedTest(10)
  void aJoinerTakesOnlyItsShare(RepetitionInfo repetition) {
    SimulatedCluster cluster = settled(repetition, 3);
    Assignment before = cluster.assignment();
    Peer joiner = cluster.add();
    cluster.run(5000);
    Assignment after = cluster.assignment();
    assertThat(moved(before, after)).isEqualTo(after.shardsOf(joiner.id)).hasSizeBetween(3, 5);
    assertThat(after.relay()).isEqualTo(before.relay());
    assertThat(after.coordinator()).isEqualTo(before.coordinator());
  }

  @RepeatedTest(10)
  void aColdJoinerIsPassedOverUntilItIsWarm(RepetitionInfo repetition) {
    SimulatedCluster cluster = settled(repetition, 16);
    Peer joiner = cluster.add();
    joiner.cold = true;
    cluster.run(40_000);
    Peer victim = cluster.peer(cluster.assignment().mergers().getFirst());
    victim.running = false;
    cluster.millisUntil(without(victim));
    cluster.run(5000);
    assertThat(cluster.assignment().mergers()).doesNotContain(joiner.id);
    joiner.cold = false;
    assertThat(cluster.millisUntil(roster -> roster.mergers().contains(joiner.id))).isLessThan(500);
  }

  @RepeatedTest(30)
  void troubleInKafkaMovesNothing(RepetitionInfo repetition) {
    int seed = repetition.getCurrentRepetition();
    SimulatedCluster cluster = settled(seed, 5);
    Assignment before = cluster.assignment();
    cluster.leadLogWorks = seed % 3 == 0;
    cluster.beatLogWorks = seed % 3 == 1;
    cluster.run(new long[] {700, 1500, 9000, 60_000}[seed % 4]);
    cluster.leadLogWorks = true;
    cluster.beatLogWorks = true;
    cluster.run(30_000);
    assertThat(moved(before, cluster.assignment())).isEmpty();
    assertThat(cluster.assignment().relay()).isEqualTo(before.relay());
    assertThat(cluster.disconnected).isEmpty();
  }

  @RepeatedTest(10)
  void aCoordinatorThatWakesAfterItsSuccessionFollows(RepetitionInfo repetition) {
    SimulatedCluster cluster = settled(repetition, 3);
    Peer sleeper = cluster.peer(cluster.assignment().coordinator());
    sleeper.running = false;
    cluster.run(5000);
    String successor = cluster.assignment().coordinator();
    sleeper.running = true;
    cluster.run(5000);
    assertThat(cluster.assignment().coordinator()).isEqualTo(successor).isNotEqualTo(sleeper.id);
    assertThat(sleeper.membership.coordinatorState()).isEmpty();
    assertThat(cluster.assignment().mergers()).contains(sleeper.id);
  }

  @RepeatedTest(12)
  void aNodeThatIsCutOffFromTheSourceKeepsOnlyItsShards(RepetitionInfo repetition) {
    SimulatedCluster cluster = settled(repetition, 3);
    Peer victim = cluster.peers.get(repetition.getCurrentRepetition() % 3);
    victim.reachesSource = false;
    cluster.run(3000);
    for (int second = 0; second < 20; second++) {
      assertThat(cluster.assignment().rolesOf(victim.id)).containsExactly("merger");
      cluster.run(1000);
    }
    assertThat(cluster.disconnected).containsOnly(victim.id);
    victim.reachesSource = true;
    cluster.millisUntil(assignment -> assignment.readers().containsKey(victim.id));
  }

  @RepeatedTest(5)
  void aDeadSourceMovesNothing(RepetitionInfo repetition) {
    SimulatedCluster cluster = settled(repetition, 5);
    Assignment before = cluster.assignment();
    cluster.sourceWorks = false;
    cluster.run(30_000);
    assertThat(cluster.assignment()).isEqualTo(before);
  }

  @Test
  void aStuckNodeLosesItsShardsUnlessAllAreStuck() {
    SimulatedCluster cluster = settled(1, 2);
    Peer stuck = cluster.peers.getFirst();
    stuck.fitness = Fitness.STUCK;
    cluster.millisUntil(assignment -> !assignment.mergers().contains(stuck.id));
    Assignment before = cluster.assignment();
    cluster.peers.getLast().fitness = Fitness.STUCK;
    cluster.run(5000);
    assertThat(cluster.assignment().mergers()).contains(cluster.peers.getLast().id);
    assertThat(cluster.assignment().relay()).isEqualTo(before.relay());
  }

  @Test
  void aNodeThatCannotReachABrokerLosesEveryRoleUnlessNoneCan() {
    SimulatedCluster cluster = settled(1, 3);
    String coordinator = cluster.assignment().coordinator();
    Peer isolated =
        cluster.peers.stream()
            .filter(peer -> peer.id.equals(coordinator))
            .findFirst()
            .orElseThrow();
    isolated.fitness = Fitness.ISOLATED;
    assertThat(cluster.millisUntil(without(isolated))).isLessThan(2000);

    cluster.peers.forEach(peer -> peer.fitness = Fitness.ISOLATED);
    cluster.run(5000);
    Assignment settled = cluster.assignment();
    cluster.run(5000);
    assertThat(cluster.assignment().coordinator()).isEqualTo(settled.coordinator());
    assertThat(cluster.assignment().relay()).isEqualTo(settled.relay());
    assertThat(cluster.assignment().mergers()).isEqualTo(settled.mergers()).doesNotContain("");
  }

  @Test
  void noRoleMovesWhenNodesMissADeadBrokerAndStopMissingItAMomentApart() {
    SimulatedCluster cluster = settled(1, 3);
    Peer cramped = cluster.add();
    cramped.fitness = Fitness.CRAMPED;
    cluster.run(5000);
    Assignment before = cluster.assignment();

    for (boolean isMissed : List.of(true, false)) {
      for (Peer peer : cluster.peers) {
        Fitness own = peer.equals(cramped) ? Fitness.CRAMPED : Fitness.FIT;
        peer.fitness = isMissed ? Fitness.ISOLATED : own;
        cluster.run(300);
        assertThat(cluster.assignment()).isEqualTo(before);
      }
      cluster.run(3000);
      assertThat(cluster.assignment()).isEqualTo(before);
    }
  }

  @Test
  void crampedNodesStandByUntilNoOtherIsLeft() {
    SimulatedCluster cluster = settled(1, 1);
    Peer roomy = cluster.peers.getFirst();
    cluster.add().fitness = Fitness.CRAMPED;
    cluster.add().fitness = Fitness.CRAMPED;
    cluster.run(5000);
    assertThat(cluster.assignment().holders()).containsExactly(roomy.id);
    roomy.running = false;
    assertThat(cluster.millisUntil(without(roomy))).isLessThan(1500);
    cluster.run(5000);
    assertThat(readerCount(cluster.assignment())).isEqualTo(READERS);
  }

  @Test
  void aChangeThatOutgrowsTheRelayMovesTheWorkToALargerNodeIfThereIsOne() {
    SimulatedCluster cluster = settled(1, 3);
    Assignment before = cluster.assignment();
    cluster.peers.stream()
        .filter(peer -> peer.id.equals(before.relay()))
        .forEach(peer -> peer.fitness = Fitness.OUTGROWN);
    cluster.run(5000);
    assertThat(cluster.assignment().relay()).isEqualTo(before.relay());
    assertThat(cluster.assignment().mergers()).isEqualTo(before.mergers());

    Peer large = cluster.add();
    large.readerCapacity *= 2;
    cluster.run(5000);
    assertThat(cluster.assignment().relay()).isEqualTo(large.id);
    assertThat(cluster.assignment().mergers()).containsOnly(large.id);
  }

  @Test
  void aHotShardShedsItsNeighboursAndThenAllRests() {
    SimulatedCluster cluster = settled(1, 4);
    cluster.peers.forEach(peer -> peer.shardLoads.put(0, 900));
    String owner = cluster.assignment().mergers().getFirst();
    cluster.run(200_000);
    Assignment after = cluster.assignment();
    assertThat(after.shardsOf(owner)).containsExactly(0);
    cluster.run(200_000);
    assertThat(cluster.assignment()).isEqualTo(after);
  }

  @Test
  void theReadCapGoesToTheNodesThatUseItAndFollowsTheBrake() {
    SimulatedCluster cluster = new SimulatedCluster(1, 3, new Quotas(4, OptionalInt.of(16), 1000));
    cluster.run(6000);
    assertThat(cluster.assignment().readBytesPerSecond()).isEqualTo(100);
    Map<String, Integer> readers = cluster.assignment().readers();
    List<String> nodes = List.copyOf(readers.keySet());
    cluster.peer(nodes.get(0)).capped = true;
    cluster.peer(nodes.get(1)).readBytesPerSecond = 40;
    cluster.run(1000);
    assertThat(cluster.assignment().readBytesPerSecond() * readers.get(nodes.get(0)))
        .isEqualTo(960);

    nodes.forEach(node -> cluster.peer(node).capped = true);
    Peer coordinator = cluster.peer(cluster.assignment().coordinator());
    coordinator.membership.coordinatorState().orElseThrow().setBrakeOnAll(200);
    cluster.run(1000);
    assertThat(cluster.assignment().readers()).isEqualTo(readers);
    assertThat(cluster.assignment().readBytesPerSecond()).isEqualTo(20);
  }

  @Test
  void aServersBrakeIsSharedAmongTheNodesThatReadItAndLeavesOtherServersAlone() {
    SimulatedCluster cluster = new SimulatedCluster(1, 3, new Quotas(4, OptionalInt.of(16), 0));
    cluster.run(6000);
    Map<String, Integer> readers = cluster.assignment().readers();
    List<String> nodes = List.copyOf(readers.keySet());
    cluster.peer(nodes.get(0)).serverRates = Map.of("db2", new ReadRate(300, true));
    cluster.peer(nodes.get(1)).serverRates =
        Map.of("db2", new ReadRate(40, false), "db3", new ReadRate(5000, false));
    CoordinatorState state =
        cluster
            .peer(cluster.assignment().coordinator())
            .membership
            .coordinatorState()
            .orElseThrow();
    state.setBrake("db2", 1000);
    state.setBrake("db3", 0);
    cluster.run(1000);

    assertThat(state.readBytesPerSecond("db2")).isEqualTo(340);
    assertThat(cluster.assignment().readBytesPerSecond()).isZero();
    assertThat(cluster.assignment().serverBytesPerSecond())
        .isEqualTo(Map.of("db2", 960L / readers.get(nodes.get(0))));
  }

  @RepeatedTest(50)
  void anyRunOfFaultsEndsWithOneCoordinatorAndEveryRoleHeld(RepetitionInfo repetition) {
    Random random = new Random(repetition.getCurrentRepetition());
    SimulatedCluster cluster = settled(repetition, 2 + random.nextInt(6));
    for (int fault = 0; fault < 40; fault++) {
      Peer peer = cluster.peers.get(random.nextInt(cluster.peers.size()));
      switch (random.nextInt(6)) {
        case 0 -> peer.running = !peer.running;
        case 1 -> peer.reachesKafka = !peer.reachesKafka;
        case 2 -> peer.reachesSource = !peer.reachesSource;
        case 3 -> cluster.leadLogWorks = random.nextInt(3) > 0;
        case 4 -> cluster.beatLogWorks = random.nextInt(3) > 0;
        default -> cluster.add();
      }
      cluster.run(random.nextInt(3000));
    }
    cluster.leadLogWorks = true;
    cluster.beatLogWorks = true;
    for (Peer peer : cluster.peers) {
      peer.running = true;
      peer.reachesKafka = true;
      peer.reachesSource = true;
    }
    cluster.run(30_000);
    assertThat(cluster.peers)
        .filteredOn(peer -> peer.membership.coordinatorState().isPresent())
        .hasSize(1);
    assertThat(cluster.clusterState().nodes()).isEqualTo(cluster.peers.size());
    assertThat(readerCount(cluster.assignment())).isEqualTo(READERS);
    assertThat(cluster.peers)
        .allMatch(peer ->
            peer.membership.clusterState().orElseThrow().term() == cluster.clusterState().term());
  }

  @Test
  void aThousandNodesCostEachNoMoreThanThirtyDoAndSurviveLosingAHundred() {
    assertThat(idleTraffic(settled(1, 30))).isEqualTo(60);
    SimulatedCluster cluster = settled(1, 1000);
    assertThat(idleTraffic(cluster)).isEqualTo(60);

    Set<String> dead = new HashSet<>(cluster.clusterState().deputies());
    dead.add(cluster.assignment().coordinator());
    dead.add(cluster.assignment().relay());
    cluster.peers.stream().limit(100).forEach(peer -> dead.add(peer.id));
    dead.forEach(id -> cluster.peer(id).running = false);
    int messages = cluster.leadLog.size();
    assertThat(cluster.millisUntil(now -> Collections.disjoint(now.holders(), dead)))
        .isLessThan(4000);
    assertThat(cluster.leadLog.size() - messages).as("the election's messages").isLessThan(150);
  }

  /** The messages that a node with no role writes and reads in ten seconds, to the nearest ten. */
  private static long idleTraffic(SimulatedCluster cluster) {
    Set<String> busy = cluster.assignment().holders();
    Peer idle =
        cluster.peers.stream().filter(peer -> !busy.contains(peer.id)).findAny().orElseThrow();
    long before = idle.read + idle.written;
    cluster.run(10_000);
    return Math.round((idle.read + idle.written - before) / 10.0) * 10;
  }
}
