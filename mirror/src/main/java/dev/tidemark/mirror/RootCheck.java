package dev.tidemark.mirror;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Looks at what a query of a root reads besides the rows of its live partitions. The source has
 * nothing to compare kept rows with, but none of them may stand for a table that it has.
 *
 * @param tables and {@code lost} are as in {@link Records}
 */
record RootCheck(Database database, Map<String, Records.Saved> tables, List<String> lost) {
  /** The tables that inherit from the root, and that the mirror does not have as its partitions. */
  private static final String STRANGERS =
      """
      SELECT inhrelid::regclass::text FROM pg_inherits WHERE inhparent = ?::regclass
        AND NOT EXISTS (SELECT FROM tidemark_mirror.tables WHERE relation = inhrelid)
        AND NOT EXISTS (SELECT FROM tidemark_mirror.dropped WHERE relation = inhrelid AND root = ?)
      """;

  private static final String KEPT =
      """
      SELECT name, identity, relation::text, inhparent IS NOT DISTINCT FROM ?::regclass
      FROM tidemark_mirror.dropped LEFT JOIN pg_inherits ON inhrelid = relation
      WHERE root = ? AND NOT (%s)
      """
          .formatted(Records.IS_LOST);

  private record Kept(TableId id, String storedAs, boolean inherits) {}

  List<String> flawsOf(String root) {
    Records.Saved saved = tables.get(root);
    if (saved == null || saved.holdings().storage() == null || lost.contains(root)) {
      return List.of("the mirror does not have " + root + " as a root");
    }
    Name name = Name.parse(root);
    List<String> flaws = new ArrayList<>();
    if (database.holds("EXISTS (SELECT FROM ONLY " + name.sql() + ")")) {
      flaws.add("the mirror's " + root + " has rows that are in none of its partitions");
    }
    for (String stranger : database.texts(STRANGERS, name.sql(), root)) {
      flaws.add(
          "the mirror's %s has the rows of %s, which is not one of its partitions"
              .formatted(root, stranger));
    }
    LivePartitions live = livePartitions();
    for (Kept kept :
        database.list(
            row ->
                new Kept(
                    new TableId(row.getString(1), row.getString(2), name),
                    row.getString(3),
                    row.getBoolean(4)),
            KEPT,
            name.sql(),
            root)) {
      if (!kept.inherits) {
        flaws.add("the mirror's %s lacks its kept partition %s".formatted(root, kept.storedAs));
      } else {
        live.find(kept.id)
            .ifPresent(same ->
                flaws.add(
                    "the mirror's %s has %s, which is a former copy of %s"
                        .formatted(root, kept.storedAs, same.name())));
      }
    }
    return flaws;
  }

  private LivePartitions livePartitions() {
    List<TableId> exact = new ArrayList<>();
    tables.forEach((name, table) -> {
      Storage storage = table.holdings().storage();
      if (table.status().exact() && storage != null && storage.layout().isOfATable()) {
        exact.add(new TableId(name, storage.layout().identity(), storage.parent()));
      }
    });
    return new LivePartitions(exact);
  }
}
