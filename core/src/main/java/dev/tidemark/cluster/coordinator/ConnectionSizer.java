package dev.tidemark.cluster.coordinator;

import dev.tidemark.cluster.CoordinatorState;
import dev.tidemark.config.Config;
import dev.tidemark.source.ConnectionLimit;
import dev.tidemark.source.Session;
import dev.tidemark.source.Session.Listing;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the cluster's {@link ConnectionLimit} in step with the data and the server's room. */
public final class ConnectionSizer {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectionSizer.class);
  private static final long INTERVAL_MILLIS = 10_000;

  private final Config config;
  private final CoordinatorState coordinatorState;
  private long nextMillis = Long.MIN_VALUE;

  public ConnectionSizer(Config config, CoordinatorState coordinatorState) {
    this.config = config;
    this.coordinatorState = coordinatorState;
  }

  /** The limit as the source is just now. */
  public static int limit(Config config, Session session) {
    Supplier<List<Listing>> included =
        () -> session.list().stream().filter(table -> config.includes(table.name())).toList();
    return ConnectionLimit.of(config.source().maxConnections(), included)
        .within(session.protection()::spareConnections);
  }

  public void step(Session session, long nowMillis) {
    if (nowMillis < nextMillis) {
      return;
    }
    int limit = limit(config, session);
    nextMillis = nowMillis + INTERVAL_MILLIS;
    if (limit != coordinatorState.connectionLimit()) {
      LOG.debug("the cluster may now hold {} connections to the source", limit);
      coordinatorState.setConnectionLimit(limit);
    }
  }
}
