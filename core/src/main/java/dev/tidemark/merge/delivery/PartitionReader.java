package dev.tidemark.merge.delivery;

import java.util.Map;
import java.util.Set;

/** Shows what a shard's partitions hold, markers and aborted records included. */
public interface PartitionReader {
  /** Leaves out those that are missing or denied. */
  Map<Destination, Offsets.Next> ends(Set<Destination> destinations);

  /** Their oldest offsets. Leaves out those that are missing or denied. */
  Map<Destination, Long> starts(Set<Destination> destinations);

  /** Reads each partition until its scan is done, unless it is missing or denied. */
  void read(Map<Destination, CommitScan> scans);
}
