package dev.tidemark.source.postgres.setup;

import dev.tidemark.failure.Polling;
import dev.tidemark.source.Source;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.source.postgres.connection.PostgresUrl;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lists or drops the pipeline's slot on the hosts besides the primary. A former primary keeps its
 * own, and so its log. A copy that PostgreSQL made cannot be dropped. It goes after the primary's
 * slot, but only if its standby still follows that primary.
 */
public final class OtherHostsSlots {
  /** A standby compares its copies with the primary's slots at least every 30 s. */
  private static final Duration COPY_PATIENCE = Duration.ofSeconds(35);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private record Slot(String database, boolean inThisDatabase, boolean copy) {}

  private final Names names;
  private final @Nullable String identity;
  private final boolean remove;
  private final List<String> found = new ArrayList<>();
  private final List<String> failures = new ArrayList<>();
  private final List<PostgresUrl> awaited = new ArrayList<>();

  /** With no {@code identity}, no host is known to have the source, so slots are only named. */
  public OtherHostsSlots(Names names, @Nullable String identity, boolean remove) {
    this.names = names;
    this.identity = identity;
    this.remove = remove;
  }

  /** A failure is put off until {@link #found}, so that it holds up no other host. */
  public void visit(PostgresUrl server) {
    ask(server, database -> slot(database).ifPresent(slot -> settle(server, database, slot)));
  }

  /** Call once the primary is clean. Throws if a slot that was to be dropped may remain. */
  public List<String> found() {
    awaitCopies();
    if (remove && !failures.isEmpty()) {
      throw new SourceException("the primary is clean, but " + String.join("; ", failures));
    }
    return found;
  }

  /** The primary's failure, with the slots that remain on the other hosts. */
  public SourceException addTo(SourceException failure) {
    awaitCopies();
    return failures.isEmpty()
        ? failure
        : new SourceException(String.join("; ", failures) + "; " + failure.getMessage(), failure);
  }

  private void settle(PostgresUrl server, Database database, Slot slot) {
    if (identity == null) {
      failures.add("there is still a " + name(server));
    } else if (!slot.inThisDatabase() || !database.identity().equals(identity)) {
      found.add(name(server) + ", which stays, as it belongs to another database");
      failures.add(
          ("the %s belongs to the database %s there, which is not the primary's; if it is this"
                  + " pipeline's, drop it with pg_drop_replication_slot")
              .formatted(name(server), slot.database()));
    } else {
      if (!remove) {
        failures.add("there is still a " + name(server));
      } else {
        if (!slot.copy()) {
          new ReplicationSlot(database, names).drop();
        }
        // A copy may take the place of a former primary's own slot.
        awaited.add(server);
      }
      found.add(name(server));
    }
  }

  private void awaitCopies() {
    long deadlineNanos = System.nanoTime() + COPY_PATIENCE.toNanos();
    for (PostgresUrl server : awaited) {
      ask(
          server,
          database -> {
            Duration left = Duration.ofNanos(deadlineNanos - System.nanoTime());
            if (!Polling.until(left, POLL_INTERVAL, () -> slot(database).isEmpty())) {
              failures.add(
                  ("the %s is a standby's copy, which goes only once that standby follows the"
                          + " primary with sync_replication_slots on")
                      .formatted(name(server)));
            }
          });
    }
  }

  private void ask(PostgresUrl server, Consumer<Database> question) {
    try (Database database = Database.openAny(server, names.application(Source.COMMAND))) {
      question.accept(database);
    } catch (SourceException e) {
      failures.add("there may still be a %s: %s".formatted(name(server), e.getMessage()));
      found.add("any %s, which cannot be asked".formatted(name(server)));
    }
  }

  private String name(PostgresUrl server) {
    return "replication slot %s on %s".formatted(names.object(), server.address());
  }

  private Optional<Slot> slot(Database database) {
    return database
        .query(
            names.sql(
                """
                SELECT database, database = current_database(),
                  coalesce((to_jsonb(s) ->> 'synced')::boolean AND pg_is_in_recovery(), false)
                FROM pg_replication_slots s WHERE slot_name = '@name@' AND database IS NOT NULL
                """),
            row -> new Slot(row.getString(1), row.getBoolean(2), row.getBoolean(3)))
        .stream()
        .findFirst();
  }
}
