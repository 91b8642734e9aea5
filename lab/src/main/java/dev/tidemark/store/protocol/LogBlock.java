package dev.tidemark.store.protocol;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import java.util.List;

/**
 * A piece of one transaction in the log. A position is a count of log bytes. A transaction's blocks
 * are adjacent, so a reader needs memory for one block and not for the whole transaction.
 *
 * <pre>
 * length: 4 bytes | envelope(txid: 8 | commit time: 8 | bytes in later blocks: 4 | entries)
 * </pre>
 *
 * @param pos the position of the transaction's end
 * @param entries as {@link LogEntries} writes them
 */
public record LogBlock(long pos, long txid, long commitMicros, boolean last, Slice entries) {
  static final int VERSION = 1;
  private static final int OVERHEAD_BYTES = 29;

  /** The log bytes of a transaction, given the entries of each of its blocks. */
  public static byte[] encode(long txid, long commitMicros, List<Slice> blocks) {
    int size = blocks.stream().mapToInt(entries -> entries.length() + OVERHEAD_BYTES).sum();
    ByteWriter out = new ByteWriter(size);
    for (Slice entries : blocks) {
      ByteWriter head = new ByteWriter(OVERHEAD_BYTES);
      head.writeLong(txid);
      head.writeLong(commitMicros);
      head.writeInt(size - out.length() - entries.length() - OVERHEAD_BYTES);
      byte[] sealed = Envelope.seal(VERSION, head.slice(), entries);
      out.writeInt(sealed.length);
      out.write(Slice.of(sealed));
    }
    return out.array();
  }

  /** A block that stays valid after its splitter is fed again. */
  public LogBlock copy() {
    return new LogBlock(pos, txid, commitMicros, last, Slice.of(entries.toArray()));
  }

  static LogBlock decode(Slice sealed, long blockEnd) {
    ByteReader in = new ByteReader(Envelope.open("the store's log", VERSION, sealed));
    long txid = in.readLong();
    long commitMicros = in.readLong();
    long laterBytes = Integer.toUnsignedLong(in.readInt());
    return new LogBlock(blockEnd + laterBytes, txid, commitMicros, laterBytes == 0, in.rest());
  }
}
