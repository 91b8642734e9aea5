package dev.tidemark.bytes;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A long run of bytes, held in compressed pieces. */
public final class PackedBytes {
  private record Piece(Slice frame, int plainBytes) {}

  private final List<Piece> pieces = new ArrayList<>();
  private int length;

  public int length() {
    return length;
  }

  public void append(Slice plain) {
    ByteWriter frame = new ByteWriter(0);
    try (Zstandard zstandard = new Zstandard()) {
      zstandard.compress(plain, frame);
    }
    pieces.add(new Piece(Slice.of(frame.toArray()), plain.length()));
    length = Math.addExact(length, plain.length());
  }

  /** Gives the pieces in order, and lets go of each at once. */
  public void drain(Consumer<Slice> sink) {
    while (!pieces.isEmpty()) {
      Piece piece = pieces.removeFirst();
      sink.accept(Slice.of(Zstandard.decompress(piece.frame(), piece.plainBytes())));
    }
    length = 0;
  }
}
