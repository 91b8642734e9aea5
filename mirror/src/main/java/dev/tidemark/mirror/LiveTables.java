package dev.tidemark.mirror;

import dev.tidemark.client.Cut;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** The tables that are exact at one cut. No kept table under a root may be one of them. */
final class LiveTables {
  private final int epoch;
  private final Map<String, TableId> byName = new HashMap<>();
  private final Map<String, TableId> byRelation = new HashMap<>();

  LiveTables(Cut cut) {
    epoch = cut.epoch();
    cut.tables()
        .forEach((name, position) -> {
          if (position.exact() && position.schema().isPresent()) {
            TableId table =
                new TableId(
                    name,
                    position.schema().get().identity(),
                    position.root().map(Name::of).orElse(null));
            byName.put(name, table);
            byRelation.put(table.relation(), table);
          }
        });
  }

  int epoch() {
    return epoch;
  }

  /** One that may be the same table. */
  Optional<TableId> find(TableId kept) {
    return Stream.of(byName.get(kept.name()), byRelation.get(kept.relation()))
        .filter(Objects::nonNull)
        .filter(kept::mayBe)
        .findFirst();
  }
}
