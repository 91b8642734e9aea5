package dev.tidemark.simulator;

import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Arrival;
import dev.tidemark.source.Description;
import dev.tidemark.source.LogListener;
import java.util.function.Consumer;

/** The source's trigger for a table that takes a name. No writer may hold that table. */
final class ArrivalTrigger {
  /** The name has had a table since the first commit above {@code afterPos}. */
  record Announced(TableName table, int history, long afterPos) {}

  private ArrivalTrigger() {}

  /** What it logs if it cannot tell which table that is. */
  static Consumer<LogListener> fail(Database database) {
    database.world.count("arrival failed");
    long unknown = LogListener.UNKNOWN_RELATION;
    return log -> log.altered(unknown, Description.Refused.nameless(unknown, "failed"), true);
  }

  /** Publishes the table if it can be, and returns what is to be logged in the next commit. */
  static Consumer<LogListener> fire(Database database, Relation relation, Arrival.Past past) {
    relation.published = relation.usable;
    relation.announced = relation.published && database.anyStarted;
    if (database.anyStarted) {
      database.arrivals.add(
          new Announced(relation.name, database.histories.size() - 1, database.pos));
    }
    database.world.count("arrival " + (relation.published ? past : "refused"));
    database.world.trace(
        "%s arrives as %d after %d".formatted(relation.name, relation.id, database.pos));
    return Columns.of(relation).arrived(past);
  }
}
