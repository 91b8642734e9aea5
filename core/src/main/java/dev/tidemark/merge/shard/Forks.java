package dev.tidemark.merge.shard;

import dev.tidemark.follow.journal.Batch;
import dev.tidemark.follow.journal.BatchParser;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.follow.journal.Epochs;
import dev.tidemark.model.progress.ShardProgress;
import java.util.HashSet;
import java.util.Set;

/**
 * Finds how far a shard's last report can be trusted, when its journal is passed over. That journal
 * may tell of a failover that undid reported commits. So may what is lost of it, unless the source
 * has never had one.
 *
 * <p>A fork has been announced if it is of the run of the source that made the last reported
 * commit, or of an earlier run. That it precedes this commit in the journal does not show so, as
 * the commit's batch may be a late one. That it precedes the head which the commit's relay found
 * does.
 */
final class Forks {
  private final ShardProgress last;

  /** Of the batches that have the last reported commit. */
  private final Set<Batch.Lineage> reported = new HashSet<>();

  private boolean hasFailedOver;
  private boolean forksFromReport;
  private boolean isPastHead;
  private long forkPos = Long.MAX_VALUE;
  private long promotedPos = Long.MAX_VALUE;

  private Forks(ShardProgress last) {
    this.last = last;
  }

  /** The events above this position may be of commits that are undone. */
  static long soundPos(ShardProgress last, ShardLog log) {
    Forks forks = new Forks(last);
    log.scanJournal(bytes -> BatchParser.parseIfIntact(bytes).ifPresent(forks::survey));
    if (forks.hasFailedOver && forks.reported.isEmpty() && !forks.forksFromReport) {
      return 0;
    }
    log.scanJournal(bytes -> BatchParser.parseIfIntact(bytes).ifPresent(forks::heed));
    return Math.min(last.pos(), Math.min(forks.forkPos, forks.promotedPos));
  }

  private void survey(Batch batch) {
    Batch.Lineage lineage = batch.lineage();
    hasFailedOver |= lineage.timeline() > 1;
    forksFromReport |= lineage.forkPos() != 0 && lineage.headPos() == last.pos();
    if (hasLastCommit(batch)) {
      reported.add(lineage);
    }
  }

  private void heed(Batch batch) {
    Batch.Lineage lineage = batch.lineage();
    if (Epochs.hasLaterHistory(last.epoch(), lineage.epoch())) {
      return;
    }
    long pos = lineage.forkPos() == 0 ? Long.MAX_VALUE : lineage.forkPos();
    if (isPromotedSince(lineage)) {
      // What landed after its relay had looked at the journal may be undone, with no fork named.
      promotedPos = Math.min(promotedPos, Math.min(pos, lineage.headPos()));
    } else if (reported.stream().noneMatch(one -> one.boot() == lineage.boot())) {
      forkPos = Math.min(forkPos, pos);
    }
    if (!isPastHead && reported.stream().anyMatch(one -> isHeadOf(one, batch))) {
      isPastHead = true;
      forkPos = Long.MAX_VALUE;
    }
  }

  private boolean isPromotedSince(Batch.Lineage lineage) {
    return !reported.isEmpty()
        && reported.stream().allMatch(one -> lineage.timeline() > Math.max(1, one.timeline()));
  }

  /** A batch that only repeats the head may be of any later relay. */
  private static boolean isHeadOf(Batch.Lineage reader, Batch batch) {
    return batch.to().pos() == reader.headPos()
        && batch.stamp() == reader.headStamp()
        && batch.to().pos() > batch.lineage().headPos();
  }

  private boolean hasLastCommit(Batch batch) {
    return batch.entries().stream()
        .anyMatch(entry ->
            entry instanceof Entry.Begin begin
                && begin.pos() <= last.pos()
                && begin.commitMicros() == last.commitMicros());
  }
}
