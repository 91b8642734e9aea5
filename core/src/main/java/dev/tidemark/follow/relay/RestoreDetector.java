package dev.tidemark.follow.relay;

import dev.tidemark.follow.journal.Batch;
import dev.tidemark.follow.journal.BatchParser;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.follow.journal.Epochs;
import dev.tidemark.follow.journal.JournalWriter;
import dev.tidemark.source.LogListener;
import dev.tidemark.source.LogTail;
import dev.tidemark.source.SourceException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Notices that the source no longer has the log that the journal was made from, because it was
 * restored or replaced, and then starts a new epoch.
 *
 * <p>Each shard's last batch names a transaction. The source must have that very transaction at
 * that position. Nothing is sent before that is known, as it could fill a hole in the journal with
 * another history's changes. The journal is read before the tail opens, so that another relay's
 * newer batches cannot make the source look short.
 *
 * <p>A failover that lost commits is told apart by its timeline, which says where the two logs
 * part. Positions may not fall within an epoch, so the new log is passed over up to the journal's
 * furthest head, and all from the fork to there becomes a gap, which a repair then closes.
 */
final class RestoreDetector {
  private static final int WAIT_MILLIS = 100;

  /**
   * A new primary passes the journal's head about as soon as it has taken as many writes as were
   * lost. If that takes longer than this, it is treated as restored, so that output moves again.
   */
  private static final long OVERTAKE_MICROS = 30_000_000;

  /**
   * A shard's furthest transaction, and what its last batch says of the source's run. A batch that
   * only repeats passes on the head that it knew.
   */
  private record Head(long pos, long stamp, long boot, long comparedPos, int timeline) {
    static final Head NONE = new Head(0, 0, 0, 0, 0);

    static Head of(Batch batch) {
      Batch.Lineage lineage = batch.lineage();
      boolean further = batch.to().pos() > lineage.headPos();
      return new Head(
          further ? batch.to().pos() : lineage.headPos(),
          further ? batch.stamp() : lineage.headStamp(),
          lineage.boot(),
          lineage.comparedPos(),
          lineage.timeline());
    }

    /** Where the tail's log parts from the one that has this head; zero if it has the head too. */
    long forkPos(LogTail tail) {
      long fork = tail.timeline().forks().getOrDefault(timeline, Long.MAX_VALUE);
      return fork < pos ? fork : 0;
    }

    /** Only a head that the tail sends again can have been compared. */
    Batch.Lineage lineage(int epoch, LogTail tail, boolean forked) {
      long comparedNow = pos > tail.start() && !forked ? pos : 0;
      return new Batch.Lineage(
          epoch,
          tail.boot(),
          boot == tail.boot() ? comparedPos : comparedNow,
          pos,
          stamp,
          tail.timeline().id(),
          forkPos(tail));
    }
  }

  private final List<Head> heads = new ArrayList<>();
  private final Set<Long> boots = new HashSet<>();
  private final Catalog catalog;
  private final Optional<Catalog.Binding> bound;
  private final NavigableMap<Long, Long> expectedStamps = new TreeMap<>();
  private List<Head> undone = List.of();

  RestoreDetector(Catalog catalog, JournalWriter journal) {
    this.catalog = catalog;
    this.bound = catalog.binding();
    for (int shard = 0; shard < journal.shards(); shard++) {
      Optional<Batch> last =
          journal
              .last(shard)
              .flatMap(BatchParser::parseIfIntact)
              .filter(batch -> Epochs.shareHistory(batch.lineage().epoch(), epoch()));
      last.ifPresent(batch -> boots.add(batch.lineage().boot()));
      Head head = last.map(Head::of).orElse(Head.NONE);
      heads.add(head);
      expectedStamps.put(head.pos(), head.stamp());
    }
  }

