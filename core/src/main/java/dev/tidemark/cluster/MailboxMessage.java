package dev.tidemark.cluster;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;

/**
 * A mailbox message on its way.
 *
 * <pre>
 * envelope of: sender: sized text | shard: varint | body
 * </pre>
 */
public record MailboxMessage(String from, int shard, Slice body) {
  private static final int VERSION = 1;

  public byte[] encode() {
    ByteWriter head = new ByteWriter(32);
    head.writeSized(Slice.utf8(from));
    head.writeVarLong(shard);
    return Envelope.seal(VERSION, head.slice(), body);
  }

  public static MailboxMessage decode(Slice bytes) {
    ByteReader in = new ByteReader(Envelope.open("a letter", VERSION, bytes));
    String from = requireNonNull(in.readSized()).text();
    return new MailboxMessage(from, (int) in.readVarLong(), in.rest());
  }
}
