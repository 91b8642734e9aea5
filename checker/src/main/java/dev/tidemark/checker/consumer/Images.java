package dev.tidemark.checker.consumer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.tidemark.checker.evidence.Appearance;
import dev.tidemark.checker.evidence.Digest;
import dev.tidemark.checker.evidence.Longs;
import dev.tidemark.checker.evidence.RowIdentity;
import java.io.ByteArrayOutputStream;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/** Builds the images of one Kafka record, cell by cell, in the order of their columns. */
final class Images {
  /** A row, by its identity and by what it adds to a digest. */
  record Image(long identity, Digest digest) {
    static final Image NONE = new Image(RowIdentity.NONE, Digest.ZERO);
  }

  private final boolean detailed;
  private final Consumer<String> references;
  private final Set<Appearance.Value> values = new HashSet<>();
  private final ByteArrayOutputStream encoded = new ByteArrayOutputStream();
  private final Longs ofRow = new Longs();
  private final Longs spelt = new Longs();
  private int pendingNulls;
  private long cells;

  /** Unless {@code detailed}, it works out identities alone. */
  Images(boolean detailed, Consumer<String> references) {
    this.references = references;
    this.detailed = detailed;
  }

  void addNull() {
    pendingNulls++;
  }

  /** Returns what the cell adds to its row's identity. */
  long add(String column, String kind, String text) {
    byte[] utf8 = text.getBytes(UTF_8);
    return add(column, kind, utf8, 0, utf8.length);
  }

  /** For a value of a type that its record names, and that the present schema need not have. */
  void addFormer(String column, String text) {
    byte[] utf8 = text.getBytes(UTF_8);
    addCell(column, utf8, 0, utf8.length);
  }

  long add(String column, String kind, byte[] utf8, int offset, int length) {
    if (detailed) {
      values.add(new Appearance.Value(column, kind));
    }
    return addCell(column, utf8, offset, length);
  }

  private long addCell(String column, byte[] utf8, int offset, int length) {
    if (detailed) {
      encode(utf8, offset, length);
      if (length > 0 && utf8[offset] == 0) {
        references.accept(new String(utf8, offset, length, UTF_8));
      }
    }
    long name = RowIdentity.column(column);
    long value = RowIdentity.value(utf8, offset, length);
    if (detailed) {
      ofRow.add(name);
      ofRow.add(value);
    }
    long cell = RowIdentity.mix(name, value);
    cells += cell;
    return cell;
  }

  /**
   * As the digest is defined: a NULL is a zero unless it trails, and a text follows its length plus
   * one.
   */
  private void encode(byte[] utf8, int offset, int length) {
    for (; pendingNulls > 0; pendingNulls--) {
      encoded.write(0);
    }
    int number = length + 1;
    for (; number > 0x7f; number >>>= 7) {
      encoded.write(number | 0x80);
    }
    encoded.write(number);
    encoded.write(utf8, offset, length);
  }

  /** Ends a row, after which the next may begin. */
  Image finish() {
    Digest digest = Digest.ZERO;
    if (detailed) {
      HashValue128 hash = Hashing.xxh3_128().hashBytesTo128Bits(encoded.toByteArray());
      digest = new Digest(hash.getMostSignificantBits(), hash.getLeastSignificantBits());
      encoded.reset();
      spelt.add(ofRow.size() / 2);
      for (int index = 0; index < ofRow.size(); index++) {
        spelt.add(ofRow.get(index));
      }
      ofRow.clear();
    }
    Image image = new Image(RowIdentity.row(cells), digest);
    cells = 0;
    pendingNulls = 0;
    return image;
  }

  Longs spelt() {
    return spelt;
  }

  Set<Appearance.Value> values() {
    return values;
  }
}
