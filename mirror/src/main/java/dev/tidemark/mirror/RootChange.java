package dev.tidemark.mirror;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * What a root's partitions tell of its columns since the last commit. The topics have no record of
 * a root, and a partition may have been detached, altered on its own and attached again meanwhile.
 */
final class RootChange {
  /** The names that the columns of any partition have given up. */
  final Set<String> releasedNames = new HashSet<>();

  /** One for each partition that was under the root at the last commit, and is now. */
  private final List<Reshaping> accounts = new ArrayList<>();

  /** A new copy brings no alter, so the names that it has given up are noted here too. */
  void add(Layout from, Reshaping ofAPartition) {
    accounts.add(ofAPartition);
    from.names().stream()
        .filter(name -> !name.equals(ofAPartition.names().get(name)))
        .forEach(releasedNames::add);
  }

  /** Empty unless all partitions agree. One that was copied again does not know the fills. */
  Optional<Reshaping> agreed() {
    return accounts.stream()
        .max(Comparator.comparingInt(account -> account.fills().size()))
        .filter(one -> accounts.stream().allMatch(other -> other.names().equals(one.names())));
  }

  /**
   * The same, if kept values may be destroyed on its word. That a column was replaced by another of
   * its name takes two partitions, as the root looks the same whether it was or not.
   */
  Optional<Reshaping> proven(Layout from, Layout to) {
    return agreed()
        .filter(reshaping ->
            accounts.size() > 1
                || from.names().stream()
                    .allMatch(
                        name -> reshaping.names().containsKey(name) || to.column(name).isEmpty()));
  }
}
