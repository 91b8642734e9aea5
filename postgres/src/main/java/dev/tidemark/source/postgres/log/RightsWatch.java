package dev.tidemark.source.postgres.log;

import dev.tidemark.source.SourceException;
import dev.tidemark.source.gate.LogGates;
import dev.tidemark.source.gate.TableColumns;
import dev.tidemark.source.postgres.catalog.Definition;
import dev.tidemark.source.postgres.catalog.IllegibleNames;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * Keeps a commit out of the journal until the role is known to have had its rights after it. The
 * log ignores grants, and no event trigger fires when a right goes with a membership, an attribute
 * or {@code REASSIGN OWNED}.
 *
 * <p>One answer vouches for all the log that the server had written. So a relay that is behind
 * hardly ever asks, and the round trip adds to the lag but costs no throughput.
 */
final class RightsWatch implements AutoCloseable {
  /** Below the relay's own interval between flushes, to which it therefore adds little. */
  private static final Duration LEAST_INTERVAL = Duration.ofMillis(5);

  /**
   * {@code seen} is the hash that a relay has noted, unless a trigger has spoilt that. A new set-up
   * has zero.
   */
  private record Rights(long pos, long hash, long seen) {}

  private final Database database;
  private final Names names;
  private final LogGates gates;
  private final String question;
  private long vouchedPos;
  private long hash;
  private long askedNanos;

  /** Takes over the connection. */
  RightsWatch(Database database, Names names, LogGates gates) {
    this.database = database;
    this.names = names;
    this.gates = gates;
    question = names.sql("SELECT pos, hash, @name@.note_rights(NULL) FROM @name@.rights()");
  }

  boolean hasVouchedFor(long pos) {
    return pos <= vouchedPos || gates.skims();
  }

  /** For all commits so far. Only the first call shuts gates, as none may have passed a row yet. */
  void vouch() {
    boolean first = vouchedPos == 0;
    if (!first) {
      LockSupport.parkNanos(askedNanos + LEAST_INTERVAL.toNanos() - System.nanoTime());
    }
    askedNanos = System.nanoTime();
    Rights now =
        database.row(question, row -> new Rights(row.getLong(1), row.getLong(2), row.getLong(3)));
    if (first) {
      shutIfChanged(now);
    } else if (now.hash != hash || (now.seen != hash && now.seen != 0)) {
      throw new SourceException(
          "the rights of Tidemark's role have changed, so the relay restarts");
    }
    hash = now.hash;
    vouchedPos = now.pos;
    gates.logged(now.pos);
  }

  @Override
  public void close() {
    database.close();
  }

  /** Nothing shows when a right went, so the whole backlog of its table is refused. */
  private void shutIfChanged(Rights now) {
    long seen = now.seen;
    if (seen == now.hash && !gates.followsGap()) {
      return;
    }
    Object followed = gates.followed().stream().mapToLong(Long::longValue).toArray();
    List<Long> unknown = new ArrayList<>();
    List<TableColumns> partial =
        IllegibleNames.among(
            List.copyOf(gates.followed()),
            some ->
                database.query(
                    names.sql(
                        """
                        SELECT definition FROM pg_class c, @name@.describe(c.oid) definition
                        WHERE c.oid = ANY (?::bigint[]::oid[]) AND definition IS NOT NULL AND NOT (
                          has_table_privilege(c.oid, 'SELECT') AND has_schema_privilege(relnamespace, 'USAGE'))
                        """),
                    row -> Definition.parse(row.getString(1)).columnsAsIfPublished(),
                    (Object) some),
            unknown::add);
    // Ownership also ends with a role's last table, which takes no right from it.
    List<Long> gone =
        seen == 0
                || seen >> Integer.SIZE == now.hash >> Integer.SIZE
                || database.test(names.sql("SELECT @name@.has_kept_rights(?)"), seen)
            ? List.of()
            : database.query(
                "SELECT id FROM unnest(?::bigint[]) id WHERE NOT EXISTS (SELECT FROM pg_class WHERE oid = id::oid)",
                row -> row.getLong(1),
                followed);
    unknown.addAll(gone);
    gates.shutUnreadable(partial, unknown, now.pos);
    var _ = database.number(names.sql("SELECT @name@.note_rights(?)"), now.hash);
  }
}
