package dev.tidemark.model.table;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * What the source's catalog shows of everything that decides how a table's stored rows read. Two of
 * them, taken at different times, reveal a change that the log did not announce.
 *
 * @param file changes whenever the rows are written anew, as they are or otherwise
 * @param overflowFile changes with {@code file} unless the rows were kept as they are; zero if the
 *     table has none
 * @param fields one for each column of its {@link Shape}
 * @param facts hashes of other things that rows depend on. New ones do no harm.
 * @param labels those of every enum that the columns use
 * @param logging changes whenever the table's changes may have stayed out of the log; zero if that
 *     does not matter.
 * @param enums the labels that its {@link Shape} should list. They take no part in a comparison.
 * @param alteredBy zero unless a merger has worked it out from an earlier one, for the DDL of this
 *     transaction
 */
public record Fingerprint(
    long relation,
    long file,
    long overflowFile,
    List<Field> fields,
    List<Long> facts,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Label> labels,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long logging,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Enumeration> enums,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        long alteredBy) {

  /** Stands for a column that announced DDL has added or renamed. */
  private static final Field ANY_FIELD = new Field(-1, 0, false, 0);

  private static final Interner<Label> LABELS = new Interner<>();

  public Fingerprint {
    fields = new PackedFields(fields);
    labels = LABELS.intern(Objects.requireNonNullElse(labels, List.of()));
    enums = Objects.requireNonNullElse(enums, List.of());
  }

  public Fingerprint(
      long relation,
      long file,
      long overflowFile,
      List<Field> fields,
      List<Long> facts,
      List<Label> labels,
      long logging) {
    this(relation, file, overflowFile, fields, facts, labels, logging, List.of(), 0);
  }

  /** An enum's labels in their order, and the names of the columns of that type. */
  public record Enumeration(List<String> columns, List<String> labels) {
    public Enumeration {
      labels = Column.LABELS.intern(labels);
    }
  }

  /**
   * One label of an enum.
   *
   * @param identity a hash of its id and text
   * @param version changes when it is renamed, even back again, or given another place.
   * @param place a hash of its place in the order, which may change to make room for a new label
   */
  public record Label(long identity, long version, long place) {}

  /**
   * One column.
   *
   * @param identity a hash of its place, name and type; zero as {@link #retyped} leaves it
   * @param version changes whenever anything about it does
   * @param filled whether rows older than the column read as its default
   * @param unlimited as {@code identity}, but without a limit on the type's length or precision;
   *     zero if the type has none to lift
   */
  public record Field(
      long identity,
      long version,
      boolean filled,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long unlimited) {

    private boolean readsAs(Field older) {
      return identity == older.identity
          || older.equals(ANY_FIELD)
          || (unlimited != 0 && (unlimited == older.unlimited || older.identity == 0));
    }
  }

  /** All that a later comparison needs. */
  public Fingerprint withoutEnums() {
    return new Fingerprint(relation, file, overflowFile, fields, facts, labels, logging);
  }

  /** The shape with the further labels that this has found. */
  public Shape addLabelsTo(Shape shape) {
    Map<String, List<String>> byColumn = new HashMap<>();
    enums.forEach(type -> type.columns.forEach(name -> byColumn.put(name, type.labels)));
    return shape.withLabelsOf(
        shape.columns().stream()
            .map(column -> column.withLabels(byColumn.getOrDefault(column.name(), List.of())))
            .toList());
  }

  /** For comparing across a stretch in which changes are known to have stayed out of the log. */
  public Fingerprint acrossAGap() {
    return new Fingerprint(relation, file, overflowFile, fields, facts, labels, 0);
  }

  /**
   * After the log has announced a shape that continues the old one. For a field that has no {@code
   * unlimited}, only the log can tell that no more than its limit has changed.
   */
  public Fingerprint retyped(Shape old, Shape next) {
    List<Field> kept = new ArrayList<>(fields);
    for (int index = 0; index < Math.min(kept.size(), old.columns().size()); index++) {
      Field field = kept.get(index);
      if (field.unlimited == 0
          && !old.columns().get(index).type().equals(next.columns().get(index).type())) {
        kept.set(index, new Field(0, field.version, field.filled, 0));
      }
    }
    return new Fingerprint(
        relation, file, overflowFile, kept, facts, labels, logging, List.of(), alteredBy);
  }

  /** After the log has announced that this transaction only added, dropped and renamed columns. */
  public Fingerprint altered(Shape old, Shape next, long txid) {
    List<Field> kept = new ArrayList<>();
    for (Column column : next.columns()) {
      int place = old.placeOf(column.id());
      boolean isKnown =
          place >= 0
              && place < fields.size()
              && old.columns().get(place).name().equals(column.name());
      kept.add(isKnown ? fields.get(place) : ANY_FIELD);
    }
    return new Fingerprint(
        relation, file, overflowFile, kept, facts, labels, logging, List.of(), txid);
  }

  /** Whether rows that no logged change has touched are sure to read as they did then. */
  public boolean continues(Fingerprint older) {
    // A dropped column takes the facts of its type with it. Any other change brings a new one.
    if (relation != older.relation
        || (older.logging != 0 && logging != older.logging)
        || fields.size() < older.fields.size()
        || !(keepsFactsAndLabels(older)
            || (older.alteredBy != 0 && older.keepsFactsAndLabels(this)))) {
      return false;
    }
    boolean moved = file != older.file;
    boolean mayBeConverted = moved && (overflowFile == 0 || overflowFile != older.overflowFile);
    for (int index = 0; index < older.fields.size(); index++) {
      Field was = older.fields.get(index);
      Field now = fields.get(index);
      if (!now.readsAs(was) || (mayBeConverted && now.version != was.version)) {
        return false;
      }
    }
    // A move writes a new column's default into the rows, and leaves no other trace of it.
    return fields.subList(older.fields.size(), fields.size()).stream()
        .noneMatch(added -> added.filled || moved);
  }

  private boolean keepsFactsAndLabels(Fingerprint older) {
    Set<Long> known = new HashSet<>(facts);
    known.add(logging);
    Map<Long, Label> byIdentity = new HashMap<>();
    for (Label label : labels) {
      known.add(label.version);
      byIdentity.put(label.identity, label);
    }
    return known.containsAll(older.facts)
        && older.labels.stream()
            .allMatch(was -> {
              Label now = byIdentity.get(was.identity);
              return now != null && (now.version == was.version || now.place != was.place);
            });
  }
}
