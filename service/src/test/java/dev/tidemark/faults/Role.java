package dev.tidemark.faults;

import dev.tidemark.cluster.Assignment;

/** What the node that a fault strikes is doing. */
enum Role {
  RELAY,
  COORDINATOR,
  MERGER,
  READER;

  /** {@code shard} is the merger's. A reader has no seat that others wait for. */
  String holder(Assignment assignment, int shard) {
    return switch (this) {
      case RELAY -> assignment.relay();
      case COORDINATOR -> assignment.coordinator();
      case MERGER -> assignment.mergers().get(shard);
      case READER -> throw new IllegalArgumentException("there are many readers");
    };
  }
}
