package dev.tidemark.kafka.shard;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Envelope;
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

  private static final long READ_BYTES = 4 << 20;
  private static final Slice GOES_ON = Slice.utf8("+");

  private final List<Item<LooseRecord>> items = new ArrayList<>();
  private ByteWriter pieces = new ByteWriter(256);
  private long firstOffset;
  private long bytes;

  static List<LooseRecord> cut(Item<LooseRecord> item) {
    ByteWriter body = new ByteWriter((int) item.bytes());
    item.track().to().write(body);
    item.record().write(body);
    byte[] sealed = Envelope.seal(VERSION, body.slice());
    var pos =
        item.record().headers().stream().filter(one -> one.getKey().equals(Headers.POS)).toList();
    List<LooseRecord> pieces = new ArrayList<>();
    for (int from = 0; from < sealed.length; from += PIECE_BYTES) {
      int length = Math.min(PIECE_BYTES, sealed.length - from);
      Slice key = from + length < sealed.length ? GOES_ON : null;
      pieces.add(new LooseRecord(key, new Slice(sealed, from, length), pos));
    }
    return pieces;
  }

  /** Takes the next piece, and returns whether more are wanted. */
  boolean add(long offset, byte @Nullable [] key, byte[] value) {
    firstOffset = pieces.length() == 0 ? offset : firstOffset;
    pieces.write(Slice.of(value));
    if (key != null) {
      return true;
    }
    ByteReader in = new ByteReader(Envelope.open("a parked record", VERSION, pieces.slice()));
    pieces = new ByteWriter(256);
    Destination to = Destination.read(in);
    LooseRecord record = LooseRecord.read(in);
    items.add(
        new Item<>(new Track(to, record.table()), record, record.bytes(), firstOffset, offset + 1));
    bytes += record.bytes();
    return bytes < READ_BYTES;
  }

  List<Item<LooseRecord>> items() {
    return items;
  }
}
