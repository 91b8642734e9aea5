package dev.tidemark.cluster.coordinator;

import dev.tidemark.cluster.coordinator.tables.Sizing;
import dev.tidemark.config.Config;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.follow.journal.History;
import dev.tidemark.follow.journal.Shards;
import dev.tidemark.source.ConnectionLimit;
import dev.tidemark.source.Session;
import java.util.function.IntConsumer;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sees to it that a new pipeline has the shards that its data needs before its tables are placed.
 * The node that makes its topics usually gives them that many. If it could not ask the source, or a
 * command made the topics, the pipeline has to grow first, which takes several times as long.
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

  /** The shards of a pipeline that begins now, and never fewer than the config's number. */
  public static int calledFor(Config config, Session session, int most, IntSupplier brokers) {
    var included = session.list().stream().filter(one -> config.includes(one.name())).toList();
    int connections =
        ConnectionLimit.of(config.source().maxConnections(), () -> included)
            .within(session.protection()::spareConnections);
    int shards = Math.min(most, Sizing.shards(config, included, connections, brokers));
    return Math.max(config.shards(), shards);
  }

  /** Whether the tables may be placed on so many shards. */
  public boolean allow(int shards, Session session, long nowMillis) {
    if (!chosen && !config.shardsAreSet() && Sizing.isDue(catalog)) {
      wanted = calledFor(config, session, most, brokers);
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
