package dev.tidemark.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads an Arrow IPC stream of one batch, in the four types that the arrow format uses. Arrow's own
 * library would make every consumer open up the JDK's internals and manage memory off the heap.
 */
final class ArrowRecord {
  private static final int INT64 = 2;
  private static final int UTF8 = 5;
  private static final int BOOL = 6;
  private static final int STRUCT = 13;
  private static final int MAX_PLAIN_BYTES = 256 << 20;
  private static final int MAX_DEPTH = 2;

  // Fields of Arrow's tables Message, Schema, Field and RecordBatch.
  private static final int HEADER = 2;
  private static final int BODY_LENGTH = 3;
  private static final int FIELDS = 1;
  private static final int NAME = 0;
  private static final int TYPE = 2;
  private static final int CHILDREN = 5;
  private static final int ROWS = 0;
  private static final int BUFFERS = 2;
  private static final int COMPRESSION = 3;

  private final ByteBuffer places;
  private final ByteBuffer body;
  private final boolean compressed;
  private long leftBytes = MAX_PLAIN_BYTES;

  private record Column(ByteBuffer present, IntFunction<Object> values) {}

  private ArrowRecord(FlatTable batch, ByteBuffer body) {
    places = batch.vector(BUFFERS, 2 * Long.BYTES);
    compressed = batch.has(COMPRESSION);
    this.body = body;
  }

  static Iterator<Json> read(byte[] value, String what) {
    return guarded(
        what,
        () -> {
          ByteBuffer in = ByteBuffer.wrap(value).order(ByteOrder.LITTLE_ENDIAN);
          FlatTable schema = message(in).table(HEADER);
          FlatTable message = message(in);
          FlatTable batch = message.table(HEADER);
          ArrowRecord record = new ArrowRecord(batch, take(in, message.longAt(BODY_LENGTH)));
          IntFunction<Map<String, Object>> rows = record.rows(schema.tables(FIELDS), 0);

          return IntStream.range(0, Math.toIntExact(batch.longAt(ROWS)))
              .mapToObj(row -> guarded(what, () -> new Json(rows.apply(row), what)))
              .iterator();
        });
  }

  private static <T> T guarded(String what, Supplier<T> reading) {
    try {
      return reading.get();
    } catch (IndexOutOfBoundsException
        | BufferUnderflowException
        | IllegalArgumentException
        | ArithmeticException
        | ZstdException e) {
      throw Json.damaged(what);
    }
  }

  private IntFunction<Map<String, Object>> rows(List<FlatTable> fields, int depth) {
    Objects.checkIndex(depth, MAX_DEPTH);
    RowMap.Names names = new RowMap.Names(fields.stream().map(field -> field.text(NAME)).toList());
    List<Column> columns = new ArrayList<>();
    for (FlatTable field : fields) {
      ByteBuffer present = nextBuffer();
      columns.add(new Column(present, values(field, depth)));
    }
    return row -> {
      @Nullable Object[] cells = new Object[columns.size()];
      for (int at = 0; at < cells.length; at++) {
        Column column = columns.get(at);
        if (column.present.limit() == 0 || bit(column.present, row)) {
          cells[at] = column.values.apply(row);
        }
      }
      return new RowMap(names, cells);
    };
  }

  private IntFunction<Object> values(FlatTable field, int depth) {
    int type = field.byteAt(TYPE);
    if (type == STRUCT) {
      return rows(field.tables(CHILDREN), depth + 1)::apply;
    }
    ByteBuffer values = nextBuffer();
    return switch (type) {
      case INT64 -> row -> values.getLong(Long.BYTES * row);
      case BOOL -> row -> bit(values, row);
      case UTF8 -> texts(values, nextBuffer());
      default -> throw new IllegalArgumentException("type " + type);
    };
  }

  private static IntFunction<Object> texts(ByteBuffer offsets, ByteBuffer text) {
    return row -> {
      int start = offsets.getInt(Integer.BYTES * row);
      int end = offsets.getInt(Integer.BYTES * (row + 1));
      Objects.checkFromToIndex(start, end, text.limit());
      return new String(text.array(), text.arrayOffset() + start, end - start, UTF_8);
    };
  }

  /** A compressed buffer that is not empty is its plain length, and then a Zstandard frame. */
  private ByteBuffer nextBuffer() {
    ByteBuffer stored = take(body.position(Math.toIntExact(places.getLong())), places.getLong());
    if (!compressed || stored.limit() == 0) {
      return stored;
    }
    byte[] plain = new byte[(int) Objects.checkIndex(stored.getLong(), leftBytes)];
    leftBytes -= plain.length;
    long size =
        Zstd.decompressByteArray(
            plain,
            0,
            plain.length,
            stored.array(),
            stored.arrayOffset() + Long.BYTES,
            stored.remaining());
    if (size != plain.length) {
      throw new IllegalArgumentException("a short buffer");
    }
    return ByteBuffer.wrap(plain).order(ByteOrder.LITTLE_ENDIAN);
  }

  private static FlatTable message(ByteBuffer in) {
    if (in.getInt() != -1) {
      throw new IllegalArgumentException("no Arrow message");
    }
    return FlatTable.root(take(in, in.getInt()));
  }

  private static ByteBuffer take(ByteBuffer in, long bytes) {
    ByteBuffer part =
        in.slice(in.position(), Math.toIntExact(bytes)).order(ByteOrder.LITTLE_ENDIAN);
    in.position(in.position() + part.limit());
    return part;
  }

  private static boolean bit(ByteBuffer bits, int row) {
    return (bits.get(row / Byte.SIZE) & (1 << (row % Byte.SIZE))) != 0;
  }
}
