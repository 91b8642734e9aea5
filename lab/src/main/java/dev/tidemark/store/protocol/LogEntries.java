package dev.tidemark.store.protocol;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.Slice;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects one transaction's log entries into blocks, and reads them back.
 *
 * <pre>
 * change:  1 | definition's version | before | after
 * defined: 2 | cause | sealed JSON | fill
 * message: 3 | channel | content
 * </pre>
 */
public final class LogEntries {
  private static final int CHANGE = 1;
  private static final int DEFINED = 2;
  private static final int MESSAGE = 3;
  private static final int BLOCK_BYTES = 256 << 10;

  /** Receives entries. Slices are valid only during the call. */
  public interface Visitor {
    void change(long version, @Nullable Slice before, @Nullable Slice after);

    /** {@code fill} is what a rewrite put in a new column. */
    void defined(TableDefinition table, TableDefinition.Cause cause, @Nullable Slice fill);

    void message(String channel, Slice content);
  }

  private final List<Slice> blocks = new ArrayList<>();
  private ByteWriter out = new ByteWriter(512);
  private long blockedBytes;

  public void change(long version, @Nullable Slice before, @Nullable Slice after) {
    start(CHANGE);
    out.writeVarLong(version);
    out.writeSized(before);
    out.writeSized(after);
  }

  public void defined(TableDefinition table, TableDefinition.Cause cause, @Nullable Slice fill) {
    start(DEFINED);
    out.writeByte(Fields.code(cause));
    out.writeSized(Fields.sealed(table));
    out.writeSized(fill);
  }

  public void message(String channel, Slice content) {
    start(MESSAGE);
    out.writeSized(Slice.utf8(channel));
    out.writeSized(content);
  }

  public long bytes() {
    return blockedBytes + out.length();
  }

  /** The entries of each block. There is always one, though it may be empty. */
  public List<Slice> blocks() {
    List<Slice> all = new ArrayList<>(blocks);
    all.add(out.slice());
    return all;
  }

  public static void read(Slice entries, Visitor visitor) {
    ByteReader in = new ByteReader(entries);
    while (in.hasMore()) {
      switch (in.readByte()) {
        case CHANGE -> visitor.change(in.readVarLong(), in.readSized(), in.readSized());
        case DEFINED -> {
          TableDefinition.Cause cause = Fields.constant(in, TableDefinition.Cause.values());
          TableDefinition table = Fields.json(Fields.required(in), TableDefinition.class);
          visitor.defined(table, cause, in.readSized());
        }
        case MESSAGE -> visitor.message(Fields.required(in).text(), Fields.required(in));
        default -> throw new DamagedDataException("the store's log holds an unknown entry");
      }
    }
  }

  private void start(int kind) {
    if (out.length() >= BLOCK_BYTES) {
      blocks.add(out.slice());
      blockedBytes += out.length();
      out = new ByteWriter(BLOCK_BYTES + (BLOCK_BYTES >> 4));
    }
    out.writeByte(kind);
  }
}
