package dev.tidemark.verify;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.table.Capture;
import dev.tidemark.output.OutputRow;
import dev.tidemark.output.TopicReader;
import dev.tidemark.output.debezium.DebeziumCodec;
import dev.tidemark.output.encoding.CompactedReplay;
import dev.tidemark.output.encoding.FormerShapes;
import dev.tidemark.output.encoding.LatestByKey;
import dev.tidemark.status.Units;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Compares a compacted table with the source key by key, as a late consumer would read it.
 *
 * <p>A key's row in the snapshot is the {@code after} of its last record that the snapshot saw.
 * Compaction may remove that record as soon as the key has another, so the {@code before} of the
 * first that it did not see counts instead. If records were removed that are newer than the round,
 * that one may be gone too. The keys that have changed since the snapshot are then left out.
 *
 * <p>Under a retention, a key with no record at all is left to the digest. Any other has its
 * latest.
 */
final class CompactedAudit implements AutoCloseable {
  /** Ranks rise with offsets up to here. From the top they fall, for the unseen records. */
  private static final long UNSEEN = Long.MAX_VALUE / 2;

  /** Stands for a record from before a fresh copy. No row with a key is empty. */
  private static final Slice LEFT_BEHIND = Slice.utf8("");

  private final LatestByKey rows;
  private final UnaryOperator<Slice> keys;
  private final List<Lane> lanes = new ArrayList<>();
  private final boolean expires;
  private boolean hasExpiredKeys;
  private long leftOut;
  private long leftBehind;

  CompactedAudit(Capture capture, LatestByKey rows, boolean expires) {
    this.expires = expires;

    this.rows = rows;
    keys = new DebeziumCodec(capture).keys();
  }

  /** Reads one lane's records, on one thread. */
  final class Lane {
    private final CompactedReplay replay;
    private final Predicate<OutputRow> seen;
    private final long firstSeq;
    private final long startSeq;
    private long seq;
    private int holes;

    Lane(FormerShapes shapes, LaneProgress start, Predicate<OutputRow> seen) {
      this.seen = seen;
      replay = new CompactedReplay(shapes, start.firstSeq(), this::put);
      firstSeq = start.firstSeq();
      startSeq = start.seq();
      seq = startSeq;
      lanes.add(this);
    }

    void accept(TopicReader.Stored record) {
      if (record.key() != null && record.lastSeq() >= 0 && record.lastSeq() < firstSeq) {
        rows.put(record.key(), record.offset(), record.value() == null ? null : LEFT_BEHIND);
      }
      replay.accept(record);
    }

    List<String> flaws() {
      return replay.flaws();
    }

    /** How often it has found records removed that are newer than the round. */
    int holes() {
      return holes;
    }

    private void put(TopicReader.Stored record, Slice key, @Nullable OutputRow row) {
      // A tombstone shares the seq of its delete, and only the delete names the transaction.
      boolean lacksDelete = row == null && record.lastSeq() > seq;
      holes += lacksDelete || record.lastSeq() > seq + 1 ? 1 : 0;
      seq = Math.max(seq, record.lastSeq());
      if (lacksDelete || (row != null && !seen.test(row))) {
        rows.put(key, Long.MAX_VALUE - record.offset(), row == null ? null : row.before());
      } else if (row != null || record.lastSeq() <= startSeq) {
        rows.put(key, record.offset(), row == null ? null : row.after());
      }
    }
  }

  void expect(Slice sourceRow) {
    rows.expect(keys.apply(sourceRow), sourceRow);
  }

  /** Adds the output minus the source, once both have been read. */
  void addTo(TableDifference difference) {
    boolean whole = lanes.stream().allMatch(lane -> lane.holes == 0);
    try (TableDifference.Part sum = difference.new Part()) {
      rows.forEach(key -> {
        if (key.rank() > UNSEEN && !whole) {
          leftOut += key.expected().size();
          return;
        }
        if (key.rank() < 0 && expires) {
          hasExpiredKeys = true;
          return;
        }
        key.expected().forEach(row -> sum.add(row, -1));
        if (LEFT_BEHIND.equals(key.row())) {
          leftBehind++;
        } else if (key.row() != null) {
          sum.add(key.row(), 1);
        }
      });
    }
  }

  boolean hasExpiredKeys() {
    return hasExpiredKeys;
  }

  /** What an operator must know even if nothing differs. */
  List<String> notes() {
    List<String> notes = new ArrayList<>();
    if (leftOut > 0) {
      notes.add(
          Units.count(leftOut, "row")
              + " changed while Kafka was compacting, and could not be compared");
    }
    if (leftBehind > 0) {
      notes.add(
          "its topic still has "
              + Units.count(leftBehind, "key")
              + " from before its latest copy, which consumers must drop by fresh_seq");
    }
    return notes;
  }

  @Override
  public void close() {
    rows.close();
  }
}
