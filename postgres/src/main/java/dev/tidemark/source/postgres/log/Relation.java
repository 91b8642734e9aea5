package dev.tidemark.source.postgres.log;

import dev.tidemark.model.table.Layout;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.gate.LogGates;
import dev.tidemark.source.gate.Passage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A table as the log last described it, and which of its columns its gate lets through.
 *
 * @param refusal if not null, none of its rows may pass
 * @param revision of the gates by which this was decided
 */
@SuppressWarnings("ArrayRecordComponent")
record Relation(
    TableName name,
    List<Field> fields,
    int layout,
    boolean[] captured,
    @Nullable String refusal,
    long revision) {

  record Field(String name, int typeId, int modifier) {
    /** Shares the name with the same column's other descriptions on this node. */
    Field {
      name = name.intern();
    }
  }

  static Relation of(int id, TableName name, List<Field> fields, LogGates gates) {
    Passage passage =
        gates.rows(Integer.toUnsignedLong(id), name, fields.stream().map(Field::name).toList());
    boolean[] captured = new boolean[fields.size()];
    Layout layout = new Layout();
    for (int column = 0; column < captured.length; column++) {
      Field field = fields.get(column);
      captured[column] = !passage.denied().contains(field.name());
      if (captured[column]) {
        layout.add(field.name(), field.typeId(), field.modifier());
      }
    }
    return new Relation(
        name, fields, layout.value(), captured, passage.refusal(), gates.revision());
  }
}
