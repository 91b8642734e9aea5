package dev.tidemark.follow.relay;

import dev.tidemark.follow.journal.Batch;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.follow.journal.JournalWriter;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.table.GateHistory;
import dev.tidemark.source.LogListener;
import dev.tidemark.source.LogTail;
import dev.tidemark.source.Source;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.gate.LogStretch;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** One run of the relay, from opening the source's log until a call throws. */
public final class Relay implements AutoCloseable {
  public static final int SPLIT_BYTES = 512 << 10;

  /** How long changes are gathered, in a pipeline of up to so many shards. */
  private static final int FLUSH_MILLIS = 6;

  private static final int SHARDS_OF_QUICK_FLUSH = 8;

  /**
   * Each write to a shard costs its brokers several fetches, so more shards are written less often.
   */
  private static final int FLUSH_MILLIS_PER_SHARD = 3;

  private static final int LONGEST_FLUSH_MILLIS = 100;
  private static final int IDLE_WAIT_MILLIS = 50;

  /** How often even an idle shard is told the position. */
  private static final int TELL_MILLIS = 200;

  /** A successor sends the last two rounds again before anything new. */
  private static final int ROUND_MILLIS = 50;

  /** After this many appends, every shard has been told of this position. */
  private record Round(long appends, long pos) {}

  private final Outbox outbox;
  private final LogTail tail;
  private final Catalog catalog;
  private final int epoch;
  private final int flushMillis;
  private final Batcher batcher;
  private final Router router;
  private final LogListener listener;
  private final Deque<Round> rounds = new ArrayDeque<>();

  private long flushedPos;
  private long roundPos;
  private long durablePos;
  private long flushedMillis = Long.MIN_VALUE;
  private long toldMillis = Long.MIN_VALUE;
  private long roundMillis = Long.MIN_VALUE;

  /**
   * Takes over the journal writer, and closes it also if the start fails.
   *
   * @param progress must not wait
   * @param splitBytes transactions are split over batches of this size
   */
  public Relay(
      Source source,
      String owner,
      JournalWriter journal,
      Catalog catalog,
      ProgressView progress,
      NewTableFilter admission,
      Path spillDirectory,
      int splitBytes) {
    this.catalog = catalog;
    flushMillis =
        Math.clamp(
            FLUSH_MILLIS
                + (long) FLUSH_MILLIS_PER_SHARD * (journal.shards() - SHARDS_OF_QUICK_FLUSH),
            FLUSH_MILLIS,
            LONGEST_FLUSH_MILLIS);
    outbox = new Outbox(journal, spillDirectory);
    LogTail opened = null;
    long start;
    try {
      RestoreDetector history = new RestoreDetector(catalog, journal);
      history.primary().ifPresent(source::expect);
      List<GateHistory> gates = catalog.gates();
      opened = source.tail(owner);
      Catalog.Binding binding = history.open(source.address(), opened);
      if (history.compare(binding, opened)) {
        long boot = opened.boot();
        opened.close();
        opened = source.tail(owner);
        if (opened.boot() != boot) {
          throw new SourceException("the source has restarted again");
        }
      }
      tail = opened;
      start = history.start(tail);
      history.repeatRequests(tail, start);
      Catalog.Binding accepted = history.accept(binding, tail);
      epoch = accepted.epoch();
      List<Batch.Lineage> lineages = history.lineages(binding, tail);
      tail.gates().open(gates, stretch(lineages, start), epoch, this::isOfPresentEpoch);
      batcher =
          new Batcher(
              outbox,
              lineages,
              start,
              splitBytes,
              tail::pages,
              () -> {
                // After a crash, a source that knew only of an earlier epoch would pass for a
                // backup.
                var _ = tail.keepCatalogReach(catalog::reach);
                history.introduced(accepted);
              });
      // Read after the tail has opened, so it has the route of every start mark below the tail.
      List<Catalog.Route> routes = catalog.routes();
      if (!isOfPresentEpoch()) {
        // A new epoch forgets every route, so this relay would journal no table's changes.
        throw new SourceException("a new epoch has begun, so this relay restarts");
      }

      // Until a shard has gone beyond what earlier relays wrote, it may compare their batches with
      // ours.
      long headPos = lineages.stream().mapToLong(Batch.Lineage::headPos).max().orElseThrow();
      JournaledStarts starts = new JournaledStarts(journal::newestFirst, epoch, start);
      Deals deals =
          new Deals(progress, admission::includes, starts, epoch, Math.max(start, headPos + 1));
      if (tail.hasToldPages()) {
        routes.forEach(route -> deals.expectCopyByPage(route.relation(), 0));
      }
      router = new Router(batcher, tail.gates()::passes, journal.shards(), routes, deals);
      listener =
          new NewTables(
              router,
              admission,
              () -> history.requireLatest(tail),
              lineages.stream().mapToLong(Relay::sharedPos).toArray());
    } catch (RuntimeException e) {
      if (opened != null) {
        opened.close();
      }
      journal.close();
      throw e;
    }
    flushedPos = start;
    roundPos = start;
    durablePos = start;
  }

  private static LogStretch stretch(List<Batch.Lineage> lineages, long start) {
    long shared = lineages.stream().mapToLong(Relay::sharedPos).max().orElseThrow();
    return new LogStretch(
        start, shared, lineages.stream().mapToLong(Batch.Lineage::headPos).max().orElseThrow());
  }

  private boolean isOfPresentEpoch() {
    return catalog.binding().filter(bound -> bound.epoch() == epoch).isPresent();
  }

  /** How far a shard's journal has come in the log that the source has now. */
  private static long sharedPos(Batch.Lineage shard) {
    return shard.forkPos() == 0 ? shard.headPos() : Math.min(shard.headPos(), shard.forkPos());
  }

  /** The epoch in which it writes. It must start over if the catalog has another. */
  public int epoch() {
    return epoch;
  }

  /** Does a slice of work, waiting briefly if there is none. */
  public void step(long nowMillis) {
    outbox.pump();
    boolean busy = batcher.committedPos() > flushedPos || outbox.isHolding();
    router.review(nowMillis);
    tail.poll(listener, busy ? 1 : IDLE_WAIT_MILLIS);
    long pos = batcher.committedPos();
    boolean tell = pos > roundPos && nowMillis >= toldMillis + TELL_MILLIS;
    if (tell || nowMillis >= flushedMillis + flushMillis) {
      batcher.flush(tell);
      flushedPos = pos;
      flushedMillis = nowMillis;
      toldMillis = tell ? nowMillis : toldMillis;
      endRoundIfDue(nowMillis);
    }
    confirm();
  }

  private void endRoundIfDue(long nowMillis) {
    if (nowMillis >= roundMillis + ROUND_MILLIS && batcher.sentPos() > roundPos) {
      roundPos = batcher.sentPos();
      roundMillis = nowMillis;
      rounds.add(new Round(outbox.appends(), roundPos));
    }
  }

  /** Stays one round behind, so that a successor meets the journal's last transaction again. */
  private void confirm() {
    long durable = outbox.durable();
    while (!rounds.isEmpty() && rounds.getFirst().appends() <= durable) {
      if (tail.keepCatalogReach(catalog::reach)) {
        tail.confirm(durablePos);
        tail.gates().confirmed(durablePos);
        batcher.confirmed(durablePos);
      }
      durablePos = rounds.removeFirst().pos();
    }
  }

  @Override
  public void close() {
    try (outbox) {
      tail.close();
    }
  }
}
