package dev.tidemark.kafka;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;

/**
 * Tells from a lane's schemas which of its records may hold an excluded column. They know columns
 * only by name, so any column that the lane has lost may have been renamed to an excluded one, even
 * if another has taken its name since.
 */
final class LaneSchemas {
  /** Records that are older than any schema may have any column. */
  private static final Schema LOST = new Schema(1, 0, 0, "", Set.of(), Set.of());

  /** {@code early} are the table's columns, where its topic still has rows with others. */
  private record Schema(
      long seq, long earlySeq, long pos, String format, Set<String> columns, Set<String> early) {}

  /**
   * The lane's records below {@code cleanSeq}, or all of them if that is zero.
   *
   * @param format of the last of them; empty if it is not known
   */
  record Exposed(long cleanSeq, String format) {}

  private final SoughtLane lane;
  private final Set<String> former;
  private final List<Schema> schemas = new ArrayList<>();
  private final Set<String> suspects = new TreeSet<>();

  LaneSchemas(SoughtLane lane) {
    this.lane = lane;
    former = new HashSet<>(lane.former());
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
            record.path("early_seq").asLong(0),
            record.path("pos").asLong(),
            record.path("format").asString(),
            names(record),
            names(record.optional("early").orElse(record))));
  }

  private static Set<String> names(JsonNode shape) {
    return new LinkedHashSet<>(shape.path("columns").findValuesAsString("name"));
  }

  /** The table's captured columns over time, each in their order. */
  List<List<String>> shapes() {
    return shapes(schemas);
  }

  private static List<List<String>> shapes(List<Schema> schemas) {
    return schemas.stream()
        .filter(schema -> !schema.early().isEmpty())
        .map(schema -> List.copyOf(schema.early()))
        .toList();
  }

  /** Those that may be later than the columns which another lane got at {@code pos}. */
  List<List<String>> shapesSince(List<String> columns, long pos) {
    Predicate<Schema> matches =
        schema ->
            List.copyOf(schema.early()).equals(columns)
                || (schema.pos() > pos && schema.early().containsAll(columns));
    List<Schema> since = schemas.stream().dropWhile(matches.negate()).toList();
    return shapes(since.isEmpty() ? schemas : since);
  }

  /** Where it got its last columns. It must have a schema. */
  long reshapedPos() {
    Set<String> last = schemas.getLast().early();
    return schemas.get(after(schemas.size(), schema -> !schema.early().equals(last))).pos();
  }

  /** Learns what became of its columns after their table had left it. Follows the last add. */
  void consult(FormerColumns family) {
    if (lane.lineage().ended() && !schemas.isEmpty()) {
      suspects.addAll(family.amongLast(List.copyOf(schemas.getLast().columns()), reshapedPos()));
    } else if (!lane.former().isEmpty()) {
      List<List<String>> shapes = shapes();
      for (int index = 0; index < shapes.size() - 1; index++) {
        former.addAll(family.among(shapes.get(index), Long.MAX_VALUE));
      }
    }
  }

  /** The columns with which it ended, and that may since have been renamed to excluded ones. */
  List<String> suspects() {
    return List.copyOf(suspects);
  }

  Optional<Exposed> exposed() {
    if (schemas.isEmpty()) {
      return lane.seq() == 0 ? Optional.empty() : Optional.of(new Exposed(0, LOST.format()));
    }
    int bySchema = Math.max(after(schemas.size(), this::isExposed), afterLosses());
    int byCopy = Math.max(afterFormerNames(), afterHiddenLosses());
    int clean = Math.max(bySchema, byCopy);
    if (clean == 0) {
      return Optional.empty();
    }
    long cleanSeq = clean < schemas.size() ? schemas.get(clean).seq() : 0;
    if (byCopy > bySchema && clean < schemas.size()) {
      // If a TRUNCATE has emptied the topic since, that schema may be a repair's.
      cleanSeq = lane.firstSeq();
    }
    return Optional.of(new Exposed(cleanSeq, schemas.get(clean - 1).format()));
  }

  /** Whether a record in early with these columns must go. A stopped table's has no schema. */
  boolean exposesEarly(Set<String> columns, long seq, long pos) {
    int clean = afterFormerNames();
    int resumed = resumption();
    return !Collections.disjoint(columns, lane.excluded())
        || (seq <= lane.earlySeq() && !isKept(columns))
        || !Collections.disjoint(columns, suspects)
        || losesLater(columns, seq, pos)
        || ((pos <= lane.gapPos() || (resumed > 0 && seq < schemas.get(resumed).earlySeq()))
            && hasHeir(columns))
        || (!Collections.disjoint(columns, former)
            && clean > 0
            && (clean == schemas.size()
                || pos < schemas.get(clean).pos()
                || seq < schemas.get(clean).earlySeq()));
  }

  /** Whether the latest schema has all of these. */
  boolean isKept(Set<String> columns) {
    return !schemas.isEmpty() && schemas.getLast().columns().containsAll(columns);
  }

  private boolean isExposed(Schema schema) {
    return schema.equals(LOST) || !Collections.disjoint(schema.columns(), lane.excluded());
  }

  /** A topic is emptied before its own schema loses a column. */
  private int afterLosses() {
    int emptied = 0;
    for (int index = 1; index < schemas.size(); index++) {
      if (!schemas.get(index).columns().containsAll(schemas.get(index - 1).columns())) {
        emptied = index;
      }
    }
    return emptied;
  }

  /**
   * If only early loses a column, or a gap hides the loss, and its name comes back, a repair may
   * build on the old rows.
   */
  private int afterHiddenLosses() {
    int doubtful =
        after(
            schemas.size(),
            schema ->
                !schema.early().containsAll(schema.columns())
                    || (schema.pos() <= lane.gapPos() && hasHeir(schema.columns())));
    doubtful = Math.max(doubtful, after(resumption(), schema -> hasHeir(schema.columns())));
    if (doubtful <= afterLosses()) {
      return 0;
    }
    return latestCopy() >= doubtful ? latestCopy() : schemas.size();
  }

  /**
   * The index of the schema with which the lane went on after its latest gap, or else zero. Those
   * before it precede the gap, even if that begins at zero or they are of another history.
   */
  private int resumption() {
    return Math.max(0, after(schemas.size(), schema -> schema.pos() <= lane.gapEndPos()) - 1);
  }

  private boolean losesLater(Set<String> columns, long seq, long pos) {
    for (int index = 1; index < schemas.size(); index++) {
      Set<String> before = schemas.get(index - 1).early();
      Schema next = schemas.get(index);
      if ((pos <= next.pos() || seq < next.earlySeq())
          && columns.stream()
              .anyMatch(name -> before.contains(name) && !next.early().contains(name))) {
        return true;
      }
    }
    return false;
  }

  /** A column that some schema has under its own name was not renamed unseen. */
  private boolean hasHeir(Set<String> columns) {
    return lane.heirs().entrySet().stream()
        .filter(heirs -> !Collections.disjoint(heirs.getValue(), columns))
        .anyMatch(
            heirs -> after(schemas.size(), one -> one.columns().contains(heirs.getKey())) == 0);
  }

  /** The index of the schema with which the latest copy began. */
  private int latestCopy() {
    return after(schemas.size(), schema -> schema.seq() <= lane.firstSeq()) - 1;
  }

  /** Where a name has passed to another column, only the latest copy is known to be free of it. */
  private int afterFormerNames() {
    Set<String> taken = new HashSet<>(former);
    taken.removeIf(name -> !isKept(Set.of(name)));
    Predicate<Schema> hasTaken = schema -> !Collections.disjoint(schema.columns(), taken);
    int latestCopy = latestCopy();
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
