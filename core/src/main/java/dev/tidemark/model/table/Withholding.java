package dev.tidemark.model.table;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Which columns of one relation are kept out of Kafka, and why. A config knows only names, and
 * differs from node to node, so the catalog holds this for all of them.
 *
 * @param relation zero once the source has another history, in which only the names mean anything
 * @param version one more than that of the record which it replaces; zero if it is not stored
 * @param section what the section of exactly this {@code name} listed, sorted; null if none did
 * @param formerNames those whose {@code exclude_columns} it keeps
 * @param order the names of all its columns when the coordinator last looked
 * @param heirs by each column that was first seen when it was withheld, and the table had records
 *     already, the columns behind it. It may have been captured under one of their names.
 * @param upgrade null unless a release before 0.5.0, which kept no such record, captured the table
 */
public record Withholding(
    long relation,
    int version,
    TableName name,
    @Nullable List<String> section,
    List<TableName> formerNames,
    List<Withheld> columns,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> order,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Map<String, List<String>> heirs,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Upgrade upgrade) {
  /** As {@link Withheld#listedAs}, for a column that may be an excluded one under a new name. */
  public static final String UNSURE = "";

  public Withholding(
      long relation,
      int version,
      TableName name,
      @Nullable List<String> section,
      List<TableName> formerNames,
      List<Withheld> columns) {
    this(relation, version, name, section, formerNames, columns, List.of(), Map.of(), null);
  }

  /**
   * What stands in for the numbers that the earlier release did not record.
   *
   * @param emitted the columns of its last schema for the table
   * @param judged the numbers of the table's columns at the first look; empty until then
   */
  public record Upgrade(List<String> emitted, List<Integer> judged) {
    /** Later columns, and those of the first look, are followed by their numbers. */
    public boolean concerns(int number) {
      return number == 0
          || judged.isEmpty()
          || (number < Collections.max(judged) && !judged.contains(number));
    }
  }

  /**
   * One name of one column.
   *
   * @param number the source's id for the column, which survives a rename
   * @param listedAs the name in {@code exclude_columns} that caused this, which was the column's
   *     own or that of one that it is generated from. Null if Tidemark may not read the column.
   * @param untilPos zero while in force. After that it still holds for the log below this position.
   * @param generated whether {@code listedAs} names an input, and so was never this column's name
   * @param origin what {@code listedAs} was before the column was listed under a new name of its
   *     own. Null if it never was, or has been let in since.
   * @param dropped whether it ended only because its column was gone, which a failover or a restore
   *     can undo. While in force, whether that has happened.
   */
  public record Withheld(
      int number,
      String name,
      @Nullable String listedAs,
      long untilPos,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean generated,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String origin,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean dropped) {
    public Withheld(int number, String name, @Nullable String listedAs, long untilPos) {
      this(number, name, listedAs, untilPos, false, null, false);
    }

    public boolean holdsAbove(long pos) {
      return untilPos == 0 || untilPos > pos;
    }

    public boolean inForce() {
      return untilPos == 0;
    }

    /** Whether the listed column itself has, or has had, this other name. */
    @JsonIgnore
    public boolean isAlias() {
      return !generated && listedAs != null && !listedAs.equals(name) && !listedAs.equals(UNSURE);
    }

    /** Whether a listed column may have, or may have had, this name. */
    @JsonIgnore
    public boolean isSuspect() {
      return !generated && UNSURE.equals(listedAs);
    }

    public Withheld endedAt(long pos, boolean byDrop) {
      return new Withheld(number, name, listedAs, pos, generated, origin, byDrop);
    }

    /** As withheld for its own name's sake. */
    public Withheld listed() {
      String first = origin == null && (isAlias() || isSuspect()) ? listedAs : origin;
      return new Withheld(number, name, name, 0, false, generated ? null : first, false);
    }

    public Withheld withOrigin(@Nullable String other) {
      return new Withheld(number, name, listedAs, untilPos, generated, other, dropped);
    }
  }

  /**
   * The columns as other tables are judged by them. A name that was listed, and that its column has
   * lost before it was let in, also counts as what it was before that.
   */
  public List<Withheld> traces() {
    List<Withheld> traces = new ArrayList<>(columns);
    for (Withheld one : columns) {
      if (one.origin() != null && !(one.inForce() && one.name().equals(one.listedAs()))) {
        traces.add(
            new Withheld(
                one.number(),
                one.name(),
                one.origin(),
                one.untilPos(),
                one.generated(),
                null,
                one.dropped()));
      }
    }
    return traces;
  }

  public Withholding with(List<TableName> otherNames, List<Withheld> otherColumns) {
    return new Withholding(
        relation, version, name, section, otherNames, otherColumns, order, heirs, upgrade);
  }

  public Withholding with(Upgrade other) {
    return new Withholding(
        relation, version, name, section, formerNames, columns, order, heirs, other);
  }

  /** As the record that replaces this version. */
  public Withholding next() {
    return new Withholding(
        relation, version + 1, name, section, formerNames, columns, order, heirs, upgrade);
  }

  /** For a source whose ids mean other things now. */
  public Withholding withoutRelation() {
    return new Withholding(0, version, name, section, formerNames, columns, order, heirs, upgrade);
  }
}
