package dev.tidemark.mirror;

import static java.util.Objects.requireNonNull;

import dev.tidemark.client.Cut;
import dev.tidemark.client.Schema;
import dev.tidemark.client.TablePosition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Has a group's tables inherit as the source's do, so that a query of a parent has its children's
 * rows. PostgreSQL alters a child with its parent, and here each has alters of its own. So they
 * part before either changes its definition, and join again in the same transaction.
 *
 * @param members by name
 */
record Inheritance(Workshop shop, Map<String, Member> members) {

  /** By name, the captured tables that each captured child inherits from. */
  static Map<String, List<Name>> ancestorsAt(Cut cut) {
    Map<String, Schema> captured = new TreeMap<>();
    cut.tables()
        .forEach((name, position) ->
            position
                .schema()
                .filter(_ -> position.state() != TablePosition.State.RETIRED)
                .ifPresent(schema -> captured.put(name, schema)));
    Map<String, List<Name>> ancestors = new HashMap<>();
    if (captured.values().stream().allMatch(schema -> schema.ancestors().isEmpty())) {
      return ancestors;
    }
    // A renamed table has both its names until the former has retired.
    Map<String, List<Name>> byId = new HashMap<>();
    captured.forEach((name, schema) ->
        byId.computeIfAbsent(
                new TableId(name, schema.identity(), null).relation(), _ -> new ArrayList<>())
            .add(Name.parse(name)));
    captured.forEach((name, schema) ->
        ancestors.put(
            name,
            schema.ancestors().stream()
                .flatMap(id -> byId.getOrDefault(id.toString(), List.of()).stream())
                .toList()));
    return ancestors;
  }

  boolean hasWork() {
    return members.values().stream()
        .anyMatch(member -> !member.ancestors().equals(member.table().holdings.ancestors()));
  }

  /** Call it before any table is changed. */
  void part() {
    for (Member child : members.values()) {
      Heritage heritage = child.table().holdings.heritage();
      if (heritage == null || staysJoined(child, heritage)) {
        continue;
      }
      StoredTable table = storedOf(child);
      heritage.ancestors().forEach(ancestor -> Ddl.disinherit(table, ancestor));
      heritage.borrowed().forEach(column -> Ddl.alter(table, "DROP " + Sql.quote(column)));
      child.table().holdings = child.table().holdings.inheriting(null);
    }
  }

  /** Call it once every table has its present columns. */
  void join() {
    for (Member child : members.values()) {
      if (child.ancestors().isEmpty() || child.table().holdings.heritage() != null) {
        continue;
      }
      StoredTable table = storedOf(child);
      Set<String> columns = new HashSet<>();
      table.storage().layout().storedColumns().forEach(column -> columns.add(column.name()));
      List<String> borrowed = new ArrayList<>();
      for (Name ancestor : child.ancestors()) {
        for (Layout.Column column :
            storedOf(memberOf(ancestor)).storage().layout().storedColumns()) {
          if (columns.add(column.name())) {
            Ddl.alter(table, "ADD %s %s".formatted(Sql.quote(column.name()), column.type()));
            borrowed.add(column.name());
          }
        }
        Ddl.inherit(table, ancestor);
      }
      child.table().holdings =
          child.table().holdings.inheriting(new Heritage(child.ancestors(), borrowed));
    }
  }

  private boolean staysJoined(Member child, Heritage heritage) {
    return heritage.ancestors().equals(child.ancestors())
        && keepsItsDefinition(child)
        && child.ancestors().stream().map(this::memberOf).allMatch(Inheritance::keepsItsDefinition);
  }

  private static boolean keepsItsDefinition(Member member) {
    Holdings holdings = member.table().holdings;
    Storage storage = holdings.storage();
    return storage != null
        && !storage.hidden()
        && member.layout().filter(storage.layout()::equals).isPresent()
        && holdings.lanes().stream()
            .allMatch(rows -> rows.end() == null && rows.fits(storage.layout()));
  }

  private Member memberOf(Name name) {
    return requireNonNull(members.get(name.toString()));
  }

  private StoredTable storedOf(Member member) {
    return new StoredTable(shop, requireNonNull(member.table().holdings.storage()));
  }
}
