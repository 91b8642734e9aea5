package dev.tidemark.output.encoding;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.RowCursor;
import dev.tidemark.model.row.RowHasher;
import dev.tidemark.model.row.RowMultiset;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a consumer that goes by key makes of a compacted topic, found within a memory budget. Such a
 * topic's records cannot be added up, as the first that is left of a key may take away a row that
 * none has added. Safe to share between threads.
 */
public final class LatestByKey implements AutoCloseable {
  /**
   * All that was added for one key.
   *
   * @param rank the highest, or -1 if the key has only {@code expected} rows
   * @param row the one that has that rank; null if it says that the key has no row
   * @param taken whether a later record of another table has left a row under the key
   */
  public record Outcome(long rank, @Nullable Slice row, List<Slice> expected, boolean taken) {}

  private static final long EXPECTED = -1;

  /** Each entry is a key, a rank and a row. It sorts by key, as that is its first cell. */
  private final RowMultiset entries;

  private final ByteWriter entry = new ByteWriter(256);

  public LatestByKey(long budgetBytes, Path spillDirectory) {
    entries = new RowMultiset(new RowHasher(List.of(0)), budgetBytes, spillDirectory);
  }

  /** Of a key's rows, the one with the highest rank stands. A rank is not negative. */
  public void put(Slice key, long rank, @Nullable Slice row) {
    add(key, rank, row, true);
  }

  /** As {@link #put}, for a record of another table. */
  public void putOthers(Slice key, long rank, boolean leavesRow) {
    add(key, rank, leavesRow ? Slice.utf8("") : null, false);
  }

  private synchronized void add(Slice key, long rank, @Nullable Slice row, boolean own) {
    entry.setLength(0);
    entry.writeSized(key);
    entry.writeLong(rank);
    entry.writeVarLong(own ? 1 : 0);
    entry.writeSized(row);
    entries.add(entry.slice(), 1);
  }

  /** Adds a row that the key's outcome is to be compared with. */
  public void expect(Slice key, Slice row) {
    put(key, EXPECTED, row);
  }

  public synchronized void forEach(Consumer<Outcome> visitor) {
    Slice key = null;
    long highest = EXPECTED;
    long othersHighest = EXPECTED;
    long takenAt = EXPECTED;
    Slice standing = null;
    List<Slice> expected = new ArrayList<>();
    for (RowCursor cursor = entries.sorted(); cursor.next(); ) {
      ByteReader in = new ByteReader(Slice.of(cursor.image().toArray()));
      Slice next = in.readSized();
      if (key != null && !key.equals(next)) {
        visitor.accept(new Outcome(highest, standing, expected, takenAt > highest));
        highest = EXPECTED;
        othersHighest = EXPECTED;
        takenAt = EXPECTED;
        standing = null;
        expected = new ArrayList<>();
      }
      key = next;
      long rank = in.readLong();
      if (in.readVarLong() == 0) {
        if (rank > othersHighest) {
          othersHighest = rank;
          takenAt = in.readSized() == null ? EXPECTED : rank;
        }
      } else if (rank == EXPECTED) {
        expected.add(requireNonNull(in.readSized()));
      } else if (rank > highest) {
        highest = rank;
        standing = in.readSized();
      }
    }
    if (key != null) {
      visitor.accept(new Outcome(highest, standing, expected, takenAt > highest));
    }
  }

  @Override
  public synchronized void close() {
    entries.close();
  }
}
