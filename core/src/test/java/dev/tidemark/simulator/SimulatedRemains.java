package dev.tidemark.simulator;

import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.BatchParser;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.merge.shard.ShardLog;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.recovery.Remains;
import java.util.Map;

/** The simulated Kafka, as an operator's command reaches it. A lost catalog lacks its binding. */
record SimulatedRemains(Broker broker, Host host) implements Remains {
  @Override
  public int shards() {
    return broker.shardCounts(host).merged();
  }

  @Override
  public int preparedShards() {
    return broker.shards.size();
  }

  @Override
  public boolean isCatalogLost() {
    return broker.call(host, () -> broker.catalogLost);
  }

  @Override
  public boolean hasCatalogGoneBack() {
    return false;
  }

  @Override
  public boolean hasJournaled(long boot) {
    return broker.call(
        host,
        () ->
            broker.shards.stream()
                .flatMap(shard -> shard.journal.get(shard.journal.end() - 1).stream())
                .anyMatch(last -> BatchParser.parse(Slice.of(last)).lineage().boot() == boot));
  }

  @Override
  public boolean mayHaveRestarted() {
    return broker.call(host, () -> broker.isRestored);
  }

  @Override
  public Catalog catalog() {
    return new SimulatedPipeline(broker, host);
  }

  @Override
  public void rebuildCatalog(Catalog.Binding binding) {
    broker.call(
        host,
        () -> {
          if (broker.catalogLost) {
            broker.catalogLost = false;
            broker.bind(host, binding.above(broker.binding.epoch()));
          }
          return true;
        });
  }

  @Override
  public ProgressView progress() {
    return new SimulatedPipeline(broker, host);
  }

  @Override
  public Map<TableName, Shape> lastShapes() {
    return Map.of();
  }

  @Override
  public long describedSeq() {
    return broker.call(host, () -> broker.describedSeq);
  }

  @Override
  public ShardLog openShard(int shard, String owner) {
    return new SimulatedShardLog(broker, host, shard);
  }
}
