package dev.tidemark.source.postgres.log;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.mark.Token;
import dev.tidemark.source.gate.LogGates;
import dev.tidemark.source.postgres.catalog.Attribute;
import dev.tidemark.source.postgres.catalog.Definition;
import dev.tidemark.source.postgres.log.ClosedTable.Look;
import dev.tidemark.source.postgres.read.Snapshots;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Judges what the trigger logs when a {@code GRANT} gives the role a right on published tables.
 *
 * <p>That command may lock no table. So another transaction can revoke a right or rename a column
 * and commit first, and the older description would then let out what must stay in. Each such
 * transaction describes the table too, which a gate that refuses rows keeps as a {@link
 * ClosedTable}. So the message is brought up to its commit by whatever its snapshot did not see.
 *
 * <p>An open gate keeps nothing. So whatever closes one while a {@code GRANT} is uncommitted leaves
 * the table's whole definition, which covers all that came before.
 */
final class Regrants {
  /**
   * The payload of such a message.
   *
   * @param gained by relation, the rights that nobody else can take before its commit, numbered as
   *     in {@link ClosedTable}, each with the roles that it is granted to
   */
  record Message(
      String snapshot, TriggerMessage tables, @Nullable Map<Long, Map<Integer, Set<Long>>> gained) {
    static Message parse(Slice json) {
      return Payloads.parse(json, Message.class);
    }

    List<DdlChange> arrivals() {
      return tables.alterations();
    }

    /** Without those that rest on a membership which had ended by a later look. */
    Set<Integer> gainedOn(long relation, @Nullable Look look) {
      Map<Integer, Set<Long>> rights =
          new HashMap<>(gained == null ? Map.of() : gained.getOrDefault(relation, Map.of()));
      rights.values().removeIf(roles -> look != null && Collections.disjoint(roles, look.roles()));
      return rights.keySet();
    }

    Token token() {
      try {
        return Snapshots.parseToken(snapshot);
      } catch (NumberFormatException | IndexOutOfBoundsException e) {
        throw new ImpasseException("a signed message has a malformed snapshot");
      }
    }
  }

  /** A table's arrival, which is true of the log at {@code pos} and up to its commit. */
  record Described(DdlChange arrival, long pos) {}

  /** Among the gained rights, that on the whole table. */
  private static final int ALL_COLUMNS = -1;

  private final LogGates gates;

  /** The tables of which the present transaction has changed more than the grants. */
  private final Set<Long> altered = new HashSet<>();

  /** By table, the rights that its last message in the present transaction wrongly took as held. */
  private final Map<Long, Set<Integer>> overtaken = new TreeMap<>();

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
        table -> {
          ClosedTable next = table;
          if (alters || now == null) {
            next = table.alteredTo(now, denied, txid);
          } else if (table.closedBy() == txid
              && table.alteredBy() == 0
              && message.isContested(change.relation())) {
            next = table.describedAs(now, denied);
          }
          return next.withRights(now == null ? Set.of() : lacking(now, message), false, txid);
        });
  }

  /** The present transaction has stopped logging the table, which no description of it says. */
  void withdrawn(long relation, long txid) {
    remember(relation, txid, table -> table.alteredTo(null, Set.of(), txid));
  }

  /**
   * The table as it is at the commit of the message at {@code pos}. Empty if that is not known, or
   * it is unreadable.
   */
  Optional<Described> atCommit(
      DdlChange arrival, Message message, long pos, Token snapshot, long txid) {
    long relation = arrival.relation();
    Definition seen = arrival.definition();
    ClosedTable table = gates.memo(relation).map(ClosedTable::parse).orElse(null);
    if (seen == null || table == null) {
      return Optional.empty();
    }
    Look look = table.lookAfter(pos);
    if (look != null && !gates.commitsAfter(look.pos())) {
      // The look knows better what has come of it.
      return Optional.empty();
    }
    Definition now = latest(seen, table, snapshot, look != null);
    if (now == null) {
      overtaken.computeIfPresent(relation, (_, _) -> rightsOn(seen));
      return Optional.empty();
    }
    Set<Integer> known = rightsOn(seen);
    if (!now.schema().equals(seen.schema())) {
      known.remove(ClosedTable.SCHEMA);
    }
    Set<Integer> own = message.gainedOn(relation, look);
    Set<Integer> gained = new HashSet<>(known);
    gained.removeIf(right ->
        !own.contains(right) && (right == ClosedTable.SCHEMA || !own.contains(ALL_COLUMNS)));
    remember(relation, txid, latest -> latest.withRights(gained, true, txid));

    Set<Integer> lacked = lacking(seen, message.tables());
    Set<Integer> lacks = rightsOn(now);
    lacks.removeIf(right ->
        gained.contains(right)
            || (known.contains(right)
                ? table
                    .holdsAfter(snapshot, right)
                    .orElse(!lacked.contains(right) && (look == null || !table.hasLost(right)))
                : !table.hasLost(right)));
    overtaken.put(
        relation, lacks.stream().filter(one -> !lacked.contains(one)).collect(Collectors.toSet()));
    if (lacks.contains(ClosedTable.SCHEMA)
        || (!lacks.isEmpty() && lacks.size() == now.attributes().size())) {
      return Optional.empty();
    }
    Definition restated =
        now.inUsableSchema(one -> one.restated(lacks.contains(one.number()), true));
    return Optional.of(
        new Described(
            new DdlChange(relation, arrival.cause(), restated, arrival.bytes()),
            look == null ? pos : look.pos() + 1));
  }

  /**
   * Must precede the gates' commit. The transaction may have revoked a right that it gave, or have
   * described one that another has taken since, and neither may leave a gate open.
   */
  void commit(long txid) {
    overtaken.forEach((relation, rights) -> {
      if (!rights.isEmpty()) {
        gates.lose(relation, id -> rights.contains(id) || rights.contains(ClosedTable.SCHEMA));
        remember(relation, txid, table -> table.withRights(rights, false, txid));
      }
    });
    overtaken.clear();
    altered.clear();
  }

  /** The newer of the message's definition and the memo's. Null if neither has all. */
  private @Nullable Definition latest(
      Definition seen, ClosedTable table, Token snapshot, boolean precedesLook) {
    Definition kept = table.definition();
    boolean alteredHere = altered.contains(seen.relation());
    if (table.wasAlteredAfter(snapshot)) {
      return alteredHere ? null : kept;
    }
    if (alteredHere) {
      return seen;
    }
    if (precedesLook) {
      return kept;
    }
    if (!table.wasClosedAfter(snapshot)) {
      return seen;
    }
    // A REVOKE locks no table either, so its definition can be older than the gate's columns.
    return Stream.concat(Stream.ofNullable(kept), Stream.of(seen))
        .filter(one -> gates.hasColumnsOf(one.columns()))
        .findFirst()
        .orElse(null);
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
