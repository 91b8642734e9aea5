package dev.tidemark.source.postgres.log;

import static java.util.Objects.requireNonNull;

import dev.tidemark.source.LogListener;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.SourceOptions;
import dev.tidemark.source.postgres.connection.LogText;
import dev.tidemark.source.postgres.connection.Wire;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Follows version 2 of {@code pgoutput}'s protocol. A small transaction comes whole, between Begin
 * and Commit. A large one comes in pieces before its fate is known, between other transactions.
 * Either way it is buffered, because its position is known only at the commit.
 */
final class LogDecoder implements AutoCloseable {
  /** From 1970 to PostgreSQL's epoch, the year 2000. */
  static final long EPOCH_MICROS = 946_684_800_000_000L;

  private final Wire wire;
  private final Messages messages;
  private final SourceOptions options;
  private final Rollbacks rollbacks;
  private final Relations relations;
  private final RowDecoder rows;
  private final TransactionBuffer whole;

  /** Concurrent only because another thread may close the tail. */
  private final Map<Integer, TransactionBuffer> streamed = new ConcurrentHashMap<>();

  private TransactionBuffer current;
  private long txid;
  private long commitMicros;

  /** {@code recentTxid} is any full id within 2³¹ of those in the log. */
  LogDecoder(
      Wire wire,
      LogText text,
      Messages messages,
      SourceOptions options,
      Relations relations,
      Rollbacks rollbacks,
      long recentTxid) {
    this.rollbacks = rollbacks;
    this.wire = wire;
    this.messages = messages;
    this.options = options;
    this.relations = relations;
    rows = new RowDecoder(wire, text, relations);
    whole = new TransactionBuffer(options, relations);
    current = whole;
    txid = recentTxid;
  }

  /** The 64-bit id nearest to {@code near} that ends in these 32 bits. */
  static long widen(int xid, long near) {
    int distance = xid - (int) near;
    return near + distance;
  }

  /** Of the last transaction that has been read whole. */
  long commitMicros() {
    return commitMicros;
  }

  /** Reads one message, and returns whether a transaction was delivered. */
  boolean decode(LogListener listener) {
    int type = wire.readByte();
    switch (type) {
      case 'B' -> {
        wire.skip(2 * Long.BYTES);
        txid = widen(wire.readInt(), txid);
      }
      case 'C' -> {
        return commit(whole, listener);
      }
      case 'S' -> {
        int xid = wire.readInt();
        txid = widen(xid, txid);
        current = streamed.computeIfAbsent(xid, _ -> new TransactionBuffer(options, relations));
      }
      case 'E' -> {
        current.setAside();
        current = whole;
      }
      case 'c' -> {
        int xid = wire.readInt();
        txid = widen(xid, txid);
        try (TransactionBuffer buffer = requireNonNull(streamed.remove(xid))) {
          rollbacks.among(txid, buffer.standingParts()).forEach(buffer::abort);
          return commit(buffer, listener);
        }
      }
      case 'A' -> abort(wire.readInt(), wire.readInt());
      case 'R', 'I', 'U', 'D', 'T', 'M' -> content(type);
      case 'O', 'Y' -> {}
      default -> throw new SourceException("pgoutput sent a message of unknown type " + type);
    }
    return false;
  }

  @Override
  public void close() {
    whole.close();
    streamed.values().forEach(TransactionBuffer::close);
  }

  private void content(int type) {
    int part = current == whole ? 0 : wire.readInt() - (int) txid;
    switch (type) {
      case 'R' -> rows.readRelation();
      case 'M' -> messages.read(wire, txid, current);
      case 'T' -> {
        int count = wire.readInt();
        wire.skip(1);
        for (int index = 0; index < count; index++) {
          current.addTruncate(part, wire.readInt());
        }
      }
      default -> rows.readChange(type, part, current);
    }
  }

  private void abort(int xid, int subtransaction) {
    TransactionBuffer buffer = streamed.get(xid);
    if (buffer != null && xid == subtransaction) {
      buffer.close();
      streamed.remove(xid);
    } else if (buffer != null) {
      buffer.abort(subtransaction - xid);
    }
  }

  private boolean commit(TransactionBuffer buffer, LogListener listener) {
    // The commit's start can equal the end of the one before, so only ends are positions.
    wire.skip(1 + Long.BYTES);
    long end = wire.readLong();
    commitMicros = wire.readLong() + EPOCH_MICROS;
    return buffer.deliver(listener, end, txid, commitMicros);
  }
}
