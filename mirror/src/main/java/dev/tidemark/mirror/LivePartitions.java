package dev.tidemark.mirror;

import dev.tidemark.client.Cut;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The partitions that are exact at one cut. No kept table under a root may be one of them. A table
 * with no root does not count, as one that is detached from its root's topic is kept and goes on.
 */
final class LivePartitions {
  private final Map<String, TableId> byName = new HashMap<>();
  private final Map<String, TableId> byRelation = new HashMap<>();

  LivePartitions(List<TableId> tables) {
    for (TableId table : tables) {
      if (table.root() != null) {
        byName.put(table.name(), table);
        byRelation.put(table.relation(), table);
      }
    }
  }

  static LivePartitions at(Cut cut) {
    List<TableId> exact = new ArrayList<>();
    cut.tables()
        .forEach((name, position) -> {
          if (position.exact() && position.schema().isPresent()) {
            Name root = position.root().map(Name::of).orElse(null);
            exact.add(new TableId(name, position.schema().get().identity(), root));
          }
        });
    return new LivePartitions(exact);
  }

  /** One that may be the same table. */
  Optional<TableId> find(TableId kept) {
    return Stream.of(byName.get(kept.name()), byRelation.get(kept.relation()))
        .filter(Objects::nonNull)
        .filter(kept::mayBe)
        .findFirst();
  }
}
