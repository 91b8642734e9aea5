package dev.tidemark.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A FlatBuffers table, as Arrow's messages use. Damage throws {@link IndexOutOfBoundsException}.
 */
record FlatTable(ByteBuffer bytes, int start) {
  static FlatTable root(ByteBuffer bytes) {
    return new FlatTable(bytes, bytes.getInt(0));
  }

  boolean has(int field) {
    return place(field) != start;
  }

  int byteAt(int field) {
    return has(field) ? bytes.get(place(field)) : 0;
  }

  long longAt(int field) {
    return has(field) ? bytes.getLong(place(field)) : 0;
  }

  FlatTable table(int field) {
    return new FlatTable(bytes, follow(place(field)));
  }

  String text(int field) {
    return UTF_8.decode(vector(field, 1)).toString();
  }

  List<FlatTable> tables(int field) {
    int first = follow(place(field)) + Integer.BYTES;
    return IntStream.range(0, vector(field, Integer.BYTES).limit() / Integer.BYTES)
        .mapToObj(index -> new FlatTable(bytes, follow(first + Integer.BYTES * index)))
        .toList();
  }

  ByteBuffer vector(int field, int itemBytes) {
    int at = follow(place(field));
    return bytes
        .slice(at + Integer.BYTES, Math.multiplyExact(bytes.getInt(at), itemBytes))
        .order(bytes.order());
  }

  private int follow(int link) {
    return link + bytes.getInt(link);
  }

  /** The table's own start if the field is absent. */
  private int place(int field) {
    int layout = start - bytes.getInt(start);
    int slot = Short.BYTES * (2 + field);
    return slot < bytes.getShort(layout) ? start + bytes.getShort(layout + slot) : start;
  }
}
