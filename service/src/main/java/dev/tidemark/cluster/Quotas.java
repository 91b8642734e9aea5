package dev.tidemark.cluster;

/**
 * What the coordinator shares out.
 *
 * @param connections to the source, for the whole cluster
 * @param readBytesPerSecond for the whole cluster; zero for no cap
 */
public record Quotas(int shards, int connections, long readBytesPerSecond) {
  /** The relay's, the coordinator's three, and one for probes, handovers and commands. */
  public static final int RESERVED_CONNECTIONS = 5;

  public int readerSlots() {
    return Math.max(1, connections - RESERVED_CONNECTIONS);
  }
}
