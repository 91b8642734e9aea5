package dev.tidemark.cluster;

import dev.tidemark.source.Source;

/**
 * What the coordinator shares out.
 *
 * @param connections to the source, for the whole cluster
 * @param readBytesPerSecond for the whole cluster; zero for no cap
 */
public record Quotas(int shards, int connections, long readBytesPerSecond) {
  public int readerConnections() {
    return Source.readerConnections(connections);
  }
}
