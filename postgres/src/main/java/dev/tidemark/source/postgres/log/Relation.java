package dev.tidemark.source.postgres.log;

import dev.tidemark.model.table.Layout;
import dev.tidemark.model.table.Selection;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.LogExclusions;
import dev.tidemark.source.SourceAdmin.Problem;
import dev.tidemark.source.SourceOptions;
import dev.tidemark.source.postgres.catalog.CaptureProblems;
import dev.tidemark.source.postgres.catalog.GeneratedColumns;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A table as the log last described it, and which of its columns are captured.
 *
 * @param obstacle present if it is not included, or its rows may hold an excluded column under
 *     another name
 * @param revision of the exclusions by which this was decided
 */
@SuppressWarnings("ArrayRecordComponent")
record Relation(
    TableName name,
    List<Field> fields,
    int layout,
    boolean[] captured,
    Selection selection,
    Optional<Problem> obstacle,
    long revision) {
  record Field(String name, int typeId, int modifier) {
    /** Shares the name with the same column's other descriptions on this node. */
    Field {
      name = name.intern();
    }
  }

  /** {@code logged} are the exclusions of {@code options}. */
  static Relation of(
      int id,
      TableName name,
      List<Field> fields,
      SourceOptions options,
      LogExclusions logged,
      GeneratedColumns generatedColumns) {
    long relation = Integer.toUnsignedLong(id);
    boolean wanted = options.included().test(name) || logged.isWanted(relation, name);
    Set<String> withheld = generatedColumns.widen(logged.names(relation, name));
    boolean[] captured = new boolean[fields.size()];
    Layout layout = new Layout();
    for (int column = 0; column < captured.length; column++) {
      Field field = fields.get(column);
      captured[column] = !withheld.contains(field.name());
      if (captured[column]) {
        layout.add(field.name(), field.typeId(), field.modifier());
      }
    }
    Set<String> required = new HashSet<>(logged.required(relation, name));
    required.removeAll(generatedColumns.withoutInputs());
    Optional<Problem> obstacle =
        CaptureProblems.lostExclusion(name, fields.stream().map(Field::name).toList(), required);
    if (!wanted) {
      obstacle =
          Optional.of(new Problem(name + " is not included", "name it in source.include", false));
    } else if (!withheld.isEmpty() && logged.isDoubted(relation)) {
      obstacle =
          Optional.of(
              new Problem(
                  "an excluded column of " + name + " may have been renamed",
                  "the table will be read again",
                  false));
    }
    Selection selection =
        select(fields, withheld, generatedColumns.widen(logged.everListed(relation, name)));
    return new Relation(
        name, fields, layout.value(), captured, selection, obstacle, logged.revision());
  }

  private static Selection select(List<Field> fields, Set<String> withheld, Set<String> listed) {
    if (listed.isEmpty()) {
      return Selection.NONE;
    }
    List<Selection.Field> selected = new ArrayList<>();
    for (Field field : fields) {
      Selection.Standing standing = Selection.Standing.CAPTURED;
      if (listed.contains(field.name())) {
        standing =
            withheld.contains(field.name())
                ? Selection.Standing.EXCLUDED
                : Selection.Standing.RETURNED;
      } else if (withheld.contains(field.name())) {
        // Nobody has asked for rows without this column, so they must not pass for events.
        return Selection.NONE;
      }
      selected.add(new Selection.Field(field.name(), field.typeId(), field.modifier(), standing));
    }
    return new Selection(List.copyOf(selected));
  }
}