  /** What each shard's batches are to say about their history. */
  List<Batch.Lineage> lineages(Catalog.Binding binding, LogTail tail) {
    return heads.stream()
        .map(head ->
            (Epochs.shareHistory(binding.epoch(), epoch()) ? head : Head.NONE)
                .lineage(binding.epoch(), tail, !undone.isEmpty()))
        .toList();
  }

  /** Returns the binding under which this tail may be relayed. */
  Catalog.Binding open(String address, LogTail tail) {
    Catalog.Binding binding = bound.orElse(null);
    boolean same =
        binding != null && (binding.isUnknown() || binding.identity().equals(tail.identity()));
    if (binding != null && !binding.admits(address, tail.identity())) {
      throw new WrongSourceException(binding.address(), address);
    }
    undone = heads.stream().filter(head -> same && head.forkPos(tail) != 0).toList();
    if (!undone.isEmpty()) {
      expectedStamps.clear();
    }
    if (binding != null && same && expectedStamps.higherKey(tail.end()) == null) {
      expectedStamps.headMap(tail.start(), true).clear();
      // An unknown binding means that the catalog was lost and rebuilt, so it may lack routes, and
      // a table's changes would be dropped without a trace. A new epoch has every table repaired.
      return bind(
          binding.isUnknown()
              ? new Catalog.Binding(address, tail.identity(), Epochs.renewed(epoch()))
              : binding);
    }
    expectedStamps.clear();
    return bind(new Catalog.Binding(address, tail.identity(), epoch() + 1));
  }

  private Catalog.Binding bind(Catalog.Binding next) {
    if (!catalog.bind(next).equals(next)) {
      throw new SourceException("another relay bound the source first");
    }
    return next;
  }

  /**
   * If the source has restarted since the journal was written, reads the log up to the journal's
   * heads and compares. Returns whether it did, and so used the tail up.
   */
  boolean compare(Catalog.Binding binding, LogTail tail) {
    if (expectedStamps.isEmpty() || boots.equals(Set.of(tail.boot()))) {
      return false;
    }
    LogListener comparer = new BeginListener(begin -> check(binding, begin));
    while (!expectedStamps.isEmpty()) {
      tail.poll(comparer, WAIT_MILLIS);
    }
    return true;
  }

  /** Returns the position after which to relay. After a fork, it reads the tail up to there. */
  long start(Catalog.Binding binding, LogTail tail) {
    Head furthest = undone.stream().max(Comparator.comparingLong(Head::pos)).orElse(null);
    if (furthest == null) {
      return tail.start();
    }
    // The wait is timed by the log itself, so that it goes on if another relay takes over.
    long[] reached = {tail.start()};
    long[] promotedMicros = {Long.MAX_VALUE};
    LogListener skipper =
        new BeginListener(begin -> {
          reached[0] = begin.pos();
          if (begin.pos() > furthest.forkPos(tail) && begin.pos() <= furthest.pos()) {
            promotedMicros[0] = Math.min(promotedMicros[0], begin.commitMicros());
            if (begin.commitMicros() - promotedMicros[0] > OVERTAKE_MICROS) {
              throw restored(binding);
            }
          }
        });
    while (reached[0] <= furthest.pos()) {
      tail.poll(skipper, WAIT_MILLIS);
    }
    return reached[0];
  }

  private void check(Catalog.Binding binding, Entry.Begin begin) {
    if (expectedStamps.isEmpty() || begin.pos() < expectedStamps.firstKey()) {
      return;
    }
    if (!Map.entry(begin.pos(), begin.stamp()).equals(expectedStamps.pollFirstEntry())) {
      throw restored(binding);
    }
  }

  /** Begins a new epoch, in which the next relay starts. */
  private SourceException restored(Catalog.Binding binding) {
    catalog.bind(new Catalog.Binding(binding.address(), binding.identity(), binding.epoch() + 1));
    return new SourceException("the source was restored; every table will be copied again");
  }

  private int epoch() {
    return bound.map(Catalog.Binding::epoch).orElse(0);
  }
}
