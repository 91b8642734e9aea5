package dev.tidemark.copy.staging;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Packs the text of a column whose cells have a fixed layout, as numbers, times, UUIDs and codes
 * do. Among the cells of one length, few different bytes occur at each place. Those are the place's
 * alphabet, and a cell is stored as a number with one digit from each alphabet.
 *
 * <pre>
 * column   = varint length of the alphabets | alphabet of each place of each length | numbers
 * alphabet = its size less one: 1 byte | its bytes, rising
 * numbers  = for each length, and each stretch of places, each cell's number in the fewest bits
 * </pre>
 *
 * Lengths rise, and the cells of one length keep their order. A stretch ends where the next place
 * would give it more than {@link #MOST_VALUES}. The cells' lengths are stored apart.
 */
final class PackedColumn {
  /** Digits are taken from a fraction with this many bits, which leaves a byte above the point. */
  private static final int POINT = 56;

  /** Such a fraction is exact enough for this many. */
  private static final long MOST_VALUES = 1L << (POINT / 2);

  /** The length of a longer cell takes more than one byte. */
  private static final int LONGEST_CELL = 126;

  /** With fewer cells at a place on average, the alphabets cost more than they save. */
  private static final int LEAST_CELLS_PER_PLACE = 32;

  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final byte[] text;

  /** Where each cell begins in the text, with shorter cells first. */
  private final int[] starts;

  /** By length, the index in {@link #starts} of the first such cell. */
  private final int[] firsts = new int[LONGEST_CELL + 2];

  private PackedColumn(Slice lengths, Slice cells) {
    text = cells.array();
    starts = new int[lengths.length()];
    byte[] sizes = lengths.array();
    for (int at = lengths.offset(); at < lengths.end(); at++) {
      firsts[Math.max(1, sizes[at])]++;
    }
    for (int length = 1; length < firsts.length; length++) {
      firsts[length] += firsts[length - 1];
    }
    int[] next = firsts.clone();
    int start = cells.offset();
    for (int at = lengths.offset(); at < lengths.end(); at++) {
      int length = Math.max(0, sizes[at] - 1);
      starts[next[length]++] = start;
      start += length;
    }
  }

  /**
   * Appends the packed form, and returns whether the column has one that is shorter than its text.
   * The arguments are the column's two {@link ColumnStreams}.
   */
  static boolean pack(Slice lengths, Slice cells, ByteWriter out) {
    if (!hasFewPlaces(lengths, cells.length())) {
      return false;
    }
    int start = out.length();
    new PackedColumn(lengths, cells).write(out);
    if (out.length() - start >= cells.length()) {
      out.setLength(start);
    }
    return out.length() > start;
  }

  /** Undoes {@link #pack}, by filling {@code cells} in. */
  static void unpack(Slice lengths, Slice packed, Slice cells) {
    new PackedColumn(lengths, cells).read(new ByteReader(packed));
  }

  private static boolean hasFewPlaces(Slice lengths, int textBytes) {
    boolean[] occurs = new boolean[256];
    for (int at = lengths.offset(); at < lengths.end(); at++) {
      occurs[lengths.array()[at] & 0xFF] = true;
    }
    int places = 0;
    for (int size = 1; size < occurs.length; size++) {
      if (occurs[size] && size - 1 > LONGEST_CELL) {
        return false;
      }
      places += occurs[size] ? size - 1 : 0;
    }
    return places > 0 && places * LEAST_CELLS_PER_PLACE <= textBytes;
  }

  private void write(ByteWriter out) {
    ByteWriter alphabets = new ByteWriter(1024);
    ByteWriter numbers = new ByteWriter(4 * starts.length);
    byte[] digits = new byte[256];
    for (int length = 1; length <= LONGEST_CELL; length++) {
      if (firsts[length] == firsts[length + 1]) {
        continue;
      }
      int[] cells = Arrays.copyOfRange(starts, firsts[length], firsts[length + 1]);
      long[] words = new long[cells.length];
      int[] sums = new int[cells.length];
      long values = 1;
      long varying = 0;
      for (int place = 0; place < length; place++) {
        int shift = place % Long.BYTES * Byte.SIZE;
        varying = shift == 0 ? loadWords(cells, place, words) : varying;
        if ((varying >>> shift & 0xFF) == 0) {
          alphabets.writeByte(0);
          alphabets.writeByte(text[cells[0] + place]);
          continue;
        }
        int size = writeAlphabet(words, shift, digits, alphabets);
        if (values * size > MOST_VALUES) {
          writeNumbers(sums, values, numbers);
          values = 1;
        }
        values *= size;
        addDigits(words, shift, digits, size, sums);
      }
      writeNumbers(sums, values, numbers);
    }
    out.writeVarLong(alphabets.length());
    out.write(alphabets.slice());
    out.write(numbers.slice());
  }

  /**
   * Lays eight bytes of each cell side by side, from this place on, so that the passes over those
   * places need not look each cell up. Returns the bits in which they differ.
   */
  private long loadWords(int[] cells, int place, long[] words) {
    long first = wordAt(cells[0] + place);
    long varying = 0;
    for (int cell = 0; cell < cells.length; cell++) {
      words[cell] = wordAt(cells[cell] + place);
      varying |= first ^ words[cell];
    }
    return varying;
  }

  private long wordAt(int at) {
    return at <= text.length - Long.BYTES
        ? (long) WORD.get(text, at)
        : (long) WORD.get(Arrays.copyOfRange(text, at, at + Long.BYTES), 0);
  }

  /** Returns the alphabet's size, and leaves the digit for each of its bytes in {@code digits}. */
  private static int writeAlphabet(long[] words, int shift, byte[] digits, ByteWriter out) {
    boolean[] occurs = new boolean[256];
    for (long word : words) {
      occurs[(int) (word >>> shift) & 0xFF] = true;
    }
    byte[] alphabet = out.reserve(1 + occurs.length);
    int size = 0;
    for (int symbol = 0; symbol < occurs.length; symbol++) {
      if (occurs[symbol]) {
        digits[symbol] = (byte) size++;
        alphabet[out.length() + size] = (byte) symbol;
      }
    }
    alphabet[out.length()] = (byte) (size - 1);
    out.setLength(out.length() + 1 + size);
    return size;
  }

  private static void addDigits(long[] words, int shift, byte[] digits, int size, int[] sums) {
    // The compiler checks no index that is masked by the array's own length.
    int mask = digits.length - 1;
    for (int cell = 0; cell < words.length; cell++) {
      sums[cell] = sums[cell] * size + (digits[(int) (words[cell] >>> shift) & mask] & 0xFF);
    }
  }

  /** Lowest bit first. Sets the sums back to zero. */
  private static void writeNumbers(int[] sums, long values, ByteWriter out) {
    int width = width(values);
    int bytes = bytes(sums.length, width);
    byte[] target = out.reserve(bytes + Long.BYTES);
    int at = out.length();
    long bits = 0;
    int held = 0;
    for (int sum : sums) {
      bits |= (long) sum << held;
      held += width;
      WORD.set(target, at, bits);
      at += held >>> 3;
      bits >>>= held & ~7;
      held &= 7;
    }
    out.setLength(out.length() + bytes);
    Arrays.fill(sums, 0);
  }

  private void read(ByteReader in) {
    ByteReader alphabets = new ByteReader(in.read(in.readVarLong()));
    Slice[] ofPlace = new Slice[LONGEST_CELL];
    for (int length = 1; length <= LONGEST_CELL; length++) {
      if (firsts[length] == firsts[length + 1]) {
        continue;
      }
      int[] cells = Arrays.copyOfRange(starts, firsts[length], firsts[length + 1]);
      long[] fractions = new long[cells.length];
      for (int place = 0; place < length; place++) {
        ofPlace[place] = alphabets.read((alphabets.readByte() & 0xFF) + 1L);
        text[cells[0] + place] = ofPlace[place].array()[ofPlace[place].offset()];
      }
      // This settles each place that has only one byte.
      for (int start : cells) {
        System.arraycopy(text, cells[0], text, start, length);
      }
      for (int place = 0; place < length; ) {
        int end = place;
        long values = 1;
        while (end < length && values * ofPlace[end].length() <= MOST_VALUES) {
          values *= ofPlace[end++].length();
        }
        readFractions(in, values, fractions);
        for (; place < end; place++) {
          if (ofPlace[place].length() > 1) {
            takeDigits(fractions, ofPlace[place], cells, place);
          }
        }
      }
    }
  }

  /** Gives each number as a fraction of {@code values}, rounded up to just below the next. */
  private static void readFractions(ByteReader in, long values, long[] fractions) {
    int width = width(values);
    Slice numbers = in.read(bytes(fractions.length, width));
    byte[] padded = new byte[numbers.length() + Long.BYTES];
    System.arraycopy(numbers.array(), numbers.offset(), padded, 0, numbers.length());
    long unit = (1L << POINT) / values;
    long mask = (1L << width) - 1;
    for (int cell = 0, bit = 0; cell < fractions.length; cell++, bit += width) {
      long number = ((long) WORD.get(padded, bit >>> 3) >>> (bit & 7)) & mask;
      fractions[cell] = (number + 1) * unit - 1;
    }
  }

  private void takeDigits(long[] fractions, Slice alphabet, int[] cells, int place) {
    byte[] target = text;
    byte[] symbols = alphabet.array();
    int first = alphabet.offset();
    long size = alphabet.length();
    for (int cell = 0; cell < cells.length; cell++) {
      long fraction = fractions[cell] * size;
      target[cells[cell] + place] = symbols[first + (int) (fraction >>> POINT)];
      fractions[cell] = fraction & ((1L << POINT) - 1);
    }
  }

  private static int width(long values) {
    return Long.SIZE - Long.numberOfLeadingZeros(values - 1);
  }

  private static int bytes(int numbers, int width) {
    return Math.toIntExact(Math.ceilDiv((long) numbers * width, Byte.SIZE));
  }
}
