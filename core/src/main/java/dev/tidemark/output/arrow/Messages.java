package dev.tidemark.output.arrow;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.Slice;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * The messages of an Arrow IPC stream, version 5.
 *
 * <pre>
 * stream  = schema message | batch message | batch body | end
 * message = 0xFFFFFFFF | length: 4 bytes, little-endian | FlatBuffer
 * end     = 0xFFFFFFFF | 0: 4 bytes
 * </pre>
 */
final class Messages {
  private static final int VERSION_5 = 4;
  private static final int SCHEMA = 1;
  private static final int RECORD_BATCH = 3;
  private static final int ZSTD = 1;
  private static final int PAIR_BYTES = 2 * Long.BYTES;

  /**
   * What a batch message says.
   *
   * @param nullCounts one for each column
   * @param buffers the offset in the body and the length of each buffer
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Layout(int rows, long[] nullCounts, long[] buffers, boolean compressed, long bodyBytes) {}

  private Messages() {}

  static Slice schema(List<Field> fields) {
    int maxBytes =
        128
            + Field.flatten(fields).stream()
                .mapToInt(field -> 96 + 3 * field.name().length())
                .sum();
    FlatWriter flat = new FlatWriter(maxBytes);
    FlatWriter.Table schema = flat.table(message(flat, SCHEMA, 0), 2, Integer.BYTES, -1);
    fields(flat, schema.field(1), fields);
    ByteWriter out = new ByteWriter(maxBytes);
    frame(out, flat.finish());
    return Slice.of(out.toArray());
  }

  static void writeBatch(ByteWriter out, Layout layout) {
    int columns = layout.nullCounts().length;
    int buffers = layout.buffers().length / 2;
    FlatWriter flat = new FlatWriter(192 + PAIR_BYTES * (columns + buffers));
    int header = message(flat, RECORD_BATCH, layout.bodyBytes());
    FlatWriter.Table batch = flat.table(header, 4, Long.BYTES, layout.compressed() ? -1 : 3);
    flat.setLong(batch.field(0), layout.rows());
    int nodes = flat.vector(batch.field(1), columns, PAIR_BYTES);
    for (int column = 0; column < columns; column++) {
      flat.setLong(nodes + PAIR_BYTES * column, layout.rows());
      flat.setLong(nodes + PAIR_BYTES * column + Long.BYTES, layout.nullCounts()[column]);
    }
    int places = flat.vector(batch.field(2), buffers, PAIR_BYTES);
    for (int index = 0; index < 2 * buffers; index++) {
      flat.setLong(places + Long.BYTES * index, layout.buffers()[index]);
    }
    if (layout.compressed()) {
      flat.setInt(flat.table(batch.field(3), 1, Integer.BYTES, -1).field(0), ZSTD);
    }
    frame(out, flat.finish());
  }

  static void writeEnd(ByteWriter out) {
    frame(out, Slice.utf8(""));
  }

  /** Returns the next message's FlatBuffer. */
  static Slice next(ByteReader in) {
    if (in.readInt() != -1) {
      throw new DamagedDataException("a record is not an Arrow stream");
    }
    return in.read(Integer.reverseBytes(in.readInt()));
  }

  /** Damage throws {@link IndexOutOfBoundsException} or {@link ArithmeticException}. */
  static Layout readBatch(Slice message) {
    ByteBuffer flat = bufferOf(message);
    int root = follow(flat, FlatWriter.ROOT);
    int batch = follow(flat, field(flat, root, 2));
    long[] nodes = pairs(flat, follow(flat, field(flat, batch, 1)));
    return new Layout(
        Math.toIntExact(flat.getLong(field(flat, batch, 0))),
        IntStream.range(0, nodes.length / 2).mapToLong(column -> nodes[2 * column + 1]).toArray(),
        pairs(flat, follow(flat, field(flat, batch, 2))),
        field(flat, batch, 3) != batch,
        flat.getLong(field(flat, root, 3)));
  }

  /** The fields of a schema message. Damage throws as in {@link #readBatch}. */
  static List<Field> readSchema(Slice message) {
    ByteBuffer flat = bufferOf(message);
    int schema = follow(flat, field(flat, follow(flat, FlatWriter.ROOT), 2));
    return readFields(flat, field(flat, schema, 1), true);
  }

  private static List<Field> readFields(ByteBuffer flat, int from, boolean outer) {
    int links = follow(flat, from);
    List<Field> fields = new ArrayList<>();
    for (int index = 1; index <= flat.getInt(links); index++) {
      int table = follow(flat, links + Integer.BYTES * index);
      int name = follow(flat, field(flat, table, 0));
      int code = flat.get(field(flat, table, 2));
      fields.add(
          new Field(
              UTF_8.decode(flat.slice(name + Integer.BYTES, flat.getInt(name))).toString(),
              Arrays.stream(Field.Type.values())
                  .filter(type -> type.code == code)
                  .findAny()
                  .orElseThrow(),
              flat.get(field(flat, table, 1)) != 0,
              outer ? readFields(flat, field(flat, table, 5), false) : List.of()));
    }
    return fields;
  }

  private static ByteBuffer bufferOf(Slice message) {
    return ByteBuffer.wrap(message.array(), message.offset(), message.length())
        .slice()
        .order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Returns where the link to the header goes. */
  private static int message(FlatWriter flat, int kind, long bodyBytes) {
    FlatWriter.Table message = flat.table(FlatWriter.ROOT, 4, Long.BYTES, -1);
    flat.setInt(message.field(0), VERSION_5);
    flat.setInt(message.field(1), kind);
    flat.setLong(message.field(3), bodyBytes);
    return message.field(2);
  }

  /** A field's own fields are name, nullable, type code, type, dictionary and children. */
  private static void fields(FlatWriter flat, int from, List<Field> fields) {
    int links = flat.vector(from, fields.size(), Integer.BYTES);
    for (int index = 0; index < fields.size(); index++) {
      Field field = fields.get(index);
      FlatWriter.Table table = flat.table(links + Integer.BYTES * index, 6, Integer.BYTES, 4);
      flat.string(table.field(0), field.name());
      flat.setInt(table.field(1), field.nullable() ? 1 : 0);
      flat.setInt(table.field(2), field.type().code);
      if (field.type() == Field.Type.INT64) {
        FlatWriter.Table integer = flat.table(table.field(3), 2, Integer.BYTES, -1);
        flat.setInt(integer.field(0), Long.SIZE);
        flat.setInt(integer.field(1), 1); // Signed.
      } else {
        flat.table(table.field(3), 0, Integer.BYTES, -1);
      }
      fields(flat, table.field(5), field.children());
    }
  }

  private static void frame(ByteWriter out, Slice message) {
    out.writeInt(-1);
    out.writeInt(Integer.reverseBytes(message.length()));
    out.write(message);
  }

  private static int follow(ByteBuffer flat, int link) {
    return link + flat.getInt(link);
  }

  /** The table's own start if the field is absent. */
  private static int field(ByteBuffer flat, int table, int index) {
    return table + flat.getShort(table - flat.getInt(table) + Short.BYTES * (2 + index));
  }

  private static long[] pairs(ByteBuffer flat, int vector) {
    long[] values =
        new long[2 * Objects.checkIndex(flat.getInt(vector), flat.limit() / PAIR_BYTES)];
    Arrays.setAll(values, index -> flat.getLong(vector + Integer.BYTES + Long.BYTES * index));
    return values;
  }
}
