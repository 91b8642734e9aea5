package dev.tidemark.store.protocol;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.Slice;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Operations that commit together or not at all, kept in their wire form. Each sees the effect of
 * those before it. Slices are copied at once.
 *
 * <pre>
 * insert:  1 | relation | copies | image
 * update:  2 | relation | limit | terms | terms     terms = count, then column | kind | value
 * delete:  3 | relation | limit | terms
 * message: 4 | channel | content
 * define:  5 | sealed JSON
 * </pre>
 */
public final class Transaction {
  /** A limit that lets an update or delete take every matching row. */
  public static final long ALL = Long.MAX_VALUE;

  private static final int INSERT = 1;
  private static final int UPDATE = 2;
  private static final int DELETE = 3;
  private static final int MESSAGE = 4;
  private static final int DEFINE = 5;

  private final ByteWriter out = new ByteWriter(256);

  public Transaction insert(long relation, Slice image) {
    return insert(relation, image, 1);
  }

  /** The log shows each copy as a change of its own. */
  public Transaction insert(long relation, Slice image, long copies) {
    start(INSERT, relation, copies);
    out.writeSized(image);
    return this;
  }

  /** Changes at most {@code limit} matching rows. Which ones is the store's choice. */
  public Transaction update(long relation, List<Condition> where, List<Edit> edits, long limit) {
    start(UPDATE, relation, limit);
    writeConditions(where);
    out.writeVarLong(edits.size());
    edits.forEach(edit -> writeTerm(edit.column(), edit.adds() ? 1 : 0, edit.value()));
    return this;
  }

  /** Deletes at most {@code limit} matching rows. Which ones is the store's choice. */
  public Transaction delete(long relation, List<Condition> where, long limit) {
    start(DELETE, relation, limit);
    writeConditions(where);
    return this;
  }

  public Transaction message(String channel, Slice content) {
    out.writeByte(MESSAGE);
    out.writeSized(Slice.utf8(channel));
    out.writeSized(content);
    return this;
  }

  public Transaction truncate(long relation) {
    return define(new Operation.Truncate(relation));
  }

  public Transaction define(Operation.Define operation) {
    out.writeByte(DEFINE);
    out.writeSized(Fields.sealed(operation));
    return this;
  }

  /** The wire form. It must stay under {@link Wire#MAX_FRAME_BYTES}. */
  public Slice bytes() {
    return out.slice();
  }

  /** Empties the transaction, so that its buffer can be used again. */
  public void clear() {
    out.setLength(0);
  }

  /** Reads the next operation of a wire form. */
  public static Operation read(ByteReader in) {
    return switch (in.readByte()) {
      case INSERT -> {
        long relation = in.readVarLong();
        long copies = in.readVarLong();
        yield new Operation.Insert(relation, Fields.required(in), copies);
      }
      case UPDATE -> {
        long relation = in.readVarLong();
        long limit = in.readVarLong();
        yield new Operation.Update(relation, readConditions(in), readEdits(in), limit);
      }
      case DELETE -> {
        long relation = in.readVarLong();
        long limit = in.readVarLong();
        yield new Operation.Delete(relation, readConditions(in), limit);
      }
      case MESSAGE -> new Operation.Message(Fields.required(in).text(), Fields.required(in));
      case DEFINE -> Fields.json(Fields.required(in), Operation.Define.class);
      default -> throw new DamagedDataException("a transaction holds an unknown operation");
    };
  }

  private void start(int kind, long relation, long count) {
    out.writeByte(kind);
    out.writeVarLong(relation);
    out.writeVarLong(count);
  }

  private void writeConditions(List<Condition> where) {
    out.writeVarLong(where.size());
    where.forEach(term -> writeTerm(term.column(), Fields.code(term.comparison()), term.value()));
  }

  private void writeTerm(int column, int kind, @Nullable String value) {
    out.writeVarLong(column);
    out.writeByte(kind);
    out.writeSized(value == null ? null : Slice.utf8(value));
  }

  private static List<Condition> readConditions(ByteReader in) {
    List<Condition> where = new ArrayList<>();
    for (int left = Fields.small(in); left > 0; left--) {
      where.add(
          new Condition(
              Fields.small(in), Fields.constant(in, Condition.Comparison.values()), text(in)));
    }
    return where;
  }

  private static List<Edit> readEdits(ByteReader in) {
    List<Edit> edits = new ArrayList<>();
    for (int left = Fields.small(in); left > 0; left--) {
      edits.add(new Edit(Fields.small(in), in.readByte() != 0, text(in)));
    }
    return edits;
  }

  private static @Nullable String text(ByteReader in) {
    Slice value = in.readSized();
    return value == null ? null : value.text();
  }
}
