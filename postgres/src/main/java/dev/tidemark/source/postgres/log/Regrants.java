package dev.tidemark.source.postgres.log;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.mark.Token;
import dev.tidemark.source.gate.LogGates;
import dev.tidemark.source.postgres.catalog.Attribute;
import dev.tidemark.source.postgres.catalog.Definition;
import dev.tidemark.source.postgres.read.Snapshots;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Judges what the trigger logs when a {@code GRANT} gives the role a right on published tables.
 *
 * <p>That command may lock no table. So another transaction can revoke a right or rename a column
 * and commit first, and the older description would then let out what must stay in. Each such
 * transaction describes the table too, which a gate that refuses rows keeps as a {@link
 * ClosedTable}. So the message is brought up to its commit by whatever its snapshot did not see.
 */
final class Regrants {
  /**
   * The payload of such a message.
   *
   * @param gained by relation, the rights that nobody else can take before its commit, numbered as
   *     in {@link ClosedTable}
   */
  record Message(String snapshot, TriggerMessage tables, @Nullable Map<Long, Set<Integer>> gained) {
    static Message parse(Slice json) {
      return Payloads.parse(json, Message.class);
    }

    List<DdlChange> arrivals() {
      return tables.alterations();
    }

    Token token() {
      try {
        return Snapshots.parseToken(snapshot);
      } catch (NumberFormatException | IndexOutOfBoundsException e) {
        throw new ImpasseException("a signed message has a malformed snapshot");
      }
    }
  }

  /** Among the gained rights, that on the whole table. */
  private static final int ALL_COLUMNS = -1;

  private final LogGates gates;

  /** The tables of which the present transaction has changed more than the grants. */
  private final Set<Long> altered = new HashSet<>();

  Regrants(LogGates gates) {
    this.gates = gates;
  }

  /** The present transaction has described or dropped the table, and its gate denies these. */
  void described(DdlChange change, TriggerMessage message, Set<String> denied, long txid) {
    boolean alters = change.cause() != DdlChange.Cause.GRANTS;
    if (alters) {
      altered.add(change.relation());
    }
    Definition now = change.definition();
    remember(
        change.relation(),
        txid,
        table ->
            (alters || now == null ? table.alteredTo(now, denied, txid) : table)
                .withRights(now == null ? Set.of() : lacking(now, message), false, txid));
  }

  /** The present transaction has stopped logging the table, which no description of it says. */
  void withdrawn(long relation, long txid) {
    remember(relation, txid, table -> table.alteredTo(null, Set.of(), txid));
  }

  /**
   * The table as it is at the message's commit. Empty if that is not known, or it is unreadable.
   */
  Optional<DdlChange> atCommit(DdlChange arrival, Message message, Token snapshot, long txid) {
    long relation = arrival.relation();
    Definition seen = arrival.definition();
    ClosedTable table = gates.memo(relation).map(ClosedTable::parse).orElse(null);
    if (seen == null || table == null || !table.hasAllAfter(snapshot)) {
      return Optional.empty();
    }
    Definition now = seen;
    if (table.wasAlteredAfter(snapshot)) {
      // If both have altered it, neither description has all.
      now = altered.contains(relation) ? null : table.definition();
    }
    if (now == null) {
      return Optional.empty();
    }
    Set<Integer> known = rightsOn(seen);
    if (!now.schema().equals(seen.schema())) {
      known.remove(ClosedTable.SCHEMA);
    }
    Set<Integer> own =
        message.gained() == null ? Set.of() : message.gained().getOrDefault(relation, Set.of());
    Set<Integer> gained = new HashSet<>(known);
    gained.removeIf(right ->
        !own.contains(right) && (right == ClosedTable.SCHEMA || !own.contains(ALL_COLUMNS)));
    remember(relation, txid, latest -> latest.withRights(gained, true, txid));

    Set<Integer> lacked = lacking(seen, message.tables());
    Set<Integer> lacks = rightsOn(now);
    lacks.removeIf(right ->
        gained.contains(right)
            || (known.contains(right)
                ? table.holdsAfter(snapshot, right).orElse(!lacked.contains(right))
                : !table.hasLost(right)));
    return lacks.contains(ClosedTable.SCHEMA)
            || (!lacks.isEmpty() && lacks.size() == now.attributes().size())
        ? Optional.empty()
        : Optional.of(
            new DdlChange(
                relation,
                arrival.cause(),
                now.inUsableSchema(one -> one.restated(lacks.contains(one.number()), true)),
                arrival.bytes()));
  }

  void committed() {
    altered.clear();
  }

  private void remember(long relation, long txid, UnaryOperator<ClosedTable> change) {
    gates.remember(
        relation,
        memo ->
            change.apply(memo.map(ClosedTable::parse).orElse(ClosedTable.closedBy(txid))).text());
  }

  private static Set<Integer> rightsOn(Definition table) {
    Set<Integer> rights =
        table.attributes().stream()
            .map(Attribute::number)
            .collect(Collectors.toCollection(HashSet::new));
    rights.add(ClosedTable.SCHEMA);
    return rights;
  }

  private static Set<Integer> lacking(Definition table, TriggerMessage message) {
    List<Integer> columns = message.unselectable();
    Set<Integer> rights =
        new HashSet<>(
            columns != null
                ? columns
                : table.attributes().stream()
                    .filter(Attribute::ungranted)
                    .map(Attribute::number)
                    .toList());
    if (table.closed()) {
      rights.add(ClosedTable.SCHEMA);
    }
    return rights;
  }
}
