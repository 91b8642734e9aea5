package dev.tidemark.status;

import dev.tidemark.cluster.ClusterView;
import dev.tidemark.cluster.NodeReport;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * What holds the copy back, by what the nodes have observed in the last few seconds. The parts are
 * asked in turn: a cap makes all else idle, and full cores make everything seem slow. If the
 * readers and the cores have time left, {@link IdleReaders} tells why.
 *
 * @param part {@code source}, {@code connections}, {@code nodes}, {@code start}, {@code lag},
 *     {@code partitions} or {@code brokers}
 */
public record CopyLimit(String part, String reason, String remedy) {
  private static final int FULL_THOUSANDTHS = 850;
  private static final int BUSY_READER_THOUSANDTHS = 700;

  /** A server that has the rows in memory and a core to spare sends several times as much. */
  private static final long SLOW_READ_BYTES_PER_SECOND = 20_000_000;

  public String sentence() {
    return "bound by the %s: %s; %s".formatted(part, reason, remedy);
  }

  /** Empty unless a copy is under way. */
  static Optional<CopyLimit> of(List<Status.Table> tables, ClusterView cluster, IdleReaders idle) {
    int readers =
        cluster.assignment().stream()
            .flatMap(assignment -> assignment.readers().values().stream())
            .reduce(0, Integer::sum);
    List<NodeReport> nodes = cluster.nodes().stream().map(ClusterView.Member::report).toList();
    long copying = count(tables, "copying") + count(tables, "repairing");
    if (readers == 0 || copying == 0) {
      return Optional.empty();
    }

    return cap(nodes)
        .or(() -> cores(nodes))
        .or(() -> reads(nodes, readers))
        .or(() -> waits(nodes, count(tables, "pending") > copying, idle));
  }

  private static long count(List<Status.Table> tables, String state) {
    return tables.stream()
        .filter(table -> table.state().equals(state) && !table.paused() && !table.waiting())
        .count();
  }

  private static Optional<CopyLimit> cap(List<NodeReport> nodes) {
    if (nodes.stream().anyMatch(NodeReport::capped)) {
      return limit("source", "reading is capped", "raise source.max_read_mb_s");
    }
    // A read that has fallen back to a capped server says little while others serve the rest.
    Map<String, Long> rates = new TreeMap<>();
    Set<String> capped = new TreeSet<>();
    for (NodeReport node : nodes) {
      node.serverRates()
          .forEach((server, rate) -> {
            rates.merge(server, rate.bytesPerSecond(), Long::sum);
            if (rate.capped()) {
              capped.add(server);
            }
          });
    }
    long all = rates.values().stream().mapToLong(Long::longValue).sum();
    long held = capped.stream().mapToLong(server -> rates.getOrDefault(server, 0L)).sum();
    return capped.isEmpty() || 2 * held < all
        ? Optional.empty()
        : limit(
            "source",
            "the copy gives way to its writers, or to a standby's replay, on "
                + String.join(", ", capped),
            "add standbys to source.replicas, or raise source.max_slowdown_percent");
  }

  private static Optional<CopyLimit> cores(List<NodeReport> nodes) {
    long full = nodes.stream().filter(node -> node.effort().cpu() >= FULL_THOUSANDTHS).count();
    if (full > 0) {
      return limit(
          "nodes",
          "the cores of %d of %s are full".formatted(full, Units.count(nodes.size(), "node")),
          "add nodes on other machines, or give them more cores");
    }
    return nodes.stream()
        .map(NodeReport::shardLoads)
        .flatMap(loads -> loads.entrySet().stream())
        .filter(load -> load.getValue() >= FULL_THOUSANDTHS)
        .map(Map.Entry::getKey)
        .findFirst()
        .flatMap(shard ->
            limit(
                "nodes",
                "the merger of shard " + shard + " fills its core",
                "raise shards, and the partitions of the largest table"));
  }

  private static Optional<CopyLimit> reads(List<NodeReport> nodes, int readers) {
    long busy = nodes.stream().mapToLong(node -> node.effort().reading()).sum();
    if (busy < (long) BUSY_READER_THOUSANDTHS * readers) {
      return Optional.empty();
    }

    long each = nodes.stream().mapToLong(NodeReport::readBytesPerSecond).sum() * 1000 / busy;
    if (each < SLOW_READ_BYTES_PER_SECOND) {
      return limit(
          "source",
          "it sends each reader only " + Units.bytes(each) + "/s",
          "add standbys to source.replicas, or give it more cores or faster disks");
    }

    String reason = "%d of %s busy".formatted((busy + 999) / 1000, Units.count(readers, "reader"));
    return readers >= nodes.stream().mapToInt(NodeReport::readerCapacity).sum()
        ? limit(
            "nodes", reason + ", and the heaps hold no more", "add nodes, or give them more heap")
        : limit("connections", reason, "raise source.max_connections");
  }

  private static Optional<CopyLimit> waits(
      List<NodeReport> nodes, boolean starting, IdleReaders idle) {
    if (starting) {
      return limit(
          "start",
          "most tables are yet to be published in the source and given their topics",
          "output.topics = \"shared\" needs only one topic");
    }
    boolean reading = nodes.stream().anyMatch(node -> node.effort().reading() > 0);
    return reading && !idle.busy().isEmpty() ? Optional.of(idle.limit()) : Optional.empty();
  }

  private static Optional<CopyLimit> limit(String part, String reason, String remedy) {
    return Optional.of(new CopyLimit(part, reason, remedy));
  }
}
