package dev.tidemark.cluster;

import dev.tidemark.cluster.ClusterMessage.Beat;
import dev.tidemark.cluster.ClusterMessage.ClusterState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The cluster as an onlooker hears it.
 *
 * @param nodes those that are alive, by id
 * @param assignment empty while no coordinator speaks
 * @param headroom empty if the source's log has no limit, or that is unknown
 * @param failover what a failover of the source would do to the events; empty with no standby
 * @param error why the coordinator cannot do its work, if it cannot
 */
public record ClusterView(
    List<Member> nodes,
    Optional<Assignment> assignment,
    Optional<Headroom> headroom,
    Optional<String> failover,
    Optional<String> error) {
  /**
   * One live node.
   *
   * @param roles of {@code coordinator}, {@code relay}, {@code merger} and {@code reader}
   * @param http the URL of its status page, if it serves one
   */
  public record Member(
      String id,
      String host,
      long pid,
      List<String> roles,
      NodeReport report,
      @Nullable String http) {
    /** Why one of its roles is failing, if one is. */
    public @Nullable String error() {
      return report.error();
    }

    public @Nullable String warning() {
      return report.warning();
    }
  }

  public static ClusterView of(List<Beat> beats, Optional<ClusterState> clusterState) {
    Optional<Assignment> assignment = clusterState.map(ClusterState::assignment);
    List<Member> nodes = new ArrayList<>();
    for (Beat beat : beats) {
      NodeIdentity who = beat.who();
      List<String> roles = assignment.map(roster -> roster.rolesOf(who.id())).orElse(List.of());
      nodes.add(new Member(who.id(), who.host(), who.pid(), roles, beat.vitals(), who.http()));
    }
    return new ClusterView(
        List.copyOf(nodes),
        assignment,
        clusterState.map(ClusterState::headroom),
        clusterState.map(ClusterState::failover),
        clusterState.map(ClusterState::error));
  }
}
