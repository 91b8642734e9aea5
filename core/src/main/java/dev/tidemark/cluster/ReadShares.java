package dev.tidemark.cluster;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Shares out a cap on reading by max-min fairness: what some nodes leave unused goes to those that
 * the cap holds back. So the cap is reached even if all the work is on one node.
 */
final class ReadShares {
  private ReadShares() {}

  private record Demand(int readerCount, double bytesPerSecond) {
    double perReader() {
      return bytesPerSecond / readerCount;
    }
  }

  /** How fast all nodes together read each server. */
  static Map<String, Long> byServer(List<LiveNode> nodes) {
    return nodes.stream()
        .flatMap(node -> node.serverRates().entrySet().stream())
        .collect(
            groupingBy(Map.Entry::getKey, summingLong(each -> each.getValue().bytesPerSecond())));
  }

  /** The bytes a second that a node may read for each of its readers. A cap of zero is none. */
  static long perReader(
      long cap,
      List<LiveNode> nodes,
      Map<String, Integer> granted,
      Function<LiveNode, ReadRate> rate) {
    if (cap == 0) {
      return 0;
    }
    List<Demand> demands =
        nodes.stream()
            .map(node ->
                new Demand(
                    Math.max(granted.getOrDefault(node.id(), 0), node.readerSessions()),
                    rate.apply(node).capped()
                        ? Double.POSITIVE_INFINITY
                        : (double) rate.apply(node).bytesPerSecond()))
            .filter(demand -> demand.readerCount() > 0)
            .sorted(Comparator.comparingDouble(Demand::perReader))
            .toList();
    int allReaders = demands.stream().mapToInt(Demand::readerCount).sum();
    int readersLeft = allReaders;
    double left = (double) cap;
    double highest = 0;
    for (Demand demand : demands) {
      if (demand.perReader() > left / readersLeft) {
        return Math.max(1, (long) (left / readersLeft));
      }
      left -= demand.bytesPerSecond();
      readersLeft -= demand.readerCount();
      highest = demand.perReader();
    }
    return Math.max(1, (long) (highest + left / Math.max(1, allReaders)));
  }
}
