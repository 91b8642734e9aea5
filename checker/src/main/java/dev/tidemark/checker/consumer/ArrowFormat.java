package dev.tidemark.checker.consumer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import dev.tidemark.checker.evidence.Alter;
import dev.tidemark.checker.evidence.Received;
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
  static Decoded decode(byte @Nullable [] key, byte[] value, Images images) {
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
    Vector seq = column.apply("seq");
    Vector pos = column.apply("pos");
    Vector op = column.apply("op");
    Vector count = column.apply("count");
    Vector before = column.apply("before");
    Vector after = column.apply("after");
    Vector txid = column.apply("txid");
    Vector ts = column.apply("ts");
    Vector origin = column.apply("origin");
    Vector last = column.apply("last");
    Vector exact = column.apply("exact");
    int rows = Math.toIntExact(batch.longOf(0));
    List<Received> records = new ArrayList<>(rows);
    for (int row = 0; row < rows; row++) {
      Fields fields = new Fields();
      fields.seq = seq.number(row);
      fields.pos = pos.number(row);
      fields.op = op.text(row);
      fields.count = count.number(row);
      fields.before = before.image(row, images);
      fields.after = after.image(row, images);
      fields.txid = txid.number(row);
      fields.commitMicros = ts.number(row);
      fields.origin = origin.present(row) ? origin.text(row) : null;
      fields.last = last.flag(row);
      fields.exact = exact.flag(row);
      records.add(fields.toReceived());
    }
    boolean alters = records.stream().anyMatch(Received::alters);
    Malformed.unless(!alters || rows == 1, "an alter shares its batch");
    Alter alter =
        alters ? Alter.of(JsonFormat.PARSERS.readTree(column.apply("alter").text(0))) : null;
    return new Decoded(
        "arrow", records, images.values(), key == null, false, images.spelt(), alter);
  }

  private Vector vector(FlatTable field) {
    int type = field.byteOf(2);
    Malformed.unless(
        Set.of(INT64, UTF8, BOOL, STRUCT).contains(type), "a column's type is unknown");
    ByteBuffer validity = buffer();
    ByteBuffer offsets = type == UTF8 ? buffer() : validity;
    ByteBuffer values = type == STRUCT ? validity : buffer();
    List<Vector> children = field.tables(5).stream().map(this::vector).toList();
    return new Vector(field.text(0), type, validity, offsets, values, children);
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
      String name,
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

    boolean flag(int row) {
      return bit(values, row);
    }

    String text(int row) {
      return new String(
          values.array(), values.arrayOffset() + start(row), start(row + 1) - start(row), UTF_8);
    }

    private int start(int row) {
      return offsets.getInt(Integer.BYTES * row);
    }

    Images.Image image(int row, Images images) {
      if (!present(row)) {
        return Images.Image.NONE;
      }
      children.forEach(cell -> cell.addTo(images, row));
      return images.finish();
    }

    private void addTo(Images images, int row) {
      if (!present(row)) {
        images.addNull();
      } else if (type == UTF8) {
        images.add(
            name,
            "text",
            values.array(),
            values.arrayOffset() + start(row),
            start(row + 1) - start(row));
      } else if (type == INT64) {
        images.add(name, "integer", Long.toString(number(row)));
      } else {
        images.add(name, "boolean", flag(row) ? "t" : "f");
      }
    }

    private static boolean bit(ByteBuffer bits, int row) {
      return (bits.get(row / Byte.SIZE) >> (row % Byte.SIZE) & 1) != 0;
    }
  }
}
