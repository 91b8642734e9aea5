package dev.tidemark.source.store;

import dev.tidemark.store.client.StoreClient;
import dev.tidemark.store.client.StoreSnapshot;
import dev.tidemark.store.client.StoreUrl;
import dev.tidemark.store.protocol.Reply;
import dev.tidemark.store.protocol.StoreException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A session's connection to one read replica at a time. A replica that fails is left for a while.
 */
final class Replicas implements AutoCloseable {
  private static final long REST_NANOS = 10_000_000_000L;

  /** A snapshot, and the replica that holds it. */
  record Placed(String address, StoreSnapshot snapshot) {}

  private final StoreUrl url;
  private final List<String> preferred;
  private final String owner;
  private final Map<String, Long> failedNanos = new HashMap<>();
  private String address = "";
  private @Nullable StoreClient client;
  private boolean closed;

  Replicas(StoreUrl url, List<String> preferred, String owner) {
    this.url = url;
    this.preferred = preferred;
    this.owner = owner;
  }

  /** Empty if no replica can serve the read, so that the primary must. */
  Optional<Placed> snapshot(long relation, Supplier<Reply.Sight> primary) {
    for (String replica : preferred) {
      Long failed = failedNanos.get(replica);
      if (failed == null || System.nanoTime() - failed > REST_NANOS) {
        Reply.Sight atLeast = primary.get();
        try {
          return Optional.of(new Placed(replica, connect(replica).snapshot(relation, atLeast)));
        } catch (StoreException e) {
          if (e.reason() == StoreException.Reason.NO_SUCH_TABLE) {
            throw e;
          }
          failedNanos.put(replica, System.nanoTime());
          drop();
        }
      }
    }
    return Optional.empty();
  }

  /** Only a replica of the URL is ever connected to, whatever a shared id says. */
  StoreSnapshot join(String replica, long relation, String shared) {
    if (!preferred.contains(replica)) {
      throw new StoreException(StoreException.Reason.EXPIRED, "the replica is not in source.url");
    }
    return connect(replica).join(relation, shared);
  }

  @Override
  public synchronized void close() {
    closed = true;
    drop();
  }

  private StoreClient connect(String replica) {
    synchronized (this) {
      if (client != null && address.equals(replica)) {
        return client;
      }
      drop();
    }
    StoreClient opened = StoreClient.toReplica(url.at(replica), owner);
    synchronized (this) {
      client = opened;
      address = replica;
      if (closed) {
        drop();
      }
    }
    return opened;
  }

  private synchronized void drop() {
    if (client != null) {
      client.close();
      client = null;
    }
  }
}
