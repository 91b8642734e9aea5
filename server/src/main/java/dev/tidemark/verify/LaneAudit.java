package dev.tidemark.verify;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.row.Digest;
import dev.tidemark.output.Op;
import dev.tidemark.output.OutputRow;
import dev.tidemark.output.TopicReader;
import dev.tidemark.output.encoding.FormerShapes;
import dev.tidemark.output.encoding.LaneReplay;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Adds up one lane's records as a consumer would. */
final class LaneAudit {
  private final LaneProgress start;
  private final TableDifference.Part sum;
  private final LaneReplay replay;
  private final CompactedAudit.@Nullable Lane byKey;
  private final @Nullable RemainingRecords remaining;
  private final boolean changesImages;
  private Digest atStart = Digest.EMPTY;
  private @Nullable SourceRanges source;

  /** With {@code byDigest}, only the records after {@code start} are added up. */
  LaneAudit(
      FormerShapes shapes,
      LaneProgress start,
      TableDifference balance,
      boolean byDigest,
      @Nullable CompactedAudit compacted) {
    this.start = start;
    changesImages = shapes.changesImages();
    sum = balance.new Part();
    replay = new LaneReplay(shapes, byDigest ? start.seq() + 1 : start.firstSeq(), this::add);
    byKey = compacted == null ? null : compacted.new Lane(shapes, start, this::isSeen);
    remaining =
        byDigest && !shapes.present().isCompacted()
            ? new RemainingRecords(shapes, start.firstSeq())
            : null;
    if (byDigest) {
      balance.add(start.digest());
    }
  }

  LaneProgress start() {
    return start;
  }

  /** Whether an alteration has parted the lane's checksum from the digest of its rows. */
  boolean hasCarry() {
    return changesImages;
  }

  /** What the digest of its rows is above its checksum, once all its records have been added up. */
  Digest carry() {
    return changesImages ? atStart.minus(start.digest()) : Digest.EMPTY;
  }

  LaneReplay replay() {
    return replay;
  }

  void accept(TopicReader.Stored record) {
    if (remaining != null) {
      remaining.accept(record);
    }
    if (byKey == null) {
      replay.accept(record);
    } else {
      byKey.accept(record);
    }
  }

  /** As {@link CompactedAudit.Lane#holes}. */
  int compactedHoles() {
    return byKey == null ? 0 : byKey.holes();
  }

  /** From now on, only the changes that this read of the source saw count. */
  void limitTo(SourceRanges read) {
    source = read;
  }

  /** {@code lastSeq} is one that the lane is known to have committed. Returns the flaws. */
  List<String> finish(long lastSeq, TopicReader topics) {
    sum.close();
    if (byKey == null) {
      replay.expect(lastSeq);
    }
    List<String> flaws = byKey == null ? replay.flaws() : byKey.flaws();
    if (remaining != null && flaws.isEmpty()) {
      flaws = remaining.finish(lastSeq, () -> oldestOffset(topics));
    }
    String lane = start.placement().lanes() > 1 ? "lane " + start.lane() + ": " : "";
    return flaws.stream().map(flaw -> lane + flaw).toList();
  }

  private long oldestOffset(TopicReader topics) {
    AtomicLong oldest = new AtomicLong(Long.MAX_VALUE);
    topics.read(
        start.placement(),
        start.lane(),
        0,
        record -> {
          oldest.set(record.offset());
          return false;
        });
    return oldest.get();
  }

  /** For a compacted table, whose records have both their rows in one range. */
  private boolean isSeen(OutputRow row) {
    Slice image = row.after() == null ? row.before() : row.after();
    return image == null || isSeen(row, image);
  }

  /** What was emitted before the round may be of another history, whose ids no token knows. */
  private boolean isSeen(OutputRow row, Slice image) {
    return source == null
        || row.seq() <= start.seq()
        || row.txid() == 0
        || source.sees(row.txid(), image);
  }

  private void add(OutputRow outputRow) {
    if (outputRow.op() == Op.TRUNCATE) {
      replay.flaw("seq " + outputRow.seq() + " is a truncate that progress does not know of");
    }
    add(outputRow, outputRow.before(), -outputRow.count());
    add(outputRow, outputRow.after(), outputRow.count());
  }

  private void add(OutputRow row, @Nullable Slice image, long count) {
    if (image != null && isSeen(row, image)) {
      sum.add(image, count);
      atStart = changesImages && row.seq() <= start.seq() ? atStart.plus(image, count) : atStart;
    }
  }
}
