package dev.tidemark.simulator;

import dev.tidemark.merge.window.WindowStore;
import java.util.Optional;
import java.util.OptionalLong;

/** Where a shard archives its long windows, as one host reaches it. */
record SimulatedWindowStore(Broker broker, Host host, Partition<byte[]> blocks, long stepBytes)
    implements WindowStore {
  @Override
  public OptionalLong append(byte[] block) {
    return broker.world.chance(0.02)
        ? OptionalLong.empty()
        : OptionalLong.of(broker.call(host, () -> blocks.append(block)));
  }

  @Override
  public Optional<byte[]> get(long offset) {
    broker.world.count("archived window fetched");
    return broker.call(host, () -> blocks.get(offset));
  }

  @Override
  public void trim(long offset) {
    blocks.trim(offset);
  }
}
