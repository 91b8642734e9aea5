package dev.tidemark.source.postgres.log;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.Image;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.SourceAdmin;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.postgres.catalog.CaptureProblems;
import dev.tidemark.source.postgres.connection.LogText;
import dev.tidemark.source.postgres.connection.Wire;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns {@code pgoutput}'s tuples into images as they come off the socket. */
final class RowDecoder {
  private static final int USUAL_BYTES = 64 << 10;

  /**
   * A change is held several times over on its way. One that does not fit would end every relay.
   */
  private static final long CHANGE_BYTES = Runtime.getRuntime().maxMemory() / 10;

  private final Wire wire;
  private final LogText text;
  private final Relations relations;

  private ByteWriter before = new ByteWriter(USUAL_BYTES);
  private ByteWriter after = new ByteWriter(USUAL_BYTES);

  /** Where each column's cell starts in {@link #before}, and where the last one ends. */
  private int[] cellStarts = new int[0];

  private boolean tooLarge;
  private boolean incomplete;
  private boolean badText;

  RowDecoder(Wire wire, LogText text, Relations relations) {
    this.text = text;
    this.wire = wire;
    this.relations = relations;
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
    if (cellStarts.length <= fields.size()) {
      cellStarts = new int[fields.size() + 1];
    }
  }

  /** Reads an insert, update or delete. One that cannot be delivered whole refuses its table. */
  void readChange(int type, TransactionBuffer transaction) {
    int id = wire.readInt();
    Relation relation = relations.get(id);
    if (relation == null) {
      throw new ImpasseException("pgoutput sent a row of a table that it has not described");
    }
    if (relation.refusal() != null) {
      transaction.addRefusal(id, relation.name(), relation.refusal());
      return;
    }
    tooLarge = false;
    badText = false;
    incomplete = type != 'I' && wire.readByte() != 'O';
    Slice oldRow = type == 'I' || incomplete ? null : readTuple(relation, before, false);
    Slice newRow = null;
    if (type != 'D' && !incomplete && !tooLarge) {
      wire.skip(1);
      newRow = readTuple(relation, after, oldRow != null);
    }
    if (badText) {
      transaction.addRefusal(
          id, relation.name(), CaptureProblems.reason(CaptureProblems.badText(relation.name())));
    } else if (tooLarge || incomplete) {
      TableName name = relation.name();
      SourceAdmin.Problem why =
          tooLarge ? CaptureProblems.rowTooLarge(name) : CaptureProblems.partialIdentity(name);
      transaction.addRefusal(id, name, CaptureProblems.reason(why));
    } else if (length(oldRow) + length(newRow) > CHANGE_BYTES) {
      SourceAdmin.Problem why = CaptureProblems.changeTooLarge(relation.name(), CHANGE_BYTES);
      transaction.addRefusal(id, relation.name(), CaptureProblems.reason(why));
    } else {
      transaction.addChange(id, relation.layout(), oldRow, newRow);
    }
    if (before.array().length + after.array().length > 16 * USUAL_BYTES) {
      before = new ByteWriter(USUAL_BYTES);
      after = new ByteWriter(USUAL_BYTES);
    }
  }

  private String readName() {
    return text.name(wire.readTerminated());
  }

  private void readValue(int length, ByteWriter image) {
    if (text instanceof LogText.Converted) {
      image.writeVarLong(length + 1L);
      wire.copy(length, image);
    } else {
      Slice value = text.toUtf8(wire.read(length));
      badText |= value == null;
      image.writeSized(value);
    }
  }

  private static int length(@Nullable Slice image) {
    return image == null ? 0 : image.length();
  }

  private Slice readTuple(Relation relation, ByteWriter image, boolean hasBefore) {
    boolean[] captured = relation.captured();
    if (wire.readShort() != captured.length) {
      throw new SourceException("pgoutput sent a row that does not fit " + relation.name());
    }
    image.setLength(0);
    int kept = 0;
    for (int column = 0; column < captured.length && !tooLarge; column++) {
      int kind = wire.readByte();
      int length = kind == 't' ? wire.readInt() : 0;
      if (!captured[column]) {
        wire.skip(length);
      } else if (kind == 'n') {
        image.writeByte(0);
      } else if (kind == 't' && length <= Image.MAX_BYTES - image.length()) {
        readValue(length, image);
        kept = image.length();
      } else if (kind == 't') {
        tooLarge = true;
      } else if (hasBefore) {
        // An out-of-line value that the update did not touch is sent in the old row only.
        int from = cellStarts[column];
        image.write(before.array(), from, cellStarts[column + 1] - from);
        kept = image.length();
      } else {
        incomplete = true;
      }
      tooLarge |= kept > Image.MAX_BYTES;
      if (!hasBefore) {
        cellStarts[column + 1] = image.length();
      }
    }
    return new Slice(image.array(), 0, kept);
  }
}
