package dev.tidemark.client;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.zip.CRC32C;
import org.apache.kafka.common.TopicPartition;

/**
 * Where a subscription stands in every lane.
 *
 * <pre>
 * version: 1 byte | pipeline id | events? | tables | epoch, pos | offsets | lanes | floor | CRC-32C: 4 bytes
 * </pre>
 */
public final class Bookmark {
  private static final int VERSION = 3;

  /** It has no floor, which only a subscription from now has, until its first cut. */
  private static final int SECOND_VERSION = 2;

  /** Its lanes name no placement. It serves until a table has moved. */
  private static final int FIRST_VERSION = 1;

  private final String pipelineId;
  final Selection selection;
  final SourcePosition place;
  final Map<TopicPartition, Long> offsets;
  final Map<LaneId, Cursor.Saved> lanes;

  /** The events up to here are passed over. */
  final SourcePosition floor;

  Bookmark(
      String pipelineId,
      Selection selection,
      SourcePosition place,
      Map<TopicPartition, Long> offsets,
      Map<LaneId, Cursor.Saved> lanes,
      SourcePosition floor) {
    this.floor = floor;
    this.pipelineId = pipelineId;
    this.selection = selection;
    this.place = place;
    this.offsets = offsets;
    this.lanes = lanes;
  }

  /**
   * Reads what {@link #toBytes} wrote.
   *
   * @throws SubscriptionException if the bytes are damaged, or are of a later version
   */
  public static Bookmark fromBytes(byte[] bytes) {
    int length = bytes.length - Integer.BYTES;
    if (length < 1 || ByteBuffer.wrap(bytes).getInt(length) != checksum(bytes, length)) {
      throw Json.damaged("the bookmark");
    }
    if (bytes[0] < FIRST_VERSION || bytes[0] > VERSION) {
      throw new SubscriptionException(
          "the bookmark has version " + bytes[0] + "; upgrade the client");
    }
    try {
      return read(new DataInputStream(new ByteArrayInputStream(bytes, 1, length - 1)), bytes[0]);
    } catch (IOException e) {
      throw Json.damaged("the bookmark");
    }
  }

  /** About 60 to 120 bytes for each table. It holds no row. */
  public byte[] toBytes() {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (DataOutputStream out = new DataOutputStream(bytes)) {
      boolean moved = lanes.keySet().stream().anyMatch(lane -> lane.placement() > 0);
      boolean hasFloor = floor.compareTo(SourcePosition.START) > 0;
      out.writeByte(hasFloor ? VERSION : moved ? SECOND_VERSION : FIRST_VERSION);
      write(out, hasFloor || moved);
      if (hasFloor) {
        out.writeInt(floor.epoch());
        out.writeLong(floor.pos());
      }
      out.writeInt(checksum(bytes.toByteArray(), bytes.size()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  /**
   * From here a subscription delivers this table from its beginning again, and goes on with the
   * others. It fetches their topics again too.
   */
  public Bookmark without(String table) {
    Map<LaneId, Cursor.Saved> others = new HashMap<>(lanes);
    others.keySet().removeIf(lane -> lane.table().equals(table));
    return new Bookmark(pipelineId, selection, place, Map.of(), others, floor);
  }

  /** A pipeline that was destroyed and made again counts from 1, which would pass for resends. */
  void requireFit(String id, Selection wanted) {
    if (!id.equals(pipelineId)) {
      throw new SubscriptionException(
          "the bookmark is from another pipeline, or one that was destroyed; start with no bookmark and no rows");
    }
    if (wanted.wantsEvents() != selection.wantsEvents()) {
      throw new SubscriptionException("a bookmark cannot move between rows and events");
    }
  }

  @SuppressWarnings("EnumOrdinal")
  private void write(DataOutputStream out, boolean withPlacements) throws IOException {
    out.writeUTF(pipelineId);
    out.writeBoolean(selection.wantsEvents());
    out.writeInt(selection.tables().size());
    for (String table : selection.tables()) {
      out.writeUTF(table);
    }
    out.writeInt(place.epoch());
    out.writeLong(place.pos());
    out.writeInt(offsets.size());
    for (Map.Entry<TopicPartition, Long> offset : offsets.entrySet()) {
      out.writeUTF(offset.getKey().topic());
      out.writeInt(offset.getKey().partition());
      out.writeLong(offset.getValue());
    }
    out.writeInt(lanes.size());
    for (Map.Entry<LaneId, Cursor.Saved> lane : lanes.entrySet()) {
      Cursor.Saved saved = lane.getValue();
      out.writeUTF(lane.getKey().table());
      if (withPlacements) {
        out.writeInt(lane.getKey().placement());
      }
      out.writeInt(lane.getKey().lane());
      out.writeLong(saved.seq());
      out.writeLong(saved.earlySeq());
      out.writeLong(saved.jumpPos());
      out.writeByte((saved.earlyMayJump() ? 1 : 0) | saved.rows().ordinal() << 1);
      out.writeLong(saved.doubtOffset());
    }
  }

  private static Bookmark read(DataInputStream in, int version) throws IOException {
    String pipelineId = in.readUTF();
    Selection.Mode mode = in.readBoolean() ? Selection.Mode.EVENTS : Selection.Mode.ROWS;
    Set<String> tables = new HashSet<>();
    for (int left = in.readInt(); left > 0; left--) {
      tables.add(in.readUTF());
    }
    SourcePosition place = new SourcePosition(in.readInt(), in.readLong());
    Map<TopicPartition, Long> offsets = new HashMap<>();
    for (int left = in.readInt(); left > 0; left--) {
      offsets.put(new TopicPartition(in.readUTF(), in.readInt()), in.readLong());
    }
    Map<LaneId, Cursor.Saved> lanes = new HashMap<>();
    for (int left = in.readInt(); left > 0; left--) {
      String table = in.readUTF();
      int placement = version == FIRST_VERSION ? 0 : in.readInt();
      lanes.put(new LaneId(table, placement, in.readInt()), readLane(in));
    }
    SourcePosition floor =
        version > SECOND_VERSION
            ? new SourcePosition(in.readInt(), in.readLong())
            : SourcePosition.START;
    return new Bookmark(pipelineId, new Selection(tables, mode), place, offsets, lanes, floor);
  }

  private static Cursor.Saved readLane(DataInputStream in) throws IOException {
    long seq = in.readLong();
    long earlySeq = in.readLong();
    long jumpPos = in.readLong();
    int flags = in.readUnsignedByte();
    Cursor.Rows[] rows = Cursor.Rows.values();
    if (flags >> 1 >= rows.length) {
      throw Json.damaged("the bookmark");
    }
    return new Cursor.Saved(
        seq, earlySeq, jumpPos, (flags & 1) != 0, in.readLong(), rows[flags >> 1]);
  }

  private static int checksum(byte[] bytes, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }
}
