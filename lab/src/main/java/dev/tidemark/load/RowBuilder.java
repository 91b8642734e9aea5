package dev.tidemark.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.IntStream;

/** Writes one image at a time, straight to bytes, from a stream of numbers that a seed decides. */
final class RowBuilder {
  private static final long GOLDEN_GAMMA = 0x9E3779B97F4A7C15L;
  private static final byte[] DIGITS = "0123456789abcdef".getBytes(UTF_8);
  private static final List<Slice> DAYS =
      IntStream.range(0, 365)
          .mapToObj(day -> Slice.utf8(LocalDate.of(2026, 1, 1).plusDays(day).toString()))
          .toList();

  private final ByteWriter row = new ByteWriter(256);
  private final ByteWriter cell = new ByteWriter(128);
  private long state;
  private int keptBytes;

  /** Spreads the bits of a number; the finalizer of SplitMix64. */
  static long mix(long value) {
    long bits = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
    bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
    return bits ^ (bits >>> 31);
  }

  void begin(long seed) {
    state = mix(seed);
    row.setLength(0);
    keptBytes = 0;
  }

  /** Valid until the next {@link #begin}. */
  Slice image() {
    return new Slice(row.array(), 0, keptBytes);
  }

  int below(int limit) {
    return (int) (((next() >>> 32) * limit) >>> 32);
  }

  RowBuilder text(Slice text) {
    cell.write(text);
    return this;
  }

  RowBuilder oneOf(List<Slice> choices) {
    return text(choices.get(below(choices.size())));
  }

  RowBuilder number(long value) {
    if (value < 0) {
      cell.writeByte('-');
    }
    int width = 1;
    for (long rest = value / 10; rest != 0; rest /= 10) {
      width++;
    }
    return digits(Math.abs(value), width);
  }

  RowBuilder hex(int count) {
    byte[] target = cell.reserve(count);
    int start = cell.length();
    long bits = 0;
    for (int index = 0; index < count; index++) {
      bits = index % 16 == 0 ? next() : bits >>> 4;
      target[start + index] = DIGITS[(int) (bits & 15)];
    }
    cell.setLength(start + count);
    return this;
  }

  RowBuilder money(int cents) {
    return number(cents / 100).symbol('.').digits(cents % 100, 2);
  }

  RowBuilder date() {
    return oneOf(DAYS);
  }

  RowBuilder timestamp() {
    date().symbol(' ').digits(below(24), 2).symbol(':').digits(below(60), 2).symbol(':');
    // The last digit is never zero, because a source drops trailing zeros.
    digits(below(60), 2).symbol('.').digits(below(100_000), 5).digits(1 + below(9), 1);
    return symbol('+').digits(0, 2);
  }

  RowBuilder symbol(char symbol) {
    cell.writeByte(symbol);
    return this;
  }

  /** Ends the cell. */
  void end() {
    row.writeSized(cell.slice());
    cell.setLength(0);
    keptBytes = row.length();
  }

  /** Ends the cell, which one time in {@code odds} becomes NULL. */
  void endOrNull(int odds) {
    if (below(odds) == 0) {
      row.writeSized(null);
      cell.setLength(0);
    } else {
      end();
    }
  }

  private RowBuilder digits(long value, int width) {
    byte[] target = cell.reserve(width);
    int start = cell.length();
    long rest = value;
    for (int index = width - 1; index >= 0; index--, rest /= 10) {
      target[start + index] = DIGITS[(int) (rest % 10)];
    }
    cell.setLength(start + width);
    return this;
  }

  private long next() {
    state += GOLDEN_GAMMA;
    return mix(state);
  }
}
