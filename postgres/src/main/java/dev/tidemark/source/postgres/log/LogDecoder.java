package dev.tidemark.source.postgres.log;

import dev.tidemark.source.LogListener;
import dev.tidemark.source.SourceOptions;
import dev.tidemark.source.gate.LogGates;
import dev.tidemark.source.postgres.connection.LogText;
import dev.tidemark.source.postgres.connection.Wire;
import java.util.function.IntConsumer;

/**
 * Follows version 1 of {@code pgoutput}'s protocol, in which a transaction comes whole after its
 * commit. It is buffered all the same, because its position comes last.
 *
 * <p>Later versions can stream a transaction before its commit. After a rollback to a savepoint,
 * the server may then send rows that were undone, or decode the rest by an outdated catalog.
 */
final class LogDecoder implements AutoCloseable {
  /** From 1970 to PostgreSQL's epoch, the year 2000. */
  static final long EPOCH_MICROS = 946_684_800_000_000L;

  private final Wire wire;
  private final Messages messages;
  private final RowDecoder rows;
  private final TransactionBuffer transaction;
  private final LogGates gates;
  private final UnsentRows unsent;
  private final UndecodedCommits undecoded;
  private long deliveredPos;
  private long recordPos;
  private long txid;
  private long beginPos;
  private long commitPos;
  private long commitMicros;

  /** {@code recentTxid} is any full id within 2³¹ of those in the log. */
  LogDecoder(
      Wire wire,
      LogText text,
      Messages messages,
      LogGates gates,
      RightsWatch rights,
      SourceOptions options,
      long recentTxid,
      UnsentRows unsent,
      UndecodedCommits undecoded) {
    this.undecoded = undecoded;
    this.unsent = unsent;
    this.gates = gates;
    Relations relations = new Relations(gates);
    this.wire = wire;
    this.messages = messages;
    rows = new RowDecoder(wire, text, relations, options.spillDirectory());
    transaction = new TransactionBuffer(relations, gates, rights, options);
    txid = recentTxid;
    unsent.singles().ifPresent(SendableTables::begin);
  }

  /** The 64-bit id nearest to {@code near} that ends in these 32 bits. */
  static long widen(int xid, long near) {
    int distance = xid - (int) near;
    return near + distance;
  }

  /** A position inside the commit record of the last transaction that has begun. */
  long beginPos() {
    return beginPos;
  }

  /** Of the last transaction that has been read whole. */
  long commitMicros() {
    return commitMicros;
  }

  /** Of the same transaction; zero if there was none. */
  long commitPos() {
    return commitPos;
  }

  /** Of the last transaction that had anything for the listener. */
  long deliveredPos() {
    return deliveredPos;
  }

  boolean isInTransaction() {
    return beginPos > commitPos;
  }

  /** Of the last transaction that has begun. */
  long txid() {
    return txid;
  }

  /** Reads a notice of the server's. */
  void warned() {
    String warning = wire.readNotice();
    if (unsent.search().filter(search -> search.needs(warning)).isPresent()) {
      throw new ImpasseException(warning);
    }
  }

  /** The next message is of the record at this position of the log. */
  void nextIsAt(long pos) {
    recordPos = pos;
  }

  /** Reads one message. */
  void decode(LogListener listener) {
    int type = wire.readByte();
    if (unsent.isLeavingOut() && unsent.search().isPresent()) {
      skim(type, unsent.search().orElseThrow());
      return;
    }
    switch (type) {
      case 'B' -> {
        // The commit's start can equal the end of the one before.
        beginPos = wire.readLong() + 1;
        gates.begin(beginPos);
        wire.skip(Long.BYTES);
        txid = widen(wire.readInt(), txid);
        undecoded.tell(transaction);
        unsent.tell(transaction, true);
      }
      case 'C' -> commit(listener);
      case 'R' -> rows.readRelation();
      case 'I', 'U', 'D' -> {
        transaction.addAddress(recordPos);
        rows.readChange(type, readChanged(), transaction);
      }
      case 'M' -> {
        messages.read(wire, txid, beginPos, commitPos, transaction);
        unsent.tell(transaction, false);
      }
      case 'T' -> readTruncate(transaction::addTruncate);
      case 'O', 'Y' -> {}
      // PostgreSQL 18 announces a large rollback, though it has sent nothing of that transaction.
      case 'A' -> {}
      default ->
          throw ImpasseException.undecodable("pgoutput sent a message of unknown type " + type);
    }
  }

  /**
   * Delivers a transaction that the server cannot decode, with its messages and no rows. Its
   * commit's end is not known, so its position lies inside that record.
   */
  void replay(MessageCopies.Commit commit, LogListener listener) {
    beginPos = commit.place() + 1;
    gates.begin(beginPos);
    txid = commit.txid();
    unsent.tell(transaction, true);
    undecoded.tellOfRows(transaction);
    for (MessageCopies.Copy message : commit.messages()) {
      messages.read(message, transaction);
      undecoded.tellOfRows(transaction);
    }
    undecoded.tell(transaction);
    undecoded.replayed();
    unsent.committed(beginPos);
    commitPos = commit.place() + Long.BYTES;
    commitMicros = commit.micros();
    deliver(listener);
  }

  @Override
  public void close() {
    transaction.close();
  }

  /** A trial delivers nothing, and changes no gate. */
  private void skim(int type, SendableTables search) {
    switch (type) {
      case 'B' -> beginPos = wire.readLong() + 1;
      case 'C' -> commitPos = beginPos;
      case 'R' -> search.described(Integer.toUnsignedLong(wire.readInt()));
      case 'I', 'U', 'D' -> readChanged();
      case 'T' -> readTruncate(_ -> {});
      default -> {}
    }
  }

  /** Reads the id of a change's table. */
  private int readChanged() {
    int relation = wire.readInt();
    unsent.changed(Integer.toUnsignedLong(relation));
    return relation;
  }

  private void readTruncate(IntConsumer tables) {
    int count = wire.readInt();
    wire.skip(1);
    for (int index = 0; index < count; index++) {
      tables.accept(readChanged());
    }
  }

  private void commit(LogListener listener) {
    if (unsent.lacksChanges()) {
      throw new ImpasseException(UnsentRows.LEFT_OUT);
    }
    // The commit's start can equal the end of the one before, so only ends are positions.
    wire.skip(1 + Long.BYTES);
    commitPos = wire.readLong();
    commitMicros = wire.readLong() + EPOCH_MICROS;
    undecoded.committed();
    unsent.committed(beginPos);
    deliver(listener);
  }

  private void deliver(LogListener listener) {
    if (transaction.deliver(listener, commitPos, txid, commitMicros)) {
      deliveredPos = commitPos;
    } else if (gates.skims()) {
      // The gates decide whether a commit has anything to deliver, and a skim does not ask them.
      listener.begin(commitPos, txid, commitMicros);
      listener.commit();
      deliveredPos = commitPos;
    }
  }
}
