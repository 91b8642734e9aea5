package dev.tidemark.source.postgres.setup;

import dev.tidemark.source.Source;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.source.postgres.connection.PostgresUrl;
import java.util.ArrayList;
import java.util.List;

/**
 * Lists or drops the pipeline's slot on the hosts besides the primary. A former primary keeps its
 * own, and so its log. A copy that PostgreSQL made goes by itself, with the primary's slot.
 */
public final class OtherHostsSlots {
  private final Names names;
  private final String identity;
  private final boolean remove;
  private final List<String> found = new ArrayList<>();
  private final List<String> failures = new ArrayList<>();

  public OtherHostsSlots(Names names, String identity, boolean remove) {
    this.names = names;
    this.identity = identity;
    this.remove = remove;
  }

  /** A failure is put off until {@link #found}, so that it holds up no other host. */
  public void visit(PostgresUrl server) {
    String slot = "replication slot %s on %s".formatted(names.object(), server.address());
    try (Database database = Database.openAny(server, names.application(Source.COMMAND))) {
      if (database.identity().equals(identity) && hasOwnSlot(database)) {
        if (remove) {
          new ReplicationSlot(database, names).drop();
        }
        found.add(slot);
      }
    } catch (SourceException e) {
      if (remove) {
        failures.add("there may still be a %s: %s".formatted(slot, e.getMessage()));
      } else {
        found.add("any %s, which cannot be asked".formatted(slot));
      }
    }
  }

  /** Throws if a slot that was to be dropped may remain. */
  public List<String> found() {
    if (!failures.isEmpty()) {
      throw new SourceException("the primary is clean, but " + String.join("; ", failures));
    }
    return found;
  }

  private boolean hasOwnSlot(Database database) {
    return database.test(
        """
        SELECT NOT coalesce((to_jsonb(s) ->> 'synced')::boolean AND pg_is_in_recovery()
          AND current_setting('sync_replication_slots', true)::boolean, false)
        FROM pg_replication_slots s WHERE slot_name = ? AND database = current_database()
        """,
        names.object());
  }
}
