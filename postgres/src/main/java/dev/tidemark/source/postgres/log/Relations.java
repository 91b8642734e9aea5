package dev.tidemark.source.postgres.log;

import dev.tidemark.model.table.TableName;
import dev.tidemark.source.gate.LogGates;
import dev.tidemark.source.gate.Occasion;
import dev.tidemark.source.gate.Passage;
import dev.tidemark.source.gate.TableColumns;
import dev.tidemark.source.postgres.catalog.Definition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The tables as the log has described them. One map serves all transactions: a table's columns
 * change only under an exclusive lock, and the server describes it again after every change and
 * every rollback of one.
 */
final class Relations {
  private final LogGates gates;
  private final Map<Integer, Relation> relations = new HashMap<>();

  Relations(LogGates gates) {
    this.gates = gates;
  }

  @Nullable Relation get(int id) {
    Relation known = relations.get(id);
    if (known != null && known.revision() != gates.revision()) {
      describe(id, known.name(), known.fields());
      return relations.get(id);
    }
    return known;
  }

  void describe(int id, TableName name, List<Relation.Field> fields) {
    relations.put(id, Relation.of(id, name, fields, gates));
  }

  /**
   * Follows a command as soon as it is read, as rows may follow in the same transaction. {@code
   * edit} is the one that this transaction has logged for the table.
   */
  Passage announced(DdlChange change, Occasion.@Nullable Edit edit) {
    Definition definition = change.definition();
    TableColumns table = definition == null ? null : definition.columns();
    if (table != null && change.cause() == DdlChange.Cause.GRANTS) {
      table = gates.withGrantsOf(table);
    }
    Relation written = relations.get((int) change.relation());
    if (written != null && (table == null || hides(table, written))) {
      gates.hidden(change.relation(), written.name());
    }
    if (table == null) {
      if (change.isDrop()) {
        relations.remove((int) change.relation());
        gates.dropped(change.relation());
      } else {
        gates.doubt(change.relation());
      }
      return Passage.WHOLE;
    }
    if (change.cause() == DdlChange.Cause.RENAMED) {
      gates.wasLeftOut(change.relation());
    }
    Occasion logged = change.isArrival() ? Occasion.Logged.ARRIVAL : Occasion.Logged.ALTERATION;
    Passage passage = gates.define(table, edit == null ? logged : edit);
    if (written != null) {
      // Before version 16, the server does not describe a table again when its schema is renamed.
      describe((int) change.relation(), table.name(), written.fields());
    }
    return passage;
  }

  private static boolean hides(TableColumns table, Relation written) {
    return !table.name().schema().equals(written.name().schema())
        || !table.names().containsAll(written.fields().stream().map(Relation.Field::name).toList());
  }
}
