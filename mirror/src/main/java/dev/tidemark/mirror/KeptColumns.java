package dev.tidemark.mirror;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * What is known of the columns of a kept partition. Each of the source's tables has column ids of
 * its own, so ids lead from a kept column to its root's only by way of a commit at which the table
 * stood under that root. Any other column can only be matched by its name, and is then neither
 * dropped nor changed.
 *
 * @param formerNames by column, the name that it had in the root at the mirror's last commit
 * @param doubtful names that the root has since taken from a column, and may have given to another
 */
record KeptColumns(Map<String, String> formerNames, Set<String> doubtful) {
  static final KeptColumns UNKNOWN = new KeptColumns(Map.of(), Set.of());

  /**
   * Empty if one of the table's columns cannot be found in the root, and is not known to have been
   * dropped there.
   *
   * @param ofRoot what has become of the root's columns since the last commit; empty if not known
   */
  Optional<Reshaping> toFit(Layout own, Layout to, Optional<Reshaping> ofRoot) {
    Map<String, String> rootNames = ofRoot.map(Reshaping::names).orElse(Map.of());
    Map<String, String> names = new HashMap<>();
    for (Layout.Column column : own.columns()) {
      String name = column.name();
      String former = formerNames.get(name);
      if (former != null && ofRoot.isPresent()) {
        Optional.ofNullable(rootNames.get(former)).ifPresent(next -> names.put(name, next));
      } else if (to.column(name).filter(match -> match.type().equals(column.type())).isPresent()
          && !doubtful.contains(name)
          && (formerNames.isEmpty() || !rootNames.containsValue(name))) {
        names.put(name, name);
      } else {
        return Optional.empty();
      }
    }
    own.laneColumn().ifPresent(old -> to.laneColumn().ifPresent(next -> names.put(old, next)));
    return Optional.of(new Reshaping(names, ofRoot.map(Reshaping::fills).orElse(Map.of())));
  }
}
