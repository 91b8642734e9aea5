package dev.tidemark.copy.staging;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.HeapRoom;
import dev.tidemark.bytes.LargeRowLock;
import dev.tidemark.bytes.Lz4;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.mark.Staged;
import dev.tidemark.model.row.Digest;
import dev.tidemark.model.row.Segment;
import java.util.ArrayList;
import java.util.List;

/**
 * One lane's rows of a chunk as one record, inside an {@link Envelope}.
 *
 * <pre>
 * body    = salt: 8 bytes | segment*
 * segment = varint entries | varint copies | digest: 3 x 8 bytes | last hash: 8 bytes
 *           | block length: 4 bytes | rows as a {@link RowBlock}
 * </pre>
 *
 * Version 3 has no packed columns, and version 2 also no salt. In version 1 the rows are an LZ4
 * block, and its length follows a varint of their plain length.
 */
public final class StagingCodec {
  private static final int VERSION = 4;
  private static final int UNSALTED = 2;

  private StagingCodec() {}

  /** The salt gives the same rows another hash each time that they are staged. */
  public static byte[] encode(List<Segment> segments, long salt) {
    return encode(segments, salt, new ColumnPacker());
  }

  /** As the other, for one of several lanes of a chunk. */
  public static byte[] encode(List<Segment> segments, long salt, ColumnPacker packer) {
    try (RowBlock blocks = new RowBlock(packer)) {
      return encode(segments, salt, blocks);
    }
  }

  private static byte[] encode(List<Segment> segments, long salt, RowBlock blocks) {
    Slice[] parts = new Slice[1 + 2 * segments.size()];
    ByteWriter first = new ByteWriter(Long.BYTES);
    first.writeLong(salt);
    parts[0] = first.slice();
    ByteWriter scratch = new ByteWriter(0);
    for (int index = 0; index < segments.size(); index++) {
      Segment segment = segments.get(index);
      scratch.setLength(0);
      blocks.write(segment.rows(), scratch);
      ByteWriter head = new ByteWriter(64);
      head.writeVarLong(segment.entries());
      head.writeVarLong(segment.copies());
      head.writeLong(segment.digest().rows());
      head.writeLong(segment.digest().high());
      head.writeLong(segment.digest().low());
      head.writeLong(segment.lastHash());
      head.writeInt(scratch.length());
      parts[2 * index + 1] = head.slice();
      boolean large = LargeRowLock.isLarge(scratch.length());
      parts[2 * index + 2] = large ? scratch.slice() : Slice.of(scratch.toArray());
      scratch = large ? new ByteWriter(0) : scratch;
    }
    return Envelope.seal(VERSION, parts);
  }

  public static List<Segment> decode(Slice record) {
    ByteReader in = new ByteReader(Envelope.open("a staged chunk", VERSION, record));
    boolean isLz4 = Envelope.version(record) == 1;
    in.read(Envelope.version(record) > UNSALTED ? Long.BYTES : 0);
    List<Segment> segments = new ArrayList<>();
    while (in.hasMore()) {
      int entries = (int) in.readVarLong();
      long copies = in.readVarLong();
      Digest digest = new Digest(in.readLong(), in.readLong(), in.readLong());
      long lastHash = in.readLong();
      Slice rows = isLz4 ? readLz4(in) : RowBlock.read(in.read(in.readInt()));
      HeapRoom.requireForMerging(rows.length());
      segments.add(new Segment(rows, entries, copies, digest, lastHash));
    }
    return segments;
  }

  private static Slice readLz4(ByteReader in) {
    long plainBytes = in.readVarLong();
    return Slice.of(Lz4.decompress(in.read(in.readInt()), plainBytes));
  }

  /** What {@link Staged#hash} holds for this record. */
  public static long hash(Slice record) {
    // The one-call form is compiled for rows' short keys, and is then several times slower here.
    return Hashing.xxh3_64()
        .hashStream()
        .putBytes(record.array(), record.offset(), record.length())
        .getAsLong();
  }
}
