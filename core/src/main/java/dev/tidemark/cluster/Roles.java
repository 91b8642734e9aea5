package dev.tidemark.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Reads an assignment from one node's point of view. */
public final class Roles {
  private Roles() {}

  /** The names of the node's roles, as users see them. */
  public static List<String> of(String node, Assignment assignment) {
    List<String> roles = new ArrayList<>();
    if (assignment.coordinator().equals(node)) {
      roles.add("coordinator");
    }
    if (assignment.relay().equals(node)) {
      roles.add("relay");
    }
    if (assignment.mergers().contains(node)) {
      roles.add("merger");
    }
    if (assignment.readers().containsKey(node)) {
      roles.add("reader");
    }
    return roles;
  }

  public static List<Integer> shards(String node, Assignment assignment) {
    return IntStream.range(0, assignment.mergers().size())
        .filter(shard -> assignment.mergers().get(shard).equals(node))
        .boxed()
        .toList();
  }

  /** Every node that has a role. */
  static Set<String> holders(Assignment assignment) {
    Set<String> holders = new TreeSet<>(assignment.mergers());
    holders.add(assignment.coordinator());
    holders.add(assignment.relay());
    holders.addAll(assignment.readers().keySet());
    return holders;
  }
}
