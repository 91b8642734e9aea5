package dev.tidemark.simulator;

import dev.tidemark.model.table.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The drops of all histories. A restore can bring a table back, so it may have several. */
final class Drops {
  /** {@code alteredMicros} is the time of the name's last DDL before it, or negative. */
  record Drop(long relation, TableName table, int history, long pos, long alteredMicros) {}

  private final Database database;
  private final List<Drop> all = new ArrayList<>();

  Drops(Database database) {
    this.database = database;
  }

  /** The last commit has dropped it. */
  void add(Relation table, long alteredMicros) {
    all.add(new Drop(table.id, table.name, database.history(), database.pos, alteredMicros));
    database.world.trace(all.getLast());
  }

  /** Its latest in any history. */
  Optional<Drop> last(long relation) {
    return of(relation).reduce((_, later) -> later);
  }

  Optional<Drop> in(int history, long relation) {
    return of(relation).filter(drop -> isIn(history, drop)).findFirst();
  }

  /** The one that no restore has undone, even for a time. */
  Optional<Drop> lasting(long relation) {
    return last(relation)
        .filter(drop ->
            IntStream.rangeClosed(drop.history(), database.history())
                .allMatch(history -> isIn(history, drop)));
  }

  private boolean isIn(int history, Drop drop) {
    return database.makerOf(history, drop.pos()) == drop.history();
  }

  private Stream<Drop> of(long relation) {
    return all.stream().filter(drop -> drop.relation() == relation);
  }
}
