package dev.tidemark.source.postgres.log;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.Slice;
import dev.tidemark.bytes.SpillFile;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Wire;
import dev.tidemark.source.postgres.log.MessageCopies.Copy;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The copies of messages that a transaction has logged after it turned read-only, when it could
 * store none. They are no part of it, so they come ahead of its commit, and only to a stream that
 * starts below them. The slot is therefore held there until that commit is confirmed too.
 *
 * <pre>
 * content = pass: 32 bytes | transaction id: 8 bytes | body
 * </pre>
 *
 * Any user can log such a message. It counts only once a stored copy has its pass's hash, so all
 * are kept until then, on disk. Two files take turns, so that a steady flow holds neither for ever.
 */
final class LoggedCopies implements AutoCloseable {
  private static final int PASS_BYTES = 32;
  private static final int HEADER_BYTES = PASS_BYTES + Long.BYTES;
  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);

  /** It bounds the ids in memory. */
  private static final int MOST_COPIES_BETWEEN_LOOKS = 10_000;

  private static final class Batch {
    /** Each block is a message's position and its content. */
    final SpillFile file;

    /** The low 32 bits of the ids of those of its transactions that may be running. */
    final Set<Integer> openXids = new HashSet<>();

    long heldPos = Long.MAX_VALUE;

    /** Its other transactions have ended below this. */
    long endedPos;

    Batch(Path directory) {
      file = new SpillFile(directory);
    }
  }

  private final Database database;
  private final Path directory;

  /** Another thread may close the tail. */
  private final List<Batch> batches = new CopyOnWriteArrayList<>();

  private int copiesSinceLook;
  private long nextLookNanos = System.nanoTime();

  LoggedCopies(Database database, Path directory) {
    this.database = database;
    this.directory = directory;
  }

  /** Reads the content of the message that ends at {@code pos}, and follows that commit. */
  void read(Wire wire, long pos, long lastCommitPos) {
    int length = wire.readInt();
    if (length < HEADER_BYTES + 2 || length > HEADER_BYTES + 2 + Messages.MAX_PAYLOAD_BYTES) {
      return;
    }
    if (batches.size() < 2) {
      batches.add(new Batch(directory));
    }
    Batch batch = batches.getLast();
    Slice content = wire.read(length);
    batch.file.append(Slice.of(ByteBuffer.allocate(Long.BYTES).putLong(pos).array()), content);
    ByteReader header = new ByteReader(content);
    var _ = header.read(PASS_BYTES);
    batch.openXids.add((int) header.readLong());
    batch.heldPos = Math.min(batch.heldPos, lastCommitPos);
    if (++copiesSinceLook >= MOST_COPIES_BETWEEN_LOOKS) {
      noteEnded();
    }
  }

  /** For when some may have been missed. A task whose first copy is gone counts as incomplete. */
  void forget() {
    close();
    batches.clear();
  }

  /** Those of a transaction's task, by the hash of its pass, and in the log's order. */
  List<Copy> of(long txid, Slice ticket) {
    // A later stream may have given a message again.
    NavigableMap<Long, Copy> copies = new TreeMap<>();
    for (Batch batch : batches) {
      for (SpillFile.Blocks blocks = batch.file.blocksFrom(0); blocks.hasNext(); ) {
        ByteReader block = new ByteReader(blocks.next());
        long pos = block.readLong();
        byte[] pass = block.read(PASS_BYTES).toArray();
        if (block.readLong() == txid
            && ticket.equals(Slice.of(Messages.newSha256().digest(pass)))) {
          copies.put(pos, new Copy(pos, txid, 0, Slice.of(block.rest().toArray())));
        }
      }
    }
    return List.copyOf(copies.values());
  }

  /** How far the slot may go, now that the journal has all up to {@code pos}. */
  long limit(long pos) {
    if (batches.isEmpty()) {
      return pos;
    }
    if (System.nanoTime() - nextLookNanos >= 0) {
      noteEnded();
    }
    List<Batch> done =
        batches.stream()
            .filter(batch -> batch.openXids.isEmpty() && batch.endedPos <= pos)
            .toList();
    batches.removeAll(done);
    done.forEach(batch -> batch.file.close());
    return batches.stream().mapToLong(batch -> batch.heldPos).reduce(pos, Math::min);
  }

  @Override
  public void close() {
    batches.forEach(batch -> batch.file.close());
  }

  private void noteEnded() {
    copiesSinceLook = 0;
    nextLookNanos = System.nanoTime() + BETWEEN_LOOKS.toNanos();
    Set<Integer> running =
        Set.copyOf(
            database.query(
                "SELECT transactionid::text::bigint FROM pg_locks WHERE transactionid IS NOT NULL",
                row -> (int) row.getLong(1)));
    long endPos = database.number("SELECT pg_current_wal_insert_lsn() - '0/0'");
    for (Batch batch : batches) {
      if (batch.openXids.retainAll(running)) {
        batch.endedPos = endPos;
      }
    }
  }
}
