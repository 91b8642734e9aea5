package dev.tidemark.source.postgres.log;

import dev.tidemark.bytes.HeapRoom;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.postgres.catalog.CaptureProblems;
import dev.tidemark.source.postgres.connection.LogText;
import dev.tidemark.source.postgres.connection.Wire;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns {@code pgoutput}'s tuples into images as they come off the socket. */
final class RowDecoder {

  private final Wire wire;
  private final LogText text;
  private final Relations relations;

  private final TupleImage before;
  private final TupleImage after;

  RowDecoder(Wire wire, LogText text, Relations relations, Path spillDirectory) {
    this.text = text;
    this.wire = wire;
    this.relations = relations;
    before = new TupleImage(wire, text, spillDirectory);
    after = new TupleImage(wire, text, spillDirectory);
  }

  void readRelation() {
    int id = wire.readInt();
    TableName name = new TableName(readName(), readName());
    wire.skip(1);
    List<Relation.Field> fields = new ArrayList<>();
    for (int left = wire.readShort(); left > 0; left--) {
      wire.skip(1);
      fields.add(new Relation.Field(readName(), wire.readInt(), wire.readInt()));
    }
    relations.describe(id, name, fields);
  }

  /** Reads an insert, update or delete. One that cannot be delivered whole refuses its table. */
  void readChange(int type, int id, TransactionBuffer transaction) {
    Relation relation = relations.get(id);
    if (relation == null) {
      throw new ImpasseException("pgoutput sent a row of a table that it has not described");
    }
    if (relation.refusal() != null) {
      transaction.addRefusal(id, relation.name(), relation.refusal());
      return;
    }
    boolean hasOld = type != 'I';
    boolean hasNew = type != 'D';
    try (before;
        after) {
      boolean whole = !hasOld || (wire.readByte() == 'O' && readTuple(relation, before, null));
      if (whole && hasNew) {
        wire.skip(1);
        whole = readTuple(relation, after, hasOld ? before : null);
      }
      TableName name = relation.name();
      if (before.hasBadText() || after.hasBadText()) {
        transaction.addRefusal(id, name, CaptureProblems.badText(name).sentence());
      } else if (!whole) {
        transaction.addRefusal(id, name, CaptureProblems.partialIdentity(name).sentence());
      } else {
        Slice oldRow = hasOld ? image(id, relation, before, transaction) : null;
        Slice newRow = hasNew ? image(id, relation, after, transaction) : null;
        // The source keeps the change until a relay has room for it.
        HeapRoom.requireForRows(name, length(oldRow) + length(newRow));
        transaction.addChange(id, relation.layout(), oldRow, newRow);
      }
    }
  }

  private static Slice image(
      int id, Relation relation, TupleImage row, TransactionBuffer transaction) {
    return row.isLarge()
        ? row.image(relation.name(), piece -> transaction.addPiece(id, piece))
        : row.image();
  }

  private String readName() {
    return text.name(wire.readTerminated());
  }

  private static int length(@Nullable Slice image) {
    return image == null ? 0 : image.length();
  }

  /** Returns whether it has every captured value. */
  private boolean readTuple(Relation relation, TupleImage row, @Nullable TupleImage old) {
    boolean[] captured = relation.captured();
    if (wire.readShort() != captured.length) {
      throw ImpasseException.undecodable(
          "pgoutput sent a row that does not fit " + relation.name());
    }
    int cell = 0;
    for (boolean isCaptured : captured) {
      int kind = wire.readByte();
      int length = kind == 't' ? wire.readInt() : 0;
      if (!isCaptured) {
        wire.skip(length);
        continue;
      }
      if (kind == 'n') {
        row.addNull();
      } else if (kind == 't') {
        row.read(length);
      } else if (old != null) {
        // An out-of-line value that the update did not touch is sent in the old row only.
        row.addCellOf(old, cell);
      } else {
        return false;
      }
      cell++;
    }
    return true;
  }
}
