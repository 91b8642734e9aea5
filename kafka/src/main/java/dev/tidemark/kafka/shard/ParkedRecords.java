package dev.tidemark.kafka.shard;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.LargeRowLock;
import dev.tidemark.bytes.PackedBytes;
import dev.tidemark.bytes.PackedReader;
import dev.tidemark.bytes.Slice;
import dev.tidemark.kafka.protocol.batch.Headers;
import dev.tidemark.kafka.protocol.batch.LooseRecord;
import dev.tidemark.merge.delivery.Destination;
import dev.tidemark.merge.delivery.Outlet.Item;
import dev.tidemark.merge.delivery.Track;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The records of the topic {@code _parked}, and one read of them. A record may have been refused
 * for a limit that this topic has too, so its envelope is cut into pieces. All but the last of
 * those have a key, and each has the header {@code pos}, by which Tidemark knows its own records.
 *
 * <pre>
 * body = sized topic | varint partition | {@link LooseRecord}
 * </pre>
 */
final class ParkedRecords {
  private static final int VERSION = 1;

  /** Below the least that the journal needs, so every Kafka on which a node runs takes it. */
  private static final int PIECE_BYTES = 512 << 10;

  private static final Slice GOES_ON = Slice.utf8("+");

  private final long readBytes;
  private final List<Item<LooseRecord>> items = new ArrayList<>();
  private PackedBytes pieces = new PackedBytes();
  private long firstOffset;
  private long bytes;
  private boolean isPutOff;

  /** A read that ends with the record that takes it to this size. */
  ParkedRecords(long readBytes) {
    this.readBytes = readBytes;
  }

  static List<LooseRecord> cut(Item<LooseRecord> item) {
    ByteWriter head = new ByteWriter(256);
    item.track().to().write(head);
    PackedBytes sealed = Envelope.seal(VERSION, item.record().after(head));
    var pos =
        item.record().headers().stream().filter(one -> one.getKey().equals(Headers.POS)).toList();
    List<LooseRecord> pieces = new ArrayList<>();
    for (int at = 0; at < sealed.length(); at += PIECE_BYTES) {
      int left = sealed.length() - at;
      pieces.add(
          new LooseRecord(
              left > PIECE_BYTES ? GOES_ON : null,
              pos,
              sealed.range(at, Math.min(left, PIECE_BYTES))));
    }
    return pieces;
  }

  /** Takes the next piece, and returns whether more are wanted. */
  boolean add(long offset, byte @Nullable [] key, byte[] value) {
    firstOffset = pieces.length() == 0 ? offset : firstOffset;
    if (LargeRowLock.isLarge(pieces.length())) {
      pieces.pack(Slice.of(value));
    } else {
      pieces.append(PackedBytes.of(Slice.of(value)));
    }
    if (key != null) {
      isPutOff = LargeRowLock.isLarge(pieces.length()) && !LargeRowLock.borrow();
      return !isPutOff;
    }
    PackedReader in = new PackedReader(Envelope.open("a parked record", VERSION, pieces));
    pieces = new PackedBytes();
    Destination to =
        new Destination(requireNonNull(in.readSized()).whole().text(), (int) in.readVarLong());
    LooseRecord record = LooseRecord.read(in);
    items.add(
        new Item<>(new Track(to, record.table()), record, record.bytes(), firstOffset, offset + 1));
    bytes += record.bytes();
    return bytes < readBytes;
  }

  /** Whether it has ended at a large record, as another thread is at work on one. */
  boolean isPutOff() {
    return isPutOff;
  }

  List<Item<LooseRecord>> items() {
    return items;
  }
}
