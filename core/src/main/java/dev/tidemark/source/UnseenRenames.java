package dev.tidemark.source;

import dev.tidemark.model.table.Withholding;
import dev.tidemark.model.table.Withholding.Upgrade;
import dev.tidemark.model.table.Withholding.Withheld;
import dev.tidemark.source.TableColumns.Member;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the columns that an excluded one may have been renamed to, between two histories of the
 * source, or during an upgrade from a release that recorded no ids. A restore keeps the order of
 * columns, a renamed one keeps its place, and a new one comes last. So if an excluded name has
 * passed to another column, the first now stands where no column of its name stood before.
 */
final class UnseenRenames {
  private UnseenRenames() {}

  /** {@code found} are the table's columns that are withheld by their names. */
  static List<Withheld> suspects(Withholding earlier, List<Withheld> found, TableColumns table) {
    List<String> excluded =
        earlier.columns().stream()
            .filter(old -> old.inForce() && old.listedAs() != null && !old.generated())
            .map(Withheld::name)
            .filter(earlier.order()::contains)
            .toList();
    List<String> now = table.names();
    return table.columns().stream()
        .filter(column -> found.stream().noneMatch(one -> one.name().equals(column.name())))
        .filter(column ->
            excluded.stream()
                .anyMatch(old -> mayHaveBeen(column.name(), old, earlier.order(), now)))
        .map(column -> new Withheld(column.number(), column.name(), Withholding.UNSURE, 0))
        .toList();
  }

  /**
   * The last schema does not say where the excluded columns stood. So any column that it lacks is
   * suspected, unless all that were known are still there, and it comes after them. One that it has
   * is suspected if it was altered and an excluded name may have changed hands too.
   */
  static List<Member> suspects(Upgrade upgrade, Set<String> listed, TableColumns table) {
    if (upgrade.emitted().containsAll(listed)) {
      return List.of();
    }
    Set<String> awaited = new HashSet<>(upgrade.emitted());
    awaited.addAll(listed);
    boolean settled =
        table.columns().stream()
                .filter(column -> listed.contains(column.name()) && !column.altered())
                .count()
            == listed.size();
    List<Member> suspects = new ArrayList<>();
    for (Member column : table.columns()) {
      if ((awaited.remove(column.name()) ? column.altered() && !settled : !awaited.isEmpty())
          && !column.silent()
          && upgrade.concerns(column.number())) {
        suspects.add(column);
      }
    }
    return suspects;
  }

  private static boolean mayHaveBeen(
      String column, String excluded, List<String> before, List<String> now) {
    return now.contains(excluded)
        ? precedes(now, column, excluded) != precedes(before, column, excluded)
        : !before.contains(column);
  }

  private static boolean precedes(List<String> order, String one, String other) {
    return order.subList(0, order.indexOf(other)).contains(one);
  }
}
