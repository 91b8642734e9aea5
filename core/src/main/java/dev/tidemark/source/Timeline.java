package dev.tidemark.source;

import java.util.Map;

/**
 * Which branch of its log a source is on. Each promotion of a standby begins a new branch at the
 * last position that the standby had received.
 *
 * @param id zero for a source whose log never branches
 * @param forks for each branch that this one descends from, the position at which it was left
 */
public record Timeline(int id, Map<Integer, Long> forks) {
  public static final Timeline NONE = new Timeline(0, Map.of());
}
