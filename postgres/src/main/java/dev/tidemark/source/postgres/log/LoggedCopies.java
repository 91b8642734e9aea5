package dev.tidemark.source.postgres.log;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import dev.tidemark.bytes.Slice;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Wire;
import dev.tidemark.source.postgres.log.MessageCopies.Copy;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * The copies of messages that a transaction has logged after it turned read-only, when it could
 * store none. They are no part of it, so they come ahead of its commit, and only to a stream that
 * starts below them. The slot is therefore held there until that commit is confirmed too.
 *
 * <pre>
 * content = pass: 32 bytes | transaction id: 8 bytes | body
 * </pre>
 *
 * Any user can log such a message. It counts only once a stored copy has its pass's hash, and holds
 * the slot for no longer than an open transaction holds the log anyway.
 */
final class LoggedCopies {
  private static final int PASS_BYTES = 32;
  private static final int HEADER_BYTES = PASS_BYTES + Long.BYTES;
  private static final int OVERHEAD_BYTES = 512;
  private static final long MOST_BYTES = 2L * Messages.MAX_PAYLOAD_BYTES;
  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);
  private static final long OPEN = Long.MAX_VALUE;

  private record Logged(Slice ticket, Copy copy) {}

  private static final class Transaction {
    final NavigableMap<Long, Logged> copies = new TreeMap<>();
    final long heldPos;
    long endedPos = OPEN;
    long bytes;

    Transaction(long heldPos) {
      this.heldPos = heldPos;
    }
  }

  private final Database database;
  private final Map<Long, Transaction> transactions = new HashMap<>();
  private long bytes;
  private long nextLookNanos = System.nanoTime();

  LoggedCopies(Database database) {
    this.database = database;
  }

  /** Reads the content of the message that ends at {@code pos}, and follows that commit. */
  void read(Wire wire, long pos, long lastCommitPos) {
    int length = wire.readInt();
    if (length < HEADER_BYTES + 2 || length > HEADER_BYTES + 2 + Messages.MAX_PAYLOAD_BYTES) {
      return;
    }
    if (bytes + length > MOST_BYTES) {
      forget();
    }
    Slice ticket = Slice.of(Messages.newSha256().digest(wire.read(PASS_BYTES).toArray()));
    long txid = wire.readLong();
    Copy copy = new Copy(pos, txid, 0, Slice.of(wire.read(length - HEADER_BYTES).toArray()));
    Transaction owner = transactions.computeIfAbsent(txid, _ -> new Transaction(lastCommitPos));
    if (owner.copies.put(pos, new Logged(ticket, copy)) == null) {
      owner.bytes += length + OVERHEAD_BYTES;
      bytes += length + OVERHEAD_BYTES;
    }
  }

  /** For when some may have been missed. A task whose first copy is gone counts as incomplete. */
  void forget() {
    transactions.clear();
    bytes = 0;
  }

  /** Those of a transaction, by the hash of their pass, and in the log's order. */
  Map<Slice, List<Copy>> of(long txid) {
    Transaction owner = transactions.get(txid);
    return owner == null
        ? Map.of()
        : owner.copies.values().stream()
            .collect(groupingBy(Logged::ticket, mapping(Logged::copy, toList())));
  }

  /** How far the slot may go, now that the journal has all up to {@code pos}. */
  long limit(long pos) {
    if (transactions.isEmpty()) {
      return pos;
    }
    if (System.nanoTime() - nextLookNanos >= 0) {
      nextLookNanos = System.nanoTime() + BETWEEN_LOOKS.toNanos();
      noteEnded();
    }
    transactions.values().removeIf(one -> one.endedPos <= pos);
    bytes = transactions.values().stream().mapToLong(one -> one.bytes).sum();
    return transactions.values().stream().mapToLong(one -> one.heldPos).reduce(pos, Math::min);
  }

  private void noteEnded() {
    Set<Long> running =
        Set.copyOf(
            database.query(
                "SELECT transactionid::text::bigint FROM pg_locks WHERE transactionid IS NOT NULL",
                row -> row.getLong(1)));
    long endPos = database.number("SELECT pg_current_wal_insert_lsn() - '0/0'");
    transactions.forEach((txid, one) -> {
      if (!running.contains(txid & 0xFFFFFFFFL)) {
        one.endedPos = Math.min(one.endedPos, endPos);
      }
    });
  }
}
