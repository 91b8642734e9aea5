package dev.tidemark.simulator;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.table.Attachment;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Description;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** A simulated table. A row is (chunk value, payload, extra columns); rows have hidden ids. */
final class Relation {
  final long id;
  final boolean indexed;
  boolean keyed;

  /** Whether its former key is still written as one, so that it can return with no rewrite. */
  boolean staysUnique;

  TableName name;
  int columns = 2;
  int renames;
  long file;
  boolean published;
  boolean usable = true;
  List<TableName> parents = List.of();
  Attachment attachment = Attachment.NONE;

  /** Whether a running pipeline was told of its name, and it has been logged since. */
  boolean announced;

  /** What a read that began now would see, and what the log says. */
  final Map<Long, Slice> visible = new TreeMap<>();

  final Map<Long, Slice> logged = new TreeMap<>();
  final Set<Long> lockedRows = new HashSet<>();
  int writers;
  boolean everWritten;

  /** They follow the other columns, and are in no image here. */
  final List<Column> secrets = new ArrayList<>();

  Relation(long id, TableName name, boolean keyed, boolean indexed) {
    this.id = id;
    file = id;
    this.name = name;
    this.keyed = keyed;
    this.indexed = indexed;
  }

  Relation copy() {
    Relation copy = new Relation(id, name, keyed, indexed);
    copy.columns = columns;
    copy.staysUnique = staysUnique;
    copy.secrets.addAll(secrets);
    copy.renames = renames;
    copy.file = file;
    copy.parents = parents;
    copy.attachment = attachment;
    copy.published = published;
    copy.usable = usable;
    copy.announced = announced;
    copy.everWritten = everWritten;
    copy.visible.putAll(logged);
    copy.logged.putAll(logged);
    return copy;
  }

  int layout() {
    return 1 + columns + 100 * renames;
  }

  Shape shape() {
    List<Column> all =
        IntStream.range(0, columns)
            .mapToObj(index ->
                new Column(
                    index + 1,
                    "c" + index + "_" + renames,
                    "bigint",
                    Column.Kind.INTEGER,
                    Column.Order.NUMBER,
                    !(keyed && index == 1),
                    List.of(),
                    null))
            .toList();
    List<List<Integer>> indexes = indexed ? List.of(List.of(0)) : List.of();
    return new Shape(name, id, layout(), all, keyed ? List.of(1) : List.of(), indexes)
        .withAttachment(attachment);
  }

  Description describe() {
    return usable
        ? new Description.Usable(shape())
        : new Description.Refused(name, "its log has no full images");
  }

  Map<Slice, Long> counts() {
    Map<Slice, Long> counts = new TreeMap<>();
    logged.values().forEach(image -> counts.merge(image, 1L, Long::sum));
    return counts;
  }
}
