package dev.tidemark.kafka;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Finds the names that an excluded column may have in a topic which its table had left before the
 * column was renamed. That topic's schemas never show the rename, so those of the family's later
 * lanes are its witnesses. Schemas know columns only by name, so a name is suspected unless they
 * show that it cannot have become an excluded one.
 */
final class FormerColumns {
  private final List<LaneSchemas> witnesses;

  /** Chosen also among lanes with former names, whose schemas may be those of two tables. */
  private final List<LaneSchemas> widerWitnesses;

  FormerColumns(Collection<LaneSchemas> family) {
    witnesses = witnesses(family, lane -> lane.former().isEmpty());
    widerWitnesses = witnesses(family, lane -> !lane.excluded().isEmpty());
  }

  private static List<LaneSchemas> witnesses(
      Collection<LaneSchemas> family, Predicate<SoughtLane> eligible) {
    List<LaneSchemas> described =
        family.stream()
            .filter(one -> !one.shapes().isEmpty() && eligible.test(one.lane()))
            .toList();
    List<LaneSchemas> present =
        described.stream().filter(one -> !one.lane().lineage().ended()).toList();
    return present.isEmpty()
        ? described.stream().max(Comparator.comparingLong(LaneSchemas::reshapedPos)).stream()
            .toList()
        : present;
  }

  /**
   * Those of these columns, which a table of the family got at {@code pos}, that may be excluded
   * now.
   */
  Set<String> among(List<String> columns, long pos) {
    return suspectedBy(witnesses, columns, pos);
  }

  /** The same for the columns with which a lane ended. The wider witnesses can only add some. */
  Set<String> amongLast(List<String> columns, long pos) {
    Set<String> names = among(columns, pos);
    names.addAll(suspectedBy(widerWitnesses, columns, pos));
    return names;
  }

  private static Set<String> suspectedBy(
      List<LaneSchemas> witnesses, List<String> columns, long pos) {
    // A lane that never had them cannot tell a drop from a rename, so it is the last resort.
    List<LaneSchemas> informed =
        witnesses.stream().filter(one -> one.shapes().contains(columns)).toList();
    Set<String> names = new TreeSet<>();
    for (LaneSchemas witness : informed.isEmpty() ? witnesses : informed) {
      names.addAll(trace(witness.lane(), columns, witness.shapesSince(columns, pos)));
    }
    names.retainAll(columns);
    return names;
  }

  /** Follows the excluded names back through the witness's shapes, and on to these columns. */
  private static Set<String> trace(
      SoughtLane lane, List<String> columns, List<List<String>> since) {
    List<List<String>> shapes = new ArrayList<>(since);
    shapes.addFirst(columns);
    Set<String> names = new HashSet<>(lane.excluded());
    // These may have been excluded as they were renamed, which looks like a drop.
    Set<String> unseen = new HashSet<>(lane.excluded());
    for (int index = shapes.size() - 1; index > 0; index--) {
      List<String> before = shapes.get(index - 1);
      List<String> after = shapes.get(index);
      boolean mayHide = !unseen.isEmpty() && (index == 1 || !lane.lineage().alwaysExcluded());
      // A name that stays may have passed to a lost column too, if its own was dropped at once.
      if (mayHide || !Collections.disjoint(before, names) || !Collections.disjoint(after, names)) {
        names.addAll(lost(before, after));
      }
      before.forEach(unseen::remove);
      after.forEach(unseen::remove);
    }
    lane.heirs()
        .forEach((column, heirs) -> {
          if (shapes.stream().noneMatch(shape -> shape.contains(column))) {
            names.addAll(heirs);
          }
        });
    return names;
  }

  /** A new column comes last, so a name that has moved behind another may be a new column's. */
  private static Set<String> lost(List<String> before, List<String> after) {
    Set<String> lost = new HashSet<>(before);
    int place = -1;
    for (String name : after) {
      int next = before.indexOf(name);
      if (next <= place) {
        break;
      }
      place = next;
      lost.remove(name);
    }
    return lost;
  }
}
