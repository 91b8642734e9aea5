package dev.tidemark.cluster;

import dev.tidemark.source.ConnectionLimit;
import dev.tidemark.source.Source;
import java.util.OptionalInt;

/**
 * What the coordinator shares out.
 *
 * @param connections to the source, for the whole cluster; empty to go by size
 * @param readBytesPerSecond for the whole cluster; zero for no cap
 */
public record Quotas(int shards, OptionalInt connections, long readBytesPerSecond) {
  /**
   * The limit until a new coordinator has asked the source. If that goes by size, the readers that
   * its predecessor has granted read on meanwhile.
   */
  int firstConnectionLimit(int inheritedReaders) {
    return connections.orElse(
        Math.max(
            ConnectionLimit.least(connections), inheritedReaders + Source.RESERVED_CONNECTIONS));
  }
}
