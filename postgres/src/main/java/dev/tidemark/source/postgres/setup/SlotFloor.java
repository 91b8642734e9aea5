package dev.tidemark.source.postgres.setup;

import dev.tidemark.source.SourceException;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import java.util.Optional;

/**
 * The position from which the slot decodes by the right catalog. Nothing below it is read.
 *
 * <p>A decoder that has no saved snapshot at the slot's {@code restart_lsn} builds one in three
 * steps, each at a record of the running transactions:
 *
 * <pre>
 * building ──── full ──── consistent ──── touch ──────────────────── floor
 *    DDL is      a snapshot is made,        a right one is made; the
 *    not noted   and stays in use           users of the old one end
 * </pre>
 *
 * <p>The first snapshot can take the DDL that was not noted for aborted, so that changes are left
 * out or have the wrong columns. PostgreSQL replaces it only when a change of the catalog commits,
 * hence the touch. A transaction that had written by then keeps the old snapshot, and to decode it
 * would also spoil the sender's caches for later ones. So the floor lies after all of those, and
 * the server itself must skip them. Each new sender goes the same way until {@code restart_lsn}
 * moves, which it does only to a saved snapshot.
 *
 * <p>The floor is kept in the database. To advance the slot would not do, as a crash takes that
 * back.
 */
public record SlotFloor(Database database, Names names) {
  public boolean isKnown() {
    return known().isPresent();
  }

  /**
   * Whether the slot may be kept on this timeline. A copy of its file comes without the saved
   * snapshot, so the three steps begin anew, and all that commits during them is skipped.
   */
  public boolean adoptSlot() {
    return database.test(names.sql("SELECT @name@.adopt_slot()"));
  }

  /** Where to read the slot from, given its position. A new one waits for open transactions. */
  public long start(long slotPos) {
    String floor =
        known()
            .or(() -> lay(slotPos))
            .orElseThrow(() -> new SourceException("the replication slot was changed just now"));
    return Math.max(slotPos, Long.parseLong(floor));
  }

  private Optional<String> known() {
    return database.find(names.sql("SELECT @name@.known_floor()"));
  }

  private Optional<String> lay(long slotPos) {
    database.execute(names.sql("SELECT @name@.touch_catalog()"));
    // Only a new id is sure to be above those of all open transactions. A snapshot's xmax is not.
    long later = database.number("SELECT pg_current_xact_id()::text");
    String ended = "SELECT pg_snapshot_xmin(pg_current_snapshot())::text::bigint > ?";
    while (!database.test(ended, later)) {
      database.execute("SELECT pg_sleep(0.02) AS new_slot_awaits_open_transactions");
    }
    return database.find(names.sql("SELECT @name@.set_floor(?)"), slotPos);
  }
}
