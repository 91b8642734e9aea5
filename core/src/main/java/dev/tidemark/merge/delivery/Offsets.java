package dev.tidemark.merge.delivery;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Where a commit's output ends in each partition, and which of it is parked. Numbers are varints
 * unless a width is given.
 *
 * <pre>
 * body      = partitions | partition* | backlog* | stray*
 * partition = sized topic | index | topic id: 4 | offset | seen - offset | flags: 1 | elections
 * flags     = 1 if released, plus 2 if expired, plus 4 if it follows a record
 * backlog   = sized topic | index | sized table | from | end | bytes | sized reason
 * stray     = sized empty topic | 0 | from | end
 * </pre>
 *
 * @param strays the first offset and the end of each stretch of parked records that is part of no
 *     backlog. A late marker has committed those, and their owner has not.
 */
public record Offsets(
    SortedMap<Destination, Next> next,
    SortedMap<Track, Backlog> backlogs,
    SortedMap<Long, Long> strays) {
  public static final int VERSION = 2;
  private static final int RELEASED = 1;
  private static final int EXPIRED = 2;
  private static final int FOLLOWS_RECORD = 4;
  private static final Destination NOWHERE = new Destination("", 0);

  public Offsets(SortedMap<Destination, Next> next, SortedMap<Track, Backlog> backlogs) {
    this(next, backlogs, new TreeMap<>());
  }

  /**
   * One partition's next offset, which follows a commit's marker.
   *
   * @param topicId a hash of the topic's id, as an offset means nothing in a topic that was made
   *     again; zero if it is not known
   * @param seen that marker has been found, and nothing committed from there up to this; below the
   *     offset if the marker has to be found again
   * @param isReleased whether all its lanes have retired since, so that its topic may be deleted
   * @param isExpired whether an owner has seen that all below the offset is deleted, so that no
   *     committed record is left to lose
   * @param followsRecord whether the commit's last record is known to lie two offsets below
   * @param elections a count, from when this was right, that rises whenever the partition or that
   *     of the checkpoints gets a leader; zero if it is not known
   */
  public record Next(
      int topicId,
      long offset,
      long seen,
      boolean isReleased,
      boolean isExpired,
      boolean followsRecord,
      long elections) {
    static final Next START = new Next(0, 0);

    public Next(int topicId, long offset) {
      this(topicId, offset, offset, false, false, false, 0);
    }

    Next seenTo(long end) {
      return new Next(
          topicId, offset, Math.max(seen, end), isReleased, isExpired, followsRecord, elections);
    }

    Next unseen() {
      return new Next(topicId, offset, offset - 1, isReleased, isExpired, followsRecord, elections);
    }

    /** A partition of the same topic ends before this, however it is filled. */
    Next outOfReach() {
      return new Next(topicId, Long.MAX_VALUE);
    }

    Next released() {
      return new Next(topicId, offset, seen, true, isExpired, followsRecord, elections);
    }

    Next expired() {
      return new Next(topicId, offset, seen, isReleased, true, followsRecord, elections);
    }

    Next followingRecord() {
      return new Next(topicId, offset, seen, isReleased, isExpired, true, elections);
    }

    public Next after(long count) {
      return new Next(topicId, offset, seen, isReleased, isExpired, followsRecord, count);
    }

    /** Only a new leader can lack records that were acknowledged. */
    boolean hasLeadersOf(Next saved) {
      return isInTopicOf(saved) && elections != 0 && elections == saved.elections;
    }

    boolean isInTopicOf(Next other) {
      return topicId != 0 && topicId == other.topicId;
    }

    /** Whether a partition that ends here has lost records: its last ones, or its whole topic. */
    boolean lacks(Next saved) {
      return isInTopicOf(saved)
          ? offset < saved.offset
          : topicId != 0 && saved.topicId != 0 && !saved.isReleased;
    }
  }

  /** These offsets, once an owner has recorded its intent to write to those partitions. */
  public Offsets withIntents(Set<Destination> intents) {
    SortedMap<Destination, Next> after = new TreeMap<>(next);
    intents.forEach(to -> after.computeIfPresent(to, (_, at) -> at.unseen()));
    return new Offsets(after, backlogs, strays);
  }

  public byte[] encode() {
    ByteWriter out = new ByteWriter(16 + 48 * next.size());
    out.writeVarLong(next.size());
    next.forEach((destination, at) -> {
      destination.write(out);
      out.writeInt(at.topicId());
      out.writeVarLong(at.offset());
      out.writeVarLong(at.seen() - at.offset());
      out.writeByte(
          (at.isReleased() ? RELEASED : 0)
              | (at.isExpired() ? EXPIRED : 0)
              | (at.followsRecord() ? FOLLOWS_RECORD : 0));
      out.writeVarLong(at.elections());
    });
    backlogs.forEach((track, backlog) -> {
      track.to().write(out);
      out.writeSized(Slice.utf8(track.table()));
      out.writeVarLong(backlog.from());
      out.writeVarLong(backlog.end());
      out.writeVarLong(backlog.bytes());
      out.writeSized(Slice.utf8(backlog.reason()));
    });
    strays.forEach((from, end) -> {
      NOWHERE.write(out);
      out.writeVarLong(from);
      out.writeVarLong(end);
    });
    return Envelope.seal(VERSION, out.slice());
  }

  public static Offsets decode(Slice sealed) {
    ByteReader in = new ByteReader(Envelope.open("a commit's offsets", VERSION, sealed));
    Offsets offsets = new Offsets(new TreeMap<>(), new TreeMap<>());
    for (long left = in.readVarLong(); left > 0; left--) {
      Destination destination = Destination.read(in);
      int topicId = in.readInt();
      long offset = in.readVarLong();
      long seen = offset + in.readVarLong();
      int flags = in.readByte();
      offsets.next.put(
          destination,
          new Next(
              topicId,
              offset,
              seen,
              (flags & RELEASED) != 0,
              (flags & EXPIRED) != 0,
              (flags & FOLLOWS_RECORD) != 0,
              in.readVarLong()));
    }
    while (in.hasMore()) {
      Destination to = Destination.read(in);
      if (to.equals(NOWHERE)) {
        offsets.strays.put(in.readVarLong(), in.readVarLong());
      } else {
        offsets.backlogs.put(
            new Track(to, text(in)),
            new Backlog(in.readVarLong(), in.readVarLong(), in.readVarLong(), text(in)));
      }
    }
    return offsets;
  }

  private static String text(ByteReader in) {
    return requireNonNull(in.readSized()).text();
  }
}
