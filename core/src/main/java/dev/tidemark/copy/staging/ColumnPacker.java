package dev.tidemark.copy.staging;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import dev.tidemark.bytes.Zstandard;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Puts a {@link PackedColumn} in place of a column's text where that is smaller in the end. Packing
 * is blind to values that repeat or follow one another, so the first time that a column can be
 * packed it is compressed both ways, and that decides for its later blocks.
 *
 * <p>An instance is for the blocks of one read, and is safe to share between threads.
 */
public final class ColumnPacker {
  /** By the number of a column's stream of text. */
  private final Map<Integer, Boolean> gainsByPacking = new ConcurrentHashMap<>();

  /** Changes the {@link ColumnStreams} and their lengths in place. */
  void pack(byte[] streams, int[] lengths, Zstandard zstandard) {
    ByteWriter packed = new ByteWriter(0);
    int from = lengths[0];
    int to = from;
    for (int stream = 2; stream < lengths.length; stream += 2) {
      Slice sizes = new Slice(streams, from, lengths[stream - 1]);
      Slice text = new Slice(streams, sizes.end(), lengths[stream]);
      packed.setLength(0);
      boolean gains =
          gainsByPacking.getOrDefault(stream, true)
              && PackedColumn.pack(sizes, text, packed)
              && gainsByPacking.computeIfAbsent(
                  stream,
                  _ -> compressed(packed.slice(), zstandard) <= compressed(text, zstandard));
      Slice kept = gains ? packed.slice() : text;
      System.arraycopy(streams, from, streams, to, sizes.length());
      System.arraycopy(kept.array(), kept.offset(), streams, to + sizes.length(), kept.length());
      lengths[stream] = kept.length();
      from = text.end();
      to += sizes.length() + kept.length();
    }
  }

  /** Returns the streams as they were dealt out, and corrects their lengths. */
  static byte[] unpack(byte[] streams, int[] lengths, int plainBytes) {
    ByteReader in = new ByteReader(Slice.of(streams));
    ByteWriter dealt = new ByteWriter(plainBytes);
    dealt.write(in.read(lengths[0]));
    for (int stream = 2; stream < lengths.length; stream += 2) {
      Slice sizes = in.read(lengths[stream - 1]);
      Slice kept = in.read(lengths[stream]);
      lengths[stream] = ColumnStreams.textBytes(sizes);
      dealt.write(sizes);
      if (kept.length() == lengths[stream]) {
        dealt.write(kept);
      } else {
        PackedColumn.unpack(sizes, kept, new Slice(dealt.array(), dealt.length(), lengths[stream]));
        dealt.setLength(dealt.length() + lengths[stream]);
      }
    }
    return dealt.array();
  }

  private static int compressed(Slice stream, Zstandard zstandard) {
    ByteWriter frame = new ByteWriter(0);
    zstandard.compress(stream, frame);
    return frame.length();
  }
}
