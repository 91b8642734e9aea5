package dev.tidemark.follow.relay;

import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.Batch;
import dev.tidemark.follow.journal.BatchParser;
import dev.tidemark.follow.journal.Cursor;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.ShardProgress;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * Finds the starts and the DDL that lie between a shard's last report and the position at which
 * this relay began. Neither the reports nor the relay's log show those, so it reads that part of
 * the journal, once for each shard that is asked about.
 */
final class JournaledStarts {
  /** All tables wait during a search, so one that only saves work gives up after so many. */
  private static final int BATCHES_OF_BRIEF_SEARCH = 256;

  private final IntFunction<Stream<Slice>> newestFirst;
  private final int epoch;
  private final long beganPos;

  private final Map<Integer, Stretch> found = new HashMap<>();
  private final Map<Integer, Stretch> foundBriefly = new HashMap<>();

  JournaledStarts(IntFunction<Stream<Slice>> newestFirst, int epoch, long beganPos) {
    this.newestFirst = newestFirst;
    this.epoch = epoch;
    this.beganPos = beganPos;
  }

  /** The relation that this mark may give a lane. */
  static OptionalLong startedBy(Mark mark) {
    return switch (mark) {
      case Mark.Start start -> OptionalLong.of(start.relation());
      case Mark.Created created -> OptionalLong.of(created.capture().shape().relation());
      default -> OptionalLong.empty();
    };
  }

  /** Whether this relay sees every entry that follows the report. */
  boolean isWithinLog(ShardProgress report) {
    return report.pos() >= beganPos;
  }

  boolean follow(ShardProgress report, long relation) {
    return !isWithinLog(report)
        && found
                .computeIfAbsent(report.shard(), _ -> search(report, Long.MAX_VALUE))
                .starts
                .getOrDefault(relation, 0L)
            > report.pos();
  }

  /** Whether it is certain that no start or DDL of the relation lies unseen after the report. */
  boolean leavesUntouched(ShardProgress report, long relation) {
    if (isWithinLog(report)) {
      return true;
    }
    Stretch since =
        foundBriefly.computeIfAbsent(report.shard(), _ -> search(report, BATCHES_OF_BRIEF_SEARCH));
    return since.unread.compareTo(Cursor.after(report.pos())) <= 0
        && since.alterations.getOrDefault(relation, 0L) <= report.pos()
        && since.starts.getOrDefault(relation, 0L) <= report.pos();
  }

  private Stretch search(ShardProgress report, long mostBatches) {
    Stretch stretch = new Stretch(Cursor.after(beganPos));
    Iterator<Slice> batches = newestFirst.apply(report.shard()).limit(mostBatches).iterator();
    while (stretch.unread.compareTo(Cursor.after(report.pos())) > 0 && batches.hasNext()) {
      BatchParser.parseIfIntact(batches.next())
          .filter(batch -> batch.lineage().epoch() == epoch)
          .ifPresent(stretch::add);
    }
    return stretch;
  }

  /** What has been read of a shard's journal. Positions are the latest of each relation. */
  private static final class Stretch {
    final Map<Long, Long> starts = new HashMap<>();
    final Map<Long, Long> alterations = new HashMap<>();

    /** No entry is missing from here up to where the relay began. */
    Cursor unread;

    Stretch(Cursor began) {
      unread = began;
    }

    void add(Batch batch) {
      // A relay that was held up may have appended a batch from far below.
      if (batch.to().compareTo(unread) < 0) {
        return;
      }
      unread = batch.from().compareTo(unread) < 0 ? batch.from() : unread;
      long pos = 0;
      for (Entry entry : batch.entries()) {
        if (entry instanceof Entry.Begin begin) {
          pos = begin.pos();
        } else if (entry instanceof Entry.Altered altered) {
          alterations.merge(altered.relation(), pos, Math::max);
        } else if (entry instanceof Entry.Marked marked) {
          long markPos = pos;
          startedBy(marked.mark())
              .ifPresent(relation -> starts.merge(relation, markPos, Math::max));
        }
      }
    }
  }
}
