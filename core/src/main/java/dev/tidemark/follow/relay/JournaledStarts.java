package dev.tidemark.follow.relay;

import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.Batch;
import dev.tidemark.follow.journal.BatchParser;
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
 * Finds the starts that lie between a shard's last report and the position at which this relay
 * began. Neither the reports nor the relay's log show those, so it reads that part of the journal,
 * once for each shard that is asked about.
 */
final class JournaledStarts {
  private final IntFunction<Stream<Slice>> newestFirst;
  private final int epoch;
  private final long beganPos;

  /** By shard and relation, the position of the latest start. */
  private final Map<Integer, Map<Long, Long>> found = new HashMap<>();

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

  boolean follow(ShardProgress report, long relation) {
    return report.pos() < beganPos
        && found.computeIfAbsent(report.shard(), _ -> search(report)).getOrDefault(relation, 0L)
            > report.pos();
  }

  private Map<Long, Long> search(ShardProgress report) {
    Map<Long, Long> starts = new HashMap<>();
    Iterator<Slice> batches = newestFirst.apply(report.shard()).iterator();
    long unreadPos = beganPos;
    while (unreadPos > report.pos() && batches.hasNext()) {
      Batch batch = BatchParser.parseIfIntact(batches.next()).orElse(null);
      // A relay that was held up may have appended a batch from far below.
      if (batch != null && batch.lineage().epoch() == epoch && batch.to().pos() >= unreadPos) {
        note(batch, starts);
        unreadPos = Math.min(unreadPos, batch.from().pos());
      }
    }
    return starts;
  }

  private static void note(Batch batch, Map<Long, Long> starts) {
    long pos = 0;
    for (Entry entry : batch.entries()) {
      if (entry instanceof Entry.Begin begin) {
        pos = begin.pos();
      } else if (entry instanceof Entry.Marked marked) {
        long markPos = pos;
        startedBy(marked.mark()).ifPresent(relation -> starts.merge(relation, markPos, Math::max));
      }
    }
  }
}
