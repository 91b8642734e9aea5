package dev.tidemark.source.postgres.log;

import dev.tidemark.model.table.Gate;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.gate.LogGates;
import dev.tidemark.source.postgres.catalog.Attribute;
import dev.tidemark.source.postgres.catalog.Definition;
import dev.tidemark.source.postgres.catalog.IllegibleNames;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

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

  private record Rights(long pos, long hash) {}

  /**
   * A table that the role may not read whole.
   *
   * @param lacking the missing rights in JSON, numbered as in {@link ClosedTable}; null unless
   *     another transaction is changing its grants
   */
  private record Found(Definition table, @Nullable String lacking) {}

  private final Database database;
  private final Names names;
  private final LogGates gates;
  private final Receipts receipts;
  private final String question;
  private long vouchedPos;
  private long hash;
  private long askedNanos;

  /** Takes over the connection. */
  RightsWatch(Database database, Names names, LogGates gates, Receipts receipts) {
    this.receipts = receipts;
    this.database = database;
    this.names = names;
    this.gates = gates;
    question = names.sql("SELECT pos, hash FROM @name@.rights()");
  }

  boolean hasVouchedFor(long pos) {
    return pos <= vouchedPos || gates.skims();
  }

  /**
   * For all commits so far. The first call shuts gates, and a later one restarts the relay for
   * that.
   */
  void vouch() {
    boolean first = vouchedPos == 0;
    if (!first) {
      LockSupport.parkNanos(askedNanos + LEAST_INTERVAL.toNanos() - System.nanoTime());
    }
    askedNanos = System.nanoTime();
    Rights now = database.row(question, row -> new Rights(row.getLong(1), row.getLong(2)));
    if (first) {
      shutIfChanged(now);
    } else if (now.hash != hash) {
      throw new SourceException(
          "the rights of Tidemark's role have changed, so the relay restarts");
    }
    hash = now.hash;
    vouchedPos = now.pos;
    gates.logged(now.pos);
  }

  /**
   * For a transaction whose triggers went by these memberships, which may have come and gone
   * between two looks. It must have been delivered, so that its new tables are followed, and not
   * confirmed.
   */
  void judge(int memberships, long txid) {
    if (gates.skims() || memberships == hash >> Integer.SIZE) {
      return;
    }
    var _ = receipts.awaitVisible(txid);
    // Memberships that are newer than the hash could go again without changing it.
    boolean kept =
        database.test(
            names.sql(
                "SELECT @name@.has_kept_rights(?) AND ? = (SELECT hash FROM @name@.rights())"),
            (long) memberships << Integer.SIZE,
            hash);
    if (!kept) {
      // If the hash has changed, this throws, and the next relay judges the transaction.
      vouch();
      shutUnreadable(true, vouchedPos);
    }
  }

  @Override
  public void close() {
    database.close();
  }

  private void shutIfChanged(Rights now) {
    long seen = database.number(names.sql("SELECT @name@.note_rights(NULL)"));
    if (seen == now.hash && !gates.followsGap()) {
      return;
    }
    // Ownership also ends with a role's last table, which takes no right from it.
    boolean kept =
        seen == 0
            || seen >> Integer.SIZE == now.hash >> Integer.SIZE
            || database.test(names.sql("SELECT @name@.has_kept_rights(?)"), seen);
    shutUnreadable(!kept, now.pos);
    var _ = database.number(names.sql("SELECT @name@.note_rights(?)"), now.hash);
  }

  /** Nothing shows when a right went, so the whole backlog of its table is refused. */
  private void shutUnreadable(boolean droppedToo, long untilPos) {
    Object followed = gates.followed().stream().mapToLong(Long::longValue).toArray();
    List<Long> unknown = new ArrayList<>();
    List<Found> partial =
        IllegibleNames.among(
            List.copyOf(gates.followed()),
            some ->
                database.query(
                    names.sql(
                        """
                        SELECT definition, CASE WHEN @name@.contested(ARRAY[c.oid]) <> '{}' THEN to_json(ARRAY(
                          SELECT 0 WHERE NOT has_schema_privilege(relnamespace, 'USAGE')
                          UNION ALL
                          SELECT attnum FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0
                            AND NOT has_column_privilege(attrelid, attnum, 'SELECT'))) END
                        FROM pg_class c, @name@.describe(c.oid) definition
                        WHERE c.oid = ANY (?::bigint[]::oid[]) AND definition IS NOT NULL AND NOT (
                          has_table_privilege(c.oid, 'SELECT') AND has_schema_privilege(relnamespace, 'USAGE'))
                        """),
                    row -> new Found(Definition.parse(row.getString(1)), row.getString(2)),
                    (Object) some),
            unknown::add);
    if (droppedToo) {
      unknown.addAll(
          database.query(
              "SELECT id FROM unnest(?::bigint[]) id WHERE NOT EXISTS (SELECT FROM pg_class WHERE oid = id::oid)",
              row -> row.getLong(1),
              followed));
    }
    gates.shutUnreadable(
        partial.stream().map(one -> one.table.columnsAsIfPublished()).toList(),
        unknown,
        untilPos,
        memos(partial));
  }

  /** For the tables that an uncommitted {@code GRANT} may open again. See {@link Regrants}. */
  private Map<Long, Function<Gate, String>> memos(List<Found> tables) {
    Map<Long, Function<Gate, String>> memos = new HashMap<>();
    if (tables.stream().allMatch(one -> one.lacking == null)) {
      return memos;
    }
    Set<Long> roles =
        new TreeSet<>(
            database.query(
                "SELECT 0 UNION SELECT oid::bigint FROM pg_roles WHERE pg_has_role(oid, 'USAGE')",
                row -> row.getLong(1)));
    var look =
        new ClosedTable.Look(database.number(names.sql("SELECT pos FROM @name@.rights()")), roles);
    for (Found one : tables) {
      if (one.lacking != null) {
        Set<Integer> lacking = Set.of(Definition.JSON.readValue(one.lacking, Integer[].class));
        memos.put(
            one.table.relation(),
            gate -> ClosedTable.found(one.table, denied(one.table, gate), lacking, look).text());
      }
    }
    return memos;
  }

  private static Set<String> denied(Definition table, Gate gate) {
    return table.attributes().stream()
        .filter(one -> gate.denies(one.number(), one.name()))
        .map(Attribute::name)
        .collect(Collectors.toSet());
  }
}
