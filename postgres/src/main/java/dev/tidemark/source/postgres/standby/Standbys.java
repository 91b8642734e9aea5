package dev.tidemark.source.postgres.standby;

import dev.tidemark.source.SourceAdmin;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.SourceOptions;
import dev.tidemark.source.StandbyWatch;
import dev.tidemark.source.postgres.connection.Backends;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.source.postgres.connection.PostgresUrl;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Spreads a process's sessions evenly over the standbys that work. A session takes its next read
 * when it has done the last, so each standby serves reads in proportion to its speed. Safe to share
 * between threads.
 */
public final class Standbys {
  private static final Logger LOG = LoggerFactory.getLogger(Standbys.class);

  /** Nodes with one reader each can end up on the same standby, so they draw again now and then. */
  private static final long STAY_NANOS = Duration.ofSeconds(30).toNanos();

  /** Nothing tests a standby while nothing is read, so what is known of it grows stale. */
  private static final long NEWS_NANOS = Duration.ofMinutes(1).toNanos();

  /** Where a session reads; null for the primary. */
  private record Seat(@Nullable Standby standby, long sinceNanos) {}

  private final Names names;
  private final List<Standby> all = new ArrayList<>();
  private final Map<StandbyReads, Seat> seats = new HashMap<>();
  private final BrokenReads brokenReads = new BrokenReads();
  private long leftNanos;

  /** Throws {@link IllegalArgumentException} if a URL is malformed. */
  public Standbys(SourceOptions options) {
    names = Names.of(options.pipeline());
    for (String url : options.replicas()) {
      new PostgresUrl(url).servers().forEach(server -> all.add(new Standby(server)));
    }
  }

  public List<SourceAdmin.Problem> problems(Database primary) {
    return all.stream()
        .flatMap(standby -> new StandbyCheck(standby.url(), primary, names).problems().stream())
        .toList();
  }

  public synchronized Optional<String> warning() {
    List<String> parts = new ArrayList<>();
    all.forEach(standby -> standby.trouble().ifPresent(parts::add));
    if (parts.isEmpty() || (seats.isEmpty() && System.nanoTime() - leftNanos > NEWS_NANOS)) {
      return Optional.empty();
    }
    if (parts.size() == all.size()) {
      parts.add("reads go to the primary");
    }
    return Optional.of(String.join("; ", parts));
  }

  /** As {@link dev.tidemark.source.Source#standbys}. */
  public Map<String, Supplier<StandbyWatch>> watches(String owner) {
    Map<String, Supplier<StandbyWatch>> watches = new TreeMap<>();
    for (Standby standby : all) {
      Supplier<Database> connect = () -> open(standby.url(), owner);
      watches.put(standby.url().address(), () -> new ReplayWatch(connect.get(), names, connect));
    }
    return watches;
  }

  BrokenReads brokenReads() {
    return brokenReads;
  }

  /** Null if none is left to try. */
  synchronized @Nullable Standby choose(StandbyReads session, Set<Standby> tried) {
    long nowNanos = System.nanoTime();
    Seat seat = seats.remove(session);
    Standby present =
        seat == null || nowNanos - seat.sinceNanos() > STAY_NANOS ? null : seat.standby();
    List<Standby> candidates = new ArrayList<>(all);
    candidates.removeIf(standby -> tried.contains(standby) || !standby.isWorthTrying());
    Collections.shuffle(candidates);
    Standby chosen =
        candidates.stream()
            .min(
                Comparator.comparingLong(this::sessionsOn)
                    .thenComparing(each -> !each.equals(present)))
            .orElse(null);
    if (chosen != null) {
      chosen.trying();
    }
    boolean stays = seat != null && chosen != null && chosen.equals(present);
    seats.put(session, stays ? seat : new Seat(chosen, nowNanos));
    return chosen;
  }

  synchronized void leave(StandbyReads session) {
    if (seats.remove(session) != null) {
      leftNanos = System.nanoTime();
    }
  }

  /** On threads of their own, as a standby may be frozen and the caller writes the heartbeats. */
  void disconnect(String deadOwner, String self) {
    for (Standby standby : all) {
      Thread.ofVirtual()
          .name("standby-disconnect")
          .start(() -> end(standby.url(), deadOwner, self));
    }
  }

  /** The standby has room for one such connection, as the primary has for the spare. */
  private void end(PostgresUrl url, String deadOwner, String self) {
    synchronized (url) {
      try (Database database = open(url, self)) {
        new Backends(database, names).end(deadOwner);
      } catch (SourceException e) {
        LOG.debug("A dead node's connections to a standby could not be ended", e);
      }
    }
  }

  private Database open(PostgresUrl url, String owner) {
    Database database = Database.openAny(url, names.application(owner));
    database.setSilenceMillis(StandbyConnection.BRIEF_SILENCE_MILLIS);
    return database;
  }

  private long sessionsOn(Standby standby) {
    return seats.values().stream().filter(seat -> standby.equals(seat.standby())).count();
  }
}
