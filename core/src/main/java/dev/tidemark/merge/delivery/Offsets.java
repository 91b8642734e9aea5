package dev.tidemark.merge.delivery;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Where a commit's output ends, and so where the tails after it begin.
 *
 * <pre>
 * body      = varint producers | varint producer id* | partition*
 * partition = sized topic | varint index | topic id: 4 bytes | varint offset
 * </pre>
 *
 * @param producers the ids under which those tails can have been written, the latest last. None if
 *     its owner kept to transactions; each offset then follows a commit marker.
 */
public record Offsets(List<Long> producers, SortedMap<Destination, Next> next) {
  private static final int VERSION = 1;

  /**
   * One partition's next offset.
   *
   * @param topicId a hash of the topic's id, as an offset means nothing in a topic that was made
   *     again; zero if it is not known
   */
  public record Next(int topicId, long offset) {
    static final Next START = new Next(0, 0);

    boolean isInTopicOf(Next other) {
      return topicId != 0 && topicId == other.topicId;
    }

    /** Whether the same topic is known to have come further than this. */
    boolean isBefore(Next other) {
      return isInTopicOf(other) && offset < other.offset;
    }
  }

  public byte[] encode() {
    ByteWriter out = new ByteWriter(16 + 48 * next.size());
    out.writeVarLong(producers.size());
    producers.forEach(out::writeVarLong);
    next.forEach((destination, at) -> {
      out.writeSized(Slice.utf8(destination.topic()));
      out.writeVarLong(destination.partition());
      out.writeInt(at.topicId());
      out.writeVarLong(at.offset());
    });
    return Envelope.seal(VERSION, out.slice());
  }

  public static Offsets decode(Slice sealed) {
    ByteReader in = new ByteReader(Envelope.open("a commit's offsets", VERSION, sealed));
    List<Long> producers = new ArrayList<>();
    for (long left = in.readVarLong(); left > 0; left--) {
      producers.add(in.readVarLong());
    }
    SortedMap<Destination, Next> next = new TreeMap<>();
    while (in.hasMore()) {
      next.put(
          new Destination(requireNonNull(in.readSized()).text(), (int) in.readVarLong()),
          new Next(in.readInt(), in.readVarLong()));
    }
    return new Offsets(producers, next);
  }
}
