package dev.tidemark.bytes;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A run of bytes that may be too long to hold plain, as a record can be many times the size of its
 * row. It is in pieces, each compressed or a view, and only one is open at a time. Any thread may
 * read it once nothing more is added.
 */
public final class PackedBytes {
  /**
   * A stretch of {@code stored}, which is a frame if {@code frameOf}, its plain size, is above
   * zero.
   */
  private record Piece(Slice stored, int frameOf, int from, int length) {
    Slice open() {
      Slice plain = frameOf > 0 ? Slice.of(Zstandard.decompress(stored, frameOf)) : stored;
      return new Slice(plain.array(), plain.offset() + from, length);
    }

    long heldBytes() {
      return frameOf > 0 ? (long) stored.length() * length / frameOf : length;
    }
  }

  private final List<Piece> pieces = new ArrayList<>(1);
  private int length;

  /** A view. */
  public static PackedBytes of(Slice plain) {
    PackedBytes bytes = new PackedBytes();
    bytes.add(new Piece(plain, 0, 0, plain.length()));
    return bytes;
  }

  public int length() {
    return length;
  }

  /** About what it takes in memory. */
  public long heldBytes() {
    return pieces.stream().mapToLong(Piece::heldBytes).sum();
  }

  /** Adds a compressed copy. */
  public void pack(Slice plain) {
    ByteWriter frame = new ByteWriter(0);
    try (Zstandard zstandard = new Zstandard()) {
      zstandard.compress(plain, frame);
    }
    add(new Piece(Slice.of(frame.toArray()), plain.length(), 0, plain.length()));
  }

  /** Copies no bytes. */
  public void append(PackedBytes more) {
    more.pieces.forEach(this::add);
  }

  /** Copies no bytes. */
  public PackedBytes range(long from, long count) {
    if (count < 0 || count > length - from) {
      throw new DamagedDataException("a field runs past the end of its record");
    }
    PackedBytes range = new PackedBytes();
    long at = 0;
    for (Piece piece : pieces) {
      int first = Math.clamp(from - at, 0, piece.length());
      int end = Math.clamp(from + count - at, 0, piece.length());
      range.add(new Piece(piece.stored(), piece.frameOf(), piece.from() + first, end - first));
      at += piece.length();
    }
    return range;
  }

  public void forEach(Consumer<Slice> sink) {
    pieces.forEach(piece -> sink.accept(piece.open()));
  }

  /** Gives the pieces in order, and lets go of each at once. */
  public void drain(Consumer<Slice> sink) {
    while (!pieces.isEmpty()) {
      sink.accept(pieces.removeFirst().open());
    }
    length = 0;
  }

  public boolean isInOnePiece() {
    return pieces.size() <= 1;
  }

  /** Throws if that is more than {@link HeapRoom} allows. */
  public Slice whole() {
    if (pieces.size() == 1) {
      return pieces.getFirst().open();
    }
    return Slice.of(toArray());
  }

  /** As {@link #whole}, but always a copy. */
  public byte[] toArray() {
    HeapRoom.requireForOpening(length);
    ByteWriter whole = new ByteWriter(length);
    forEach(whole::write);
    return whole.array();
  }

  /** By content. It opens both whole. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof PackedBytes that && whole().equals(that.whole());
  }

  @Override
  public int hashCode() {
    return length;
  }

  private void add(Piece piece) {
    if (piece.length() > 0) {
      pieces.add(piece);
      length = Math.addExact(length, piece.length());
    }
  }
}
