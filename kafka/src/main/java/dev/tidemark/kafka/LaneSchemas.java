package dev.tidemark.kafka;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;

/**
 * Tells from a lane's schemas which of its records may hold an excluded column. They know columns
 * only by name, so any column that the lane has lost may have been renamed to an excluded one.
 */
final class LaneSchemas {
  /** Records that are older than any schema may have any column. */
  private static final Schema LOST = new Schema(1, 0, "", Set.of());

  private record Schema(long seq, long pos, String format, Set<String> columns) {}

  /**
   * The lane's records below {@code cleanSeq}, or all of them if that is zero.
   *
   * @param format of the last of them; empty if it is not known
   */
  record Exposed(long cleanSeq, String format) {}

  private final SoughtLane lane;
  private final List<Schema> schemas = new ArrayList<>();

  LaneSchemas(SoughtLane lane) {
    this.lane = lane;
  }

  SoughtLane lane() {
    return lane;
  }

  /** Takes the lane's records in the schemas topic, oldest first. */
  void add(JsonNode record) {
    long seq = record.path("seq").asLong();
    if (schemas.isEmpty() && seq > 1) {
      schemas.add(LOST);
    }
    schemas.add(
        new Schema(
            seq,
            record.path("pos").asLong(),
            record.path("format").asString(),
            Set.copyOf(record.path("columns").findValuesAsString("name"))));
  }

  Optional<Exposed> exposed() {
    if (schemas.isEmpty()) {
      return lane.seq() == 0 ? Optional.empty() : Optional.of(new Exposed(0, LOST.format()));
    }
    int clean = Math.max(after(schemas.size(), this::isExposed), afterFormerNames());
    if (clean == 0) {
      return Optional.empty();
    }
    long cleanSeq = clean < schemas.size() ? schemas.get(clean).seq() : 0;
    return Optional.of(new Exposed(cleanSeq, schemas.get(clean - 1).format()));
  }

  /** Whether a record in early with these columns must go. A stopped table's has no schema. */
  boolean exposesEarly(Set<String> columns, long seq, long pos) {
    int clean = afterFormerNames();
    return !Collections.disjoint(columns, lane.excluded())
        || (seq <= lane.earlySeq() && !isKept(columns))
        || (!Collections.disjoint(columns, lane.former())
            && clean > 0
            && (clean == schemas.size() || pos < schemas.get(clean).pos()));
  }

  /** Whether the latest schema has all of these. */
  boolean isKept(Set<String> columns) {
    return !schemas.isEmpty() && schemas.getLast().columns().containsAll(columns);
  }

  private boolean isExposed(Schema schema) {
    return schema.equals(LOST)
        || !Collections.disjoint(schema.columns(), lane.excluded())
        || !isKept(schema.columns());
  }

  /** Where a name has passed to another column, only the latest copy is known to be free of it. */
  private int afterFormerNames() {
    Set<String> taken = new HashSet<>(lane.former());
    taken.removeIf(name -> !isKept(Set.of(name)));
    Predicate<Schema> hasTaken = schema -> !Collections.disjoint(schema.columns(), taken);
    int latestCopy = after(schemas.size(), schema -> schema.seq() <= lane.firstSeq()) - 1;
    if (latestCopy > 0 && schemas.get(latestCopy).seq() > 1) {
      return after(latestCopy, hasTaken) > 0 ? latestCopy : 0;
    }
    // A repair has built on the first copy, whose rows therefore still count.
    return !schemas.isEmpty() && hasTaken.test(schemas.getFirst()) ? schemas.size() : 0;
  }

  /** The index after the last schema below {@code end} that passes the test, or else zero. */
  private int after(int end, Predicate<Schema> test) {
    int index = end;
    while (index > 0 && !test.test(schemas.get(index - 1))) {
      index--;
    }
    return index;
  }
}
