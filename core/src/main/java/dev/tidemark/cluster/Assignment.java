package dev.tidemark.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * The coordinator's word on who does what. Its size does not depend on the number of nodes.
 *
 * @param mergers the node of each shard, by shard; empty while a new cluster's nodes are arriving
 * @param readers how many reads each of these nodes may run at once, on one connection each
 * @param readBytesPerSecond times a node's reads, the cap on all of them together; zero for none
 * @param serverBytesPerSecond the same for its reads of each server whose brake is on
 * @param commands how many keep a connection to the source, and so share a part of the read cap
 */
public record Assignment(
    String coordinator,
    String relay,
    List<String> mergers,
    Map<String, Integer> readers,
    long readBytesPerSecond,
    @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, Long> serverBytesPerSecond,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int commands) {

  /** With no command at work. */
  public Assignment(
      String coordinator,
      String relay,
      List<String> mergers,
      Map<String, Integer> readers,
      long readBytesPerSecond,
      Map<String, Long> serverBytesPerSecond) {
    this(coordinator, relay, mergers, readers, readBytesPerSecond, serverBytesPerSecond, 0);
  }

  /** The names of the node's roles, as users see them. */
  public List<String> rolesOf(String node) {
    List<String> roles = new ArrayList<>();
    if (coordinator.equals(node)) {
      roles.add("coordinator");
    }
    if (relay.equals(node)) {
      roles.add("relay");
    }
    if (mergers.contains(node)) {
      roles.add("merger");
    }
    if (readers.containsKey(node)) {
      roles.add("reader");
    }
    return roles;
  }

  /** Empty if the coordinator has yet to hear of the shard. */
  public Optional<String> mergerOf(int shard) {
    return shard < mergers.size() ? Optional.of(mergers.get(shard)) : Optional.empty();
  }

  public List<Integer> shardsOf(String node) {
    return IntStream.range(0, mergers.size())
        .filter(shard -> mergers.get(shard).equals(node))
        .boxed()
        .toList();
  }

  /** Every node that has a role. */
  Set<String> holders() {
    Set<String> holders = new TreeSet<>(mergers);
    holders.add(coordinator);
    holders.add(relay);
    holders.addAll(readers.keySet());
    return holders;
  }
}
