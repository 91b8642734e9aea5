package dev.tidemark.cluster;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The cluster as an onlooker hears it.
 *
 * @param nodes those that are alive, by id
 * @param assignment empty while no coordinator speaks
 * @param headroomBytes how much more log the source will keep; empty if unlimited or unknown
 * @param error why the coordinator cannot do its work, if it cannot
 */
public record ClusterView(
    List<Member> nodes,
    Optional<Assignment> assignment,
    OptionalLong headroomBytes,
    Optional<String> error) {
  /**
   * One live node.
   *
   * @param roles of {@code coordinator}, {@code relay}, {@code merger} and {@code reader}
   * @param error why one of its roles is failing, if one is
   */
  public record Member(
      String id, String host, long pid, List<String> roles, @Nullable String error) {}
}
