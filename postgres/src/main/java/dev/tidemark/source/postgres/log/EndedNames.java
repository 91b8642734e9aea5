package dev.tidemark.source.postgres.log;

import dev.tidemark.model.mark.Mark.Undecoded.Name;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.gate.LogGates;
import dev.tidemark.source.postgres.connection.Database;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Finds the names that an undecoded transaction may have taken from their tables. A change in the
 * journal carries only its table's id, so it would pass for an event of the former name.
 */
final class EndedNames {
  private EndedNames() {}

  /**
   * A name that has gone by now may have gone only later. The server describes each table before
   * its first change, so a look {@code ahead} shows which name that change has.
   */
  static List<Name> find(Database database, LogGates gates, Supplier<LogStream> ahead) {
    List<Name> gone = goneByNow(database, gates.followedNames());
    if (gone.isEmpty()) {
      return gone;
    }
    Set<Long> relations = gone.stream().map(Name::relation).collect(Collectors.toSet());
    Map<Long, TableName> next = new HashMap<>();
    LogStream.Skimmer skimmer =
        (type, body, text) -> {
          long relation = type == 'R' ? Integer.toUnsignedLong(body.readInt()) : 0;
          if (relations.contains(relation)) {
            next.putIfAbsent(
                relation,
                new TableName(text.name(body.readTerminated()), text.name(body.readTerminated())));
          }
          return next.size() == relations.size();
        };
    long endPos = database.number("SELECT pg_current_wal_flush_lsn() - '0/0'");
    // The next undecodable transaction has them judged again, and until then the others have no
    // change.
    boolean judgedAgain =
        ahead.get().skim(endPos, skimmer).filter(LastingErrors::isUndecodableOrThrow).isPresent();
    return gone.stream()
        .filter(one ->
            next.containsKey(one.relation())
                ? !one.table().equals(next.get(one.relation()))
                : !judgedAgain)
        .toList();
  }

  private static List<Name> goneByNow(Database database, Map<Long, Set<TableName>> followed) {
    List<Name> known =
        followed.entrySet().stream()
            .filter(one -> one.getKey() != 0)
            .flatMap(one -> one.getValue().stream().map(name -> new Name(one.getKey(), name)))
            .toList();
    return database.query(
        """
        SELECT place FROM unnest(?::bigint[], ?::text[], ?::text[]) WITH ORDINALITY known (id, schema, name, place)
        WHERE NOT EXISTS (SELECT FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
                          WHERE c.oid = id::oid AND nspname = schema AND relname = name)
        ORDER BY id, schema, name
        """,
        row -> known.get(row.getInt(1) - 1),
        known.stream().mapToLong(Name::relation).toArray(),
        known.stream().map(one -> one.table().schema()).toArray(String[]::new),
        known.stream().map(one -> one.table().table()).toArray(String[]::new));
  }
}
