package dev.tidemark.store.rows;

import static java.util.Objects.requireNonNull;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.Image;
import dev.tidemark.store.protocol.ColumnSpec;
import dev.tidemark.store.protocol.GeneratedRows;
import dev.tidemark.store.protocol.RowGenerator;
import dev.tidemark.store.protocol.StoreException;
import dev.tidemark.store.protocol.TableDefinition;
import dev.tidemark.store.protocol.TableSpec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A table's definition, and the keys of its rows.
 *
 * <pre>
 * storage: 8 bytes | index: 1 byte | ordered values | hash of the key, or else the image: 16 bytes
 * </pre>
 *
 * Index 0 is the primary: the key (whose entries have no hash), or else the first index, or else no
 * column at all. One row in 256 is also in a sample of each index, numbered 128 higher.
 */
public final class Table {
  static final int SAMPLE = 0x80;
  private static final int PREFIX_BYTES = Long.BYTES + 1;

  private final TableDefinition definition;
  private final List<List<Integer>> indexes = new ArrayList<>();
  private final Statistics statistics;

  public Table(TableDefinition definition, Statistics statistics) {
    this.definition = definition;
    this.statistics = statistics;
    if (keyed()) {
      indexes.add(spec().key());
    }
    indexes.addAll(spec().indexes());
    if (indexes.isEmpty()) {
      indexes.add(generatedRows() > 0 ? List.of(0) : List.of());
    }
  }

  public TableDefinition definition() {
    return definition;
  }

  public TableSpec spec() {
    return definition.spec();
  }

  public Statistics statistics() {
    return statistics;
  }

  public boolean keyed() {
    return !spec().key().isEmpty();
  }

  /** The columns of each index. */
  public List<List<Integer>> indexes() {
    return indexes;
  }

  public ColumnSpec column(int column) {
    if (column < 0 || column >= spec().columns().size()) {
      throw StoreException.invalid(this + " has no column number " + column);
    }
    return spec().columns().get(column);
  }

  /** Refuses an image that is not a row of this table, in the one form that a row has. */
  public void check(Slice image) {
    ByteReader in = new ByteReader(image);
    long shortestBytes = 0;
    long bytes = 0;
    for (ColumnSpec column : spec().columns()) {
      Slice cell = in.hasMore() ? in.readSized() : null;
      if (cell == null ? !column.nullable() : !Values.isValid(column.type(), cell)) {
        throw StoreException.invalid(
            "column %s of %s needs a valid %s".formatted(column.name(), this, column.type()));
      }
      int size = cell == null ? 0 : cell.length();
      bytes += size + Math.ceilDiv(Integer.SIZE - Integer.numberOfLeadingZeros(size + 1), 7);
      shortestBytes = cell == null ? shortestBytes : bytes;
    }
    if (shortestBytes != image.length() || image.length() > Image.MAX_BYTES) {
      throw StoreException.invalid("a row for " + this + " is too long, or ends in a NULL cell");
    }
  }

  /** A writer that holds the start of every key in the index. */
  public ByteWriter prefix(int index) {
    ByteWriter out = new ByteWriter(48);
    out.writeLong(definition.storage());
    out.writeByte(index);
    return out;
  }

  /** The start of the keys whose first columns have the values that this row has. */
  ByteWriter prefix(int index, List<Integer> columns, Slice image) {
    ByteWriter out = prefix(index);
    for (int column : columns) {
      Values.writeOrdered(out, column(column).type(), Image.cell(image, column));
    }
    return out;
  }

  public byte[] primaryKey(Slice image) {
    return keyed() ? prefix(0, spec().key(), image).toArray() : key(0, image, hash(image));
  }

  /** The row's key in each index, and then in each sample that it belongs to. */
  List<byte[]> keys(Slice image) {
    List<byte[]> keys = new ArrayList<>(indexes.size());
    HashValue128 hash;
    if (keyed()) {
      byte[] primary = primaryKey(image);
      keys.add(primary);
      hash = hash(new Slice(primary, PREFIX_BYTES, primary.length - PREFIX_BYTES));
    } else {
      hash = hash(image);
    }
    while (keys.size() < indexes.size()) {
      keys.add(key(keys.size(), image, hash));
    }
    if ((hash.getLeastSignificantBits() & 0xFF) == 0 && generatedRows() == 0) {
      for (int index = 0; index < indexes.size(); index++) {
        byte[] sample = keys.get(index).clone();
        sample[Long.BYTES] = (byte) (index | SAMPLE);
        keys.add(sample);
      }
    }
    return keys;
  }

  long generatedRows() {
    GeneratedRows generated = spec().generated();
    return generated == null ? 0 : generated.rows();
  }

  RowGenerator generator() {
    return new RowGenerator(requireNonNull(spec().generated()).seed());
  }

  /** The generated row that has this key, if there is one. */
  @Nullable Slice generatedAt(byte[] key) {
    if (generatedRows() == 0 || generatedId(key) < 1 || generatedId(key) > generatedRows()) {
      return null;
    }
    Slice row = generator().row(generatedId(key));
    return Arrays.equals(primaryKey(row), key) ? row : null;
  }

  /** The first column's value in a key of a generated table. */
  static long generatedId(byte[] key) {
    return ByteBuffer.wrap(key).getLong(PREFIX_BYTES + 1) ^ Long.MIN_VALUE;
  }

  /** The id of the first generated row at or above the key, or one past the last. */
  long firstGeneratedFrom(byte[] key) {
    RowGenerator generator = generator();
    long low = 1;
    long high = generatedRows() + 1;
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (Arrays.compareUnsigned(primaryKey(generator.row(middle)), key) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  @Override
  public String toString() {
    return spec().schema() + "." + spec().name();
  }

  private byte[] key(int index, Slice image, HashValue128 hash) {
    ByteWriter out = prefix(index, indexes.get(index), image);
    out.writeLong(hash.getMostSignificantBits());
    out.writeLong(hash.getLeastSignificantBits());
    return out.toArray();
  }

  private static HashValue128 hash(Slice bytes) {
    return Hashing.xxh3_128().hashBytesTo128Bits(bytes.array(), bytes.offset(), bytes.length());
  }
}
