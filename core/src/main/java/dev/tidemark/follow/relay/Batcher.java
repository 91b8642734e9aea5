package dev.tidemark.follow.relay;

import dev.tidemark.follow.journal.Batch;
import dev.tidemark.follow.journal.BatchBuilder;
import dev.tidemark.follow.journal.Cursor;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.chunk.Pages;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Cuts the log into each shard's chain of batches. */
final class Batcher {
  /** A batch ends after the transaction that takes it to this size. */
  private static final int BATCH_BYTES = 64 << 10;

  /** Finding a row's pages takes far more memory than a short row, and every shard has its own. */
  private static final int MOST_LACKING_PAGES = 16 << 10;

  private final Outbox outbox;

  private final int splitBytes;
  private final Runnable onIntroduced;
  private final Function<List<Long>, List<Pages>> pages;
  private final Feed[] feeds;
  private final List<Feed> inTransaction = new ArrayList<>();

  private final BitSet spared = new BitSet();
  private int entriesSincePages;
  private long floor;
  private long journaledPos;
  private @Nullable Feed latest;
  private long latestNumber;

  private long committedPos;
  private long committedStamp;
  private Entry.Begin transaction = new Entry.Begin(0, 0, 0);

  private static final class Feed {
    final int shard;
    final BatchBuilder builder = new BatchBuilder();
    Batch.Lineage lineage;
    Cursor from;
    boolean open;

    /** Whether a whole transaction in its builder has an entry. Empty ones can wait. */
    boolean awaited;

    Feed(int shard, Batch.Lineage lineage, long start) {
      this.lineage = lineage;
      this.shard = shard;
      this.from = Cursor.after(start);
    }
  }

  /**
   * A transaction is split over batches only once it has taken one past {@code splitBytes}.
   *
   * @param pages as {@link dev.tidemark.source.LogTail#pages}
   * @param onIntroduced runs once every shard has a batch, and before any gets an entry
   */
  Batcher(
      Outbox outbox,
      List<Batch.Lineage> lineages,
      long start,
      int splitBytes,
      Function<List<Long>, List<Pages>> pages,
      Runnable onIntroduced) {
    this.pages = pages;
    this.outbox = outbox;
    this.splitBytes = splitBytes;
    this.onIntroduced = onIntroduced;
    this.floor = start;
    this.committedPos = start;
    this.feeds = new Feed[outbox.shards()];
    Arrays.setAll(feeds, shard -> new Feed(shard, lineages.get(shard), start));
  }

  int splitBytes() {
    return splitBytes;
  }

  long committedPos() {
    return committedPos;
  }

  /** The position up to which every shard's batches have been sent. Ask only after a flush. */
  long sentPos() {
    return Arrays.stream(feeds).mapToLong(feed -> feed.from.pos()).min().orElseThrow();
  }

  void confirmed(long pos) {
    floor = pos;
    journaledPos = pos;
  }

  void begin(Entry.Begin begin) {
    if (transaction.pos() == 0) {
      introduce(begin);
    }
    transaction = begin;
  }

  /**
   * A shard with no batch cannot be compared with a source that has restarted, which then halts the
   * pipeline. So each gets an empty one that names a transaction, before any gets an entry. Until
   * then no merger has anything of this epoch to commit, and to replace it costs nothing.
   *
   * <p>Where the journal was lost, only the empty one is blind. A later one may land after the
   * batches of the source's next run, and would cost a gap.
   */
  private void introduce(Entry.Begin first) {
    for (Feed feed : feeds) {
      if (feed.lineage.headPos() == 0) {
        Batch.Lineage lineage =
            feed.lineage.isBlind()
                ? feed.lineage
                : feed.lineage.withHead(first.pos(), first.stamp());
        outbox.append(
            feed.shard, feed.builder.finish(lineage, floor, feed.from, feed.from, 0), feed.from);
        feed.lineage = feed.lineage.introduced();
      }
    }
    outbox.awaitDurable();
    onIntroduced.run();
  }

  /** The builder to which this shard's entry with this number is to be added. */
  BatchBuilder builder(int shard, long number) {
    Feed feed = feeds[shard];
    Feed last = latest;
    // A shard's batch is normally sent when its next entry comes. If the last shard's is already
    // huge, it is sent now, or every shard could be left holding a huge row until the commit.
    if (last != null && last != feed && last.open && last.builder.bytes() >= 2L * splitBytes) {
      send(last, new Cursor(transaction.pos(), latestNumber), transaction.stamp());
      open(last);
    }
    if (++entriesSincePages > MOST_LACKING_PAGES) {
      fillPages();
    }
    latest = feed;
    latestNumber = number;
    if (!feed.open) {
      feed.open = true;
      inTransaction.add(feed);
      open(feed);
    } else if (feed.builder.bytes() >= splitBytes) {
      send(feed, new Cursor(transaction.pos(), number - 1), transaction.stamp());
      open(feed);
      flush(false);
    }
    return feed.builder;
  }

  /**
   * Another relay may give the shard an entry of this transaction. A merger compares two runs of
   * the source by its last transaction, and another relay's batch can end at any. So the shard gets
   * this one all the same, empty.
   */
  void spare(int shard) {
    spared.set(shard);
  }

  void commit() {
    committedPos = transaction.pos();
    committedStamp = transaction.stamp();
    for (int shard = spared.nextSetBit(0); shard >= 0; shard = spared.nextSetBit(shard + 1)) {
      if (!feeds[shard].open) {
        open(feeds[shard]);
        close(feeds[shard]);
      }
    }
    spared.clear();
    for (Feed feed : inTransaction) {
      feed.open = false;
      feed.awaited = true;
      close(feed);
    }
    inTransaction.clear();
  }

  /** Sends the whole transactions that wait; with {@code all}, tells idle shards the position. */
  void flush(boolean all) {
    for (Feed feed : feeds) {
      if (!feed.open && (feed.awaited || (all && feed.from.pos() < committedPos))) {
        send(feed, Cursor.after(committedPos), committedStamp);
      }
    }
  }

  private void open(Feed feed) {
    feed.builder.begin(transaction.pos(), transaction.txid(), transaction.commitMicros());
  }

  private void close(Feed feed) {
    feed.builder.commit();
    if (feed.builder.bytes() >= BATCH_BYTES) {
      send(feed, Cursor.after(committedPos), committedStamp);
    }
  }

  /** One question to the source serves every shard. */
  private void fillPages() {
    List<Long> addresses =
        Arrays.stream(feeds).flatMap(feed -> feed.builder.lackingPages()).toList();
    if (!addresses.isEmpty()) {
      Iterator<Pages> found = pages.apply(addresses).iterator();
      Arrays.stream(feeds).forEachOrdered(feed -> feed.builder.fillPages(found));
    }
    entriesSincePages = 0;
  }

  private void send(Feed feed, Cursor to, long stamp) {
    if (feed.builder.lacksPages()) {
      fillPages();
    }
    Batch.Lineage lineage = feed.lineage.journaled(journaledPos);
    outbox.append(feed.shard, feed.builder.finish(lineage, floor, feed.from, to, stamp), to);
    feed.from = to;
    feed.awaited = false;
  }
}
