package dev.tidemark.simulator;

import dev.tidemark.bytes.Slice;
import dev.tidemark.copy.staging.RunStore;
import dev.tidemark.model.mark.RunAddress;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Where scans keep their pieces, as one host reaches it. */
record SimulatedRuns(Broker broker, Host host) implements RunStore {
  @Override
  public List<RunAddress> put(int shard, int spread, List<byte[]> blocks) {
    broker.world.sleep(Math.max(0, host.runsHungUntil - broker.world.now()));
    return broker.call(
        host,
        () ->
            blocks.stream()
                .map(block ->
                    new RunAddress(shard, runs(shard).append(block), Slice.of(block).hashCode()))
                .toList());
  }

  @Override
  public Optional<byte[]> get(RunAddress address) {
    return broker.call(
        host,
        () ->
            runs(address.partition())
                .get(address.offset())
                .filter(block -> Slice.of(block).hashCode() == address.hash()));
  }

  @Override
  public CompletableFuture<Map<Integer, Long>> ends(int shard) {
    return broker.reachable(host)
        ? CompletableFuture.completedFuture(Map.of(shard, runs(shard).end()))
        : CompletableFuture.failedFuture(new IllegalStateException("Kafka is out of reach"));
  }

  @Override
  public void trim(Map<Integer, Long> ends) {
    if (broker.reachable(host)) {
      ends.forEach((shard, end) -> runs(shard).trim(end));
    }
  }

  private Partition<byte[]> runs(int shard) {
    return broker.shards.get(shard).runs;
  }
}
