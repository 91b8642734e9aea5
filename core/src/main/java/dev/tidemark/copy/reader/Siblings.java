package dev.tidemark.copy.reader;

import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Session;
import dev.tidemark.source.Session.Listing;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Tells which tables in a table's topic may have taken its keys, by the source's present list. Any
 * other has equal keys by chance.
 */
final class Siblings {
  private final Session session;
  private final Capture own;
  private final Map<TableName, Listing> attached = new HashMap<>();
  private final Set<TableName> roots = new HashSet<>();

  /** The roots that the table has or had, and that are still there. */
  private final Set<TableName> ownRoots = new HashSet<>();

  Siblings(Session session, Capture own) {
    this.session = session;
    this.own = own;
    for (Listing table : session.list()) {
      if (!table.parents().isEmpty()) {
        attached.put(table.name(), table);
        roots.add(table.parents().getLast());
      }
    }
    formerRoot(own.placement()).ifPresent(ownRoots::add);
    presentRoot(own.placement()).ifPresent(ownRoots::add);
  }

  /**
   * A table that was attached later or renamed aside, or whose root was renamed, has no known root
   * once it has left. Then any partition with its columns counts.
   */
  List<Placement> among(List<Placement> tables) {
    List<Placement> inTopic =
        tables.stream().filter(other -> other.topic().equals(own.placement().topic())).toList();
    Set<TableName> kin = ownRoots.isEmpty() ? rootsWithOwnColumns(inTopic) : ownRoots;
    return inTopic.stream()
        .filter(other ->
            formerRoot(other).filter(kin::contains).isPresent()
                || presentRoot(other).filter(kin::contains).isPresent())
        .toList();
  }

  /**
   * Whether its rows may be restated. Those of a table that was detached, or has gone to another
   * root, would land on top of its successor's.
   */
  boolean holdsCurrentRows(Placement table) {
    return presentRoot(table)
        .filter(root -> formerRoot(table).orElse(root).equals(root))
        .isPresent();
  }

  boolean hasNoFormerRoot(Placement table) {
    return formerRoot(table).isEmpty();
  }

  private Set<TableName> rootsWithOwnColumns(List<Placement> tables) {
    Map<TableName, Long> samples = new HashMap<>();
    for (Placement table : tables) {
      Listing listed = attached.get(table.table());
      if (listed != null) {
        samples.put(listed.parents().getLast(), listed.relation());
      }
    }
    samples
        .values()
        .retainAll(
            session.shapes(List.copyOf(samples.values())).stream()
                .filter(own.shape()::resembles)
                .map(Shape::relation)
                .toList());
    return samples.keySet();
  }

  private Optional<TableName> presentRoot(Placement table) {
    return Optional.ofNullable(attached.get(table.table())).map(now -> now.parents().getLast());
  }

  /** Its root when it was placed, unless that has been renamed or dropped. */
  private Optional<TableName> formerRoot(Placement table) {
    return table.parents().isEmpty()
        ? Optional.empty()
        : Optional.of(table.parents().getLast()).filter(roots::contains);
  }
}
