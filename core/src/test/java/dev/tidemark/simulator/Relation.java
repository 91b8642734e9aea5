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
  /** The chunk value and the payload, which are never dropped. */
  static final int FIXED_COLUMNS = 2;

  record Field(int id, String name) {}

  final long id;
  final boolean indexed;
  boolean keyed;

  /** Whether its former key is still written as one, so that it can return with no rewrite. */
  boolean staysUnique;

  TableName name;
  final List<Field> fields = new ArrayList<>();

  /** The column of the index, if there is one. It goes with that column. */
  int indexedId = 1;

  private int lastId;
  private int renames;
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
    fields.add(newField());
    fields.add(newField());
  }

  Field newField() {
    lastId++;
    return new Field(lastId, "c" + lastId + "_" + renames);
  }

  void renameAll() {
    renames++;
    fields.replaceAll(field -> new Field(field.id, "c" + field.id + "_" + renames));
  }

  Relation copy() {
    Relation copy = new Relation(id, name, keyed, indexed);
    copy.fields.clear();
    copy.fields.addAll(fields);
    copy.indexedId = indexedId;
    copy.lastId = lastId;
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
    return fields.stream().map(Field::name).toList().hashCode() << 1 | 1;
  }

  Shape shape() {
    List<Column> all =
        IntStream.range(0, fields.size())
            .mapToObj(index ->
                new Column(
                    fields.get(index).id,
                    fields.get(index).name,
                    "bigint",
                    Column.Kind.INTEGER,
                    Column.Order.NUMBER,
                    !(keyed && index == 1),
                    List.of(),
                    null))
            .toList();
    int place = fields.stream().map(Field::id).toList().indexOf(indexedId);
    List<List<Integer>> indexes = indexed && place >= 0 ? List.of(List.of(place)) : List.of();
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
