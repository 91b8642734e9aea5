package dev.tidemark.checker;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads the arrow format: an IPC stream of a schema and one batch. It follows Arrow's own spec. */
final class ArrowFormat {
  private static final int INT64 = 2;
  private static final int UTF8 = 5;
  private static final int BOOL = 6;
  private static final int STRUCT = 13;

  private final ByteBuffer stream;
  private final FlatTable batch;
  private final int bodyStart;
  private int nextBuffer;

  private ArrowFormat(ByteBuffer stream, FlatTable batch, int bodyStart) {
    this.stream = stream;
    this.batch = batch;
    this.bodyStart = bodyStart;
  }

  /** A message is a marker, the length of its metadata, the metadata, and its body. */
  static Decoded decode(byte @Nullable [] key, byte[] value) {
    ByteBuffer stream = ByteBuffer.wrap(value).order(ByteOrder.LITTLE_ENDIAN);
    FlatTable schema = FlatTable.at(stream, 8).table(2);
    int second = 8 + stream.getInt(4);
    FlatTable batch = FlatTable.at(stream, second + 8).table(2);
    ArrowFormat format = new ArrowFormat(stream, batch, second + 8 + stream.getInt(second + 4));
    Map<String, Vector> columns = new HashMap<>();
    for (FlatTable field : schema.tables(1)) {
      columns.put(field.text(0), format.vector(field));
    }
    Function<String, Vector> column =
        name ->
            Optional.ofNullable(columns.get(name))
                .orElseThrow(() -> new Malformed("it lacks " + name));
    List<Received> records = new ArrayList<>();
    for (int row = 0; row < batch.longOf(0); row++) {
      Fields fields = new Fields();
      fields.seq = column.apply("seq").number(row);
      fields.pos = column.apply("pos").number(row);
      fields.op = column.apply("op").text(row);
      fields.count = column.apply("count").number(row);
      fields.before = column.apply("before").identity(row);
      fields.after = column.apply("after").identity(row);
      fields.txid = column.apply("txid").number(row);
      fields.commitMicros = column.apply("ts").number(row);
      fields.origin = column.apply("origin").present(row) ? column.apply("origin").text(row) : null;
      fields.last = column.apply("last").text(row).equals("t");
      fields.exact = column.apply("exact").text(row).equals("t");
      records.add(fields.toReceived());
    }
    return new Decoded(records, key == null, false);
  }

  private Vector vector(FlatTable field) {
    int type = field.byteOf(2);
    Malformed.unless(
        Set.of(INT64, UTF8, BOOL, STRUCT).contains(type), "a column's type is unknown");
    ByteBuffer validity = buffer();
    ByteBuffer offsets = type == UTF8 ? buffer() : validity;
    ByteBuffer values = type == STRUCT ? validity : buffer();
    List<Vector> children = field.tables(5).stream().map(this::vector).toList();
    return new Vector(RowIdentity.column(field.text(0)), type, validity, offsets, values, children);
  }

  private ByteBuffer buffer() {
    int entry = batch.elements(2) + 2 * Long.BYTES * nextBuffer++;
    int start = bodyStart + Math.toIntExact(stream.getLong(entry));
    int end = start + Math.toIntExact(stream.getLong(entry + Long.BYTES));
    boolean compressed = batch.has(3) && end > start;
    byte[] bytes = new byte[end - start - (compressed ? Long.BYTES : 0)];
    stream.get(end - bytes.length, bytes);
    if (compressed && stream.getLong(start) >= 0) {
      bytes = Zstd.decompress(bytes, Math.toIntExact(stream.getLong(start)));
    }
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  private record Vector(
      long column,
      int type,
      ByteBuffer validity,
      ByteBuffer offsets,
      ByteBuffer values,
      List<Vector> children) {

    boolean present(int row) {
      return validity.capacity() == 0 || bit(validity, row);
    }

    long number(int row) {
      return present(row) ? values.getLong(Long.BYTES * row) : 0;
    }

    String text(int row) {
      if (type == UTF8) {
        int start = offsets.getInt(Integer.BYTES * row);
        int end = offsets.getInt(Integer.BYTES * (row + 1));
        return UTF_8.decode(values.slice(start, end - start)).toString();
      }
      return type == INT64 ? Long.toString(number(row)) : bit(values, row) ? "t" : "f";
    }

    long identity(int row) {
      if (!present(row)) {
        return RowIdentity.NONE;
      }
      long cells = 0;
      for (Vector cell : children) {
        cells += cell.present(row) ? RowIdentity.cell(cell.column, cell.text(row)) : 0;
      }
      return RowIdentity.row(cells);
    }

    private static boolean bit(ByteBuffer bits, int row) {
      return (bits.get(row / Byte.SIZE) >> (row % Byte.SIZE) & 1) != 0;
    }
  }
}
