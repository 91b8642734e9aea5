package dev.tidemark.source.postgres.connection;

import dev.tidemark.source.SourceException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Connects to the primary among a URL's hosts. Safe to share between threads.
 *
 * <p>All hosts are asked at once, because one that has lost its power never answers. An old primary
 * may also come back and take writes, so the order of the hosts means nothing and the latest
 * timeline wins. Once a later timeline has been seen, this process's connections to earlier ones
 * are closed, as they would otherwise hang for minutes or follow a server that nobody writes to.
 */
public final class PrimaryFinder {
  private static final Logger LOG = LoggerFactory.getLogger(PrimaryFinder.class);

  private static final String TIMELINE =
      "SELECT ('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::int";

  private record Primary(String identity, int timeline) {
    static Primary of(Database database) {
      return new Primary(database.identity(), (int) database.number(TIMELINE));
    }
  }

  private record Answer(Database database, Primary primary) {}

  private final List<PostgresUrl> servers;
  private final Map<Database, Primary> opened = new WeakHashMap<>();
  private final Map<String, Integer> latestTimelines = new HashMap<>();

  public PrimaryFinder(PostgresUrl url) {
    servers = url.servers();
  }

  Database open(String application) {
    if (servers.size() == 1) {
      return ask(servers.getFirst(), application, false).database();
    }
    List<Supplier<Answer>> hosts =
        servers.stream()
            .<Supplier<Answer>>map(server -> () -> ask(server, application, false))
            .toList();
    return new HostPoll<>(hosts, answer -> answer.database().close())
        .best(Comparator.comparingInt(answer -> answer.primary().timeline()))
        .database();
  }

  /** Opens a replication connection to the same server as {@code ordinary}. */
  Database openReplication(Database ordinary, String application) {
    return ask(ordinary.url(), application, true).database();
  }

  /** The hosts besides the one of this connection. */
  public List<PostgresUrl> othersThan(Database primary) {
    return servers.stream()
        .filter(server -> !server.address().equals(primary.url().address()))
        .toList();
  }

  /**
   * Takes note of a primary that was met by chance. Returns whether it is on the latest timeline.
   */
  public boolean notice(Database database) {
    return admit(database, Primary.of(database));
  }

  private Answer ask(PostgresUrl server, String application, boolean replication) {
    Database database = Database.open(server, application, replication);
    return database.orClose(() -> {
      Primary primary = Primary.of(database);
      if (!admit(database, primary)) {
        throw new SourceException(
            "PostgreSQL at %s is a former primary, which another has replaced"
                .formatted(server.address()));
      }
      return new Answer(database, primary);
    });
  }

  /** With one host there is no other to prefer, so an earlier timeline there is a restore. */
  private synchronized boolean admit(Database database, Primary primary) {
    int latest = latestTimelines.getOrDefault(primary.identity(), primary.timeline());
    if (primary.timeline() < latest && servers.size() > 1) {
      return false;
    }
    if (primary.timeline() > latest) {
      LOG.info(
          "The source has failed over to {}, on timeline {}",
          database.url().address(),
          primary.timeline());
      opened.forEach((earlier, its) -> {
        if (its.identity().equals(primary.identity())) {
          Thread.startVirtualThread(earlier::close);
        }
      });
    }
    latestTimelines.put(primary.identity(), primary.timeline());
    opened.put(database, primary);
    return true;
  }
}
