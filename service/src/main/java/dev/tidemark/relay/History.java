package dev.tidemark.relay;

import dev.tidemark.journal.Batch;
import dev.tidemark.journal.BatchParser;
import dev.tidemark.journal.Catalog;
import dev.tidemark.journal.Entry;
import dev.tidemark.journal.Epochs;
import dev.tidemark.journal.JournalWriter;
import dev.tidemark.source.LogListener;
import dev.tidemark.source.LogTail;
import dev.tidemark.source.SourceException;
import java.util.ArrayList;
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
 */
final class History {
  private static final int WAIT_MILLIS = 100;

  /**
   * A shard's furthest transaction, and what its last batch says of the source's run. A batch that
   * only repeats passes on the head that it knew.
   */
  private record Head(long pos, long stamp, long boot, long comparedPos) {
    static final Head NONE = new Head(0, 0, 0, 0);

    static Head of(Batch batch) {
      Batch.Lineage lineage = batch.lineage();
      boolean further = batch.to().pos() > lineage.headPos();
      return new Head(
          further ? batch.to().pos() : lineage.headPos(),
          further ? batch.stamp() : lineage.headStamp(),
          lineage.boot(),
          lineage.comparedPos());
    }

    /** Only a head that the tail sends again can have been compared. */
    Batch.Lineage lineage(int epoch, LogTail tail) {
      long comparedNow = pos > tail.start() ? pos : 0;
      return new Batch.Lineage(
          epoch, tail.boot(), boot == tail.boot() ? comparedPos : comparedNow, pos, stamp);
    }
  }

  private final List<Head> heads = new ArrayList<>();
  private final Set<Long> boots = new HashSet<>();
  private final Catalog catalog;
  private final Optional<Catalog.Binding> bound;
  private final NavigableMap<Long, Long> expectedStamps = new TreeMap<>();

  History(Catalog catalog, JournalWriter journal) {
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
                .lineage(binding.epoch(), tail))
        .toList();
  }

  /** Only the low half of the id is in every source's log. */
  static long stamp(long txid, long commitMicros) {
    return commitMicros * 0x9E3779B97F4A7C15L + (int) txid;
  }

  /** Returns the binding under which this tail may be relayed. */
  Catalog.Binding open(String address, LogTail tail) {
    Catalog.Binding binding = bound.orElse(null);
    boolean same =
        binding != null && (binding.isUnknown() || binding.identity().equals(tail.identity()));
    if (binding != null && !binding.admits(address, tail.identity())) {
      throw new WrongSourceException(binding.address(), address);
    }
    if (binding != null && same && expectedStamps.higherKey(tail.end()) == null) {
      expectedStamps.headMap(tail.start(), true).clear();
      // A route that this relay missed would lose its table's changes without a trace.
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

  private void check(Catalog.Binding binding, Entry.Begin begin) {
    if (expectedStamps.isEmpty() || begin.pos() < expectedStamps.firstKey()) {
      return;
    }
    long stamp = stamp(begin.txid(), begin.commitMicros());
    if (!Map.entry(begin.pos(), stamp).equals(expectedStamps.pollFirstEntry())) {
      catalog.bind(new Catalog.Binding(binding.address(), binding.identity(), binding.epoch() + 1));
      throw new SourceException("the source was restored; every table will be copied again");
    }
  }

  private int epoch() {
    return bound.map(Catalog.Binding::epoch).orElse(0);
  }
}
