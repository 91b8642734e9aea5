package dev.tidemark.source.postgres.connection;

import dev.tidemark.source.Primary;
import dev.tidemark.source.SourceException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Connects to the primary among a URL's hosts. Safe to share between threads.
 *
 * <p>All hosts are asked at once, because one that has lost its power never answers. An old primary
 * may also come back and take writes, so the order of the hosts means nothing and the latest
 * timeline wins. Once any node has seen a later timeline, this process's connections to earlier
 * ones are closed, as they would otherwise hang for minutes or follow a server that nobody writes
 * to.
 */
public final class PrimaryFinder {
  private static final Logger LOG = LoggerFactory.getLogger(PrimaryFinder.class);

  /**
   * A promotion writes its timeline to the second of these, and the next checkpoint to the first.
   * So this holds on any server, and needs no function of the log's files, which a managed service
   * may lack.
   */
  public static final String TIMELINE =
      """
      SELECT greatest(timeline_id, min_recovery_end_timeline)
      FROM pg_control_checkpoint(), pg_control_recovery()
      """;

  private record Answer(Database database, Primary primary) {}

  private final List<PostgresUrl> servers;
  private final Map<Database, Primary> opened = new WeakHashMap<>();
  private @Nullable Primary latest;
  private @Nullable Primary recorded;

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

  public List<PostgresUrl> servers() {
    return servers;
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
    return admit(database, primary(database), null);
  }

  public synchronized Optional<Primary> latest() {
    return Optional.ofNullable(latest);
  }

  /** The record may go back, after a restore, so a new one overrules what this process has met. */
  public synchronized void expect(Primary primary) {
    if (primary.timeline() != 0 && !primary.equals(recorded)) {
      recorded = primary;
      moveTo(primary);
    }
  }

  private Answer ask(PostgresUrl server, String application, boolean replication) {
    Database database = Database.open(server, application, replication);
    return database.orClose(() -> {
      Primary primary = primary(database);
      Primary later = latest().filter(known -> known.replaces(primary)).orElse(null);
      Primary gone = later != null && isGone(later, database, application) ? later : null;
      if (!admit(database, primary, gone)) {
        throw new SourceException(
            ("PostgreSQL at %s is a former primary, which another has replaced; if it is to be the"
                    + " source again, list it alone in source.url until the tables are live")
                .formatted(server.address()));
      }
      return new Answer(database, primary);
    });
  }

  /**
   * Whether the later timeline has been given up, as in a restore. Only the host that had it can
   * say so, or all the others if that one is not listed. A host that does not answer may have it.
   */
  private boolean isGone(Primary later, Database earlier, String application) {
    boolean listed = servers.stream().anyMatch(server -> server.address().equals(later.server()));
    return othersThan(earlier).stream()
        .filter(server -> !listed || server.address().equals(later.server()))
        .allMatch(server -> lacks(server, later, application));
  }

  private static boolean lacks(PostgresUrl server, Primary later, String application) {
    try (Database other = Database.openAny(server, application)) {
      return !other.identity().equals(later.identity())
          || other.number(TIMELINE) < later.timeline();
    } catch (SourceException silent) {
      return false;
    }
  }

  private synchronized boolean admit(Database database, Primary primary, @Nullable Primary gone) {
    if (latest != null && latest.replaces(primary) && !latest.equals(gone)) {
      return false;
    }
    // A stranger at one of the addresses must not make it forget the source's timeline.
    if (latest == null || latest.identity().equals(primary.identity())) {
      moveTo(primary);
    }
    opened.put(database, primary);
    return true;
  }

  private void moveTo(Primary primary) {
    if (latest != null && primary.replaces(latest)) {
      LOG.info(
          "The source has failed over to {}, on timeline {}", primary.server(), primary.timeline());
    }
    latest = primary;
    opened.forEach((earlier, its) -> {
      if (primary.replaces(its)) {
        Thread.startVirtualThread(earlier::close);
      }
    });
    opened.values().removeIf(primary::replaces);
  }

  private static Primary primary(Database database) {
    return new Primary(
        database.identity(), (int) database.number(TIMELINE), database.url().address());
  }
}
