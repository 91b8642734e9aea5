package dev.tidemark.checker.consumer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** A table in a FlatBuffer, the encoding of Arrow's metadata. Fields go by their number. */
record FlatTable(ByteBuffer bytes, int start) {
  /** The table that the offset at this place points to. */
  static FlatTable at(ByteBuffer bytes, int place) {
    return new FlatTable(bytes, place + bytes.getInt(place));
  }

  boolean has(int field) {
    return placeOf(field) != start;
  }

  int byteOf(int field) {
    return has(field) ? bytes.get(placeOf(field)) : 0;
  }

  long longOf(int field) {
    return has(field) ? bytes.getLong(placeOf(field)) : 0;
  }

  FlatTable table(int field) {
    return at(bytes, placeOf(field));
  }

  String text(int field) {
    return UTF_8.decode(bytes.slice(elements(field), length(field))).toString();
  }

  List<FlatTable> tables(int field) {
    List<FlatTable> tables = new ArrayList<>();
    while (tables.size() < length(field)) {
      tables.add(at(bytes, elements(field) + Integer.BYTES * tables.size()));
    }
    return tables;
  }

  /** Where a vector's first element is. */
  int elements(int field) {
    return table(field).start + Integer.BYTES;
  }

  private int length(int field) {
    return has(field) ? bytes.getInt(table(field).start) : 0;
  }

  private int placeOf(int field) {
    int directory = start - bytes.getInt(start);
    int entry = 2 * Short.BYTES + Short.BYTES * field;
    return start + (entry < bytes.getShort(directory) ? bytes.getShort(directory + entry) : 0);
  }
}
