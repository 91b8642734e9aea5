package dev.tidemark.store.protocol;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;

/**
 * A transaction that is in the log.
 *
 * @param pos the log position of its end; zero while it is not logged yet
 * @param rows how many rows it inserted, updated and deleted
 */
public record Commit(long txid, long pos, long rows) {
  public Slice encode() {
    ByteWriter out = new ByteWriter(3 * Long.BYTES);
    out.writeLong(txid);
    out.writeLong(pos);
    out.writeLong(rows);
    return out.slice();
  }

  public static Commit decode(Slice bytes) {
    ByteReader in = new ByteReader(bytes);
    return new Commit(in.readLong(), in.readLong(), in.readLong());
  }
}
