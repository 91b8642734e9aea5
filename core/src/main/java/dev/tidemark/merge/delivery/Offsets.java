package dev.tidemark.merge.delivery;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Where a commit's output ends in each partition.
 *
 * <pre>
 * body      = partition*
 * partition = sized topic | varint index | topic id: 4 bytes | varint offset | varint seen - offset
 * </pre>
 */
public record Offsets(SortedMap<Destination, Next> next) {
  public static final int VERSION = 2;

  /**
   * One partition's next offset, which follows a commit's marker.
   *
   * @param topicId a hash of the topic's id, as an offset means nothing in a topic that was made
   *     again; zero if it is not known
   * @param seen a takeover has found that marker, and nothing committed from there up to this
   */
  public record Next(int topicId, long offset, long seen) {
    static final Next START = new Next(0, 0);

    public Next(int topicId, long offset) {
      this(topicId, offset, offset);
    }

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
    next.forEach((destination, at) -> {
      out.writeSized(Slice.utf8(destination.topic()));
      out.writeVarLong(destination.partition());
      out.writeInt(at.topicId());
      out.writeVarLong(at.offset());
      out.writeVarLong(at.seen() - at.offset());
    });
    return Envelope.seal(VERSION, out.slice());
  }

  public static Offsets decode(Slice sealed) {
    ByteReader in = new ByteReader(Envelope.open("a commit's offsets", VERSION, sealed));
    SortedMap<Destination, Next> next = new TreeMap<>();
    while (in.hasMore()) {
      var destination =
          new Destination(requireNonNull(in.readSized()).text(), (int) in.readVarLong());
      int topicId = in.readInt();
      long offset = in.readVarLong();
      next.put(destination, new Next(topicId, offset, offset + in.readVarLong()));
    }
    return new Offsets(next);
  }
}
