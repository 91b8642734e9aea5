package dev.tidemark.cluster.coordinator;

import dev.tidemark.cluster.coordinator.tables.Sizing;
import dev.tidemark.config.Config;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.follow.journal.History;
import dev.tidemark.follow.journal.Shards;
import dev.tidemark.source.Session;
import java.util.function.IntConsumer;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a new pipeline grow to the shards that its data needs before its tables are placed. So only
 * the coordinator asks the source, however many nodes start together.
 */
public final class FirstShards {
  private static final Logger LOG = LoggerFactory.getLogger(FirstShards.class);

  /** A Kafka that gives its topics no more partitions must not keep the copy from beginning. */
  static final long PATIENCE_MILLIS = 120_000;

  private final Config config;
  private final Catalog catalog;
  private final int most;
  private final IntSupplier brokers;
  private final IntConsumer grow;
  private boolean chosen;
  private int wanted;
  private long deadlineMillis;

  /** {@code most} is how many a node like this one could hold by itself. */
  public FirstShards(
      Config config, Catalog catalog, int most, IntSupplier brokers, IntConsumer grow) {
    this.brokers = brokers;
    this.most = most;
    this.config = config;
    this.catalog = catalog;
    this.grow = grow;
  }

  /** Whether the tables may be placed on so many shards, given the limit on connections. */
  public boolean allow(int shards, int connections, Session session, long nowMillis) {
    if (!chosen && !config.shardsAreSet() && Sizing.isDue(catalog)) {
      var included = session.list().stream().filter(one -> config.includes(one.name())).toList();
      wanted = Math.min(most, Sizing.shards(config, included, connections, brokers));
      deadlineMillis = nowMillis + PATIENCE_MILLIS;
      grow.accept(wanted);
      if (wanted > shards) {
        LOG.info("the tables will be started once the pipeline has {} shards", wanted);
      }
    }
    chosen = true;
    if (wanted <= shards) {
      return true;
    }

    if (catalog.binding().filter(bound -> awaitsPartitions(bound.history())).isEmpty()) {
      deadlineMillis = nowMillis + PATIENCE_MILLIS;
    } else if (nowMillis >= deadlineMillis) {
      LOG.warn(
          "Kafka adds no partitions for {} shards, so the copy begins with {}", wanted, shards);
      wanted = 0;
      grow.accept(0);
    }
    return wanted <= shards;
  }

  private boolean awaitsPartitions(History history) {
    Shards shards = history.shards();
    return !history.isNew()
        && history.halt() == null
        && (shards == null || shards.journaled() < wanted);
  }
}
