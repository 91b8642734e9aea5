package dev.tidemark.kafka.upgrade;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.merge.delivery.Destination;
import dev.tidemark.merge.delivery.Offsets;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Where the output of a commit ends. Since 0.6.0 that is stored as {@link Offsets}, and in 0.4.0
 * and 0.5.0 as:
 *
 * <pre>
 * body      = varint producers | varint producer id* | partition*
 * partition = sized topic | varint index | topic id: 4 bytes | varint offset
 * </pre>
 *
 * @param plain whether its owner wrote records outside transactions
 */
record OldOffsets(boolean plain, Offsets ends) {
  /** Of a release before 0.4.0, which saved none. */
  static final OldOffsets NONE =
      new OldOffsets(false, new Offsets(new TreeMap<>(), new TreeMap<>()));

  SortedMap<Destination, Offsets.Next> next() {
    return ends.next();
  }

  static OldOffsets decode(Slice sealed) {
    if (Envelope.version(sealed) > 1) {
      return new OldOffsets(false, Offsets.decode(sealed));
    }
    ByteReader in = new ByteReader(Envelope.open("a commit's offsets", 1, sealed));
    long producers = in.readVarLong();
    for (long left = producers; left > 0; left--) {
      in.readVarLong();
    }
    SortedMap<Destination, Offsets.Next> next = new TreeMap<>();
    while (in.hasMore()) {
      next.put(
          new Destination(requireNonNull(in.readSized()).text(), (int) in.readVarLong()),
          new Offsets.Next(in.readInt(), in.readVarLong()));
    }
    return new OldOffsets(producers > 0, new Offsets(next, new TreeMap<>()));
  }
}
