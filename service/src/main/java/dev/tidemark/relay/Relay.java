package dev.tidemark.relay;

import dev.tidemark.journal.Catalog;
import dev.tidemark.journal.JournalWriter;
import dev.tidemark.source.LogTail;
import dev.tidemark.source.Source;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** One run of the relay, from opening the source's log until a call throws. */
public final class Relay implements AutoCloseable {
  private static final int SPLIT_BYTES = 512 << 10;
  private static final int FLUSH_MILLIS = 2;
  private static final int IDLE_WAIT_MILLIS = 50;
  private static final int ROUND_MILLIS = 200;

  /** After this many appends, every shard has been told of this position. */
  private record Round(long appends, long pos) {}

  private final JournalWriter journal;
  private final LogTail tail;
  private final Batcher batcher;
  private final Router router;
  private final Deque<Round> rounds = new ArrayDeque<>();

  private long flushedPos;
  private long roundPos;
  private long durablePos;
  private long flushedMillis = Long.MIN_VALUE;
  private long roundMillis = Long.MIN_VALUE;

  /** Takes over the journal writer, and closes it also if the start fails. */
  public Relay(Source source, String owner, JournalWriter journal, Catalog catalog) {
    this(source, owner, journal, catalog, SPLIT_BYTES);
  }

  /** As above, splitting transactions over batches of this size. */
  public Relay(
      Source source, String owner, JournalWriter journal, Catalog catalog, int splitBytes) {
    this.journal = journal;
    LogTail opened = null;
    try {
      History history = new History(catalog, journal);
      boolean second = owner.endsWith(Source.SECOND);
      for (int shard = 0; second && shard < journal.shards(); shard++) {
        if (journal.last(shard).isEmpty()) {
          throw new dev.tidemark.source.SourceException("the first relay must begin the epoch");
        }
      }
      opened = source.tail(owner);
      Catalog.Binding binding = history.open(source.address(), opened);
      tail = opened;
      batcher = new Batcher(journal, history.lineages(binding, tail), tail.start(), splitBytes);
      // A new second slot starts beyond log that the first has still to send.
      batcher.declaresGaps = !second;
      // Read after the tail has opened, so it has the route of every start mark below the tail.
      List<Catalog.Route> routes = catalog.routes();
      router =
          new Router(
              batcher,
              journal.shards(),
              routes,
              begin ->
                  history.check(
                      binding, begin.pos(), History.stamp(begin.txid(), begin.commitMicros())));
    } catch (RuntimeException e) {
      if (opened != null) {
        opened.close();
      }
      journal.close();
      throw e;
    }
    flushedPos = tail.start();
    roundPos = tail.start();
    durablePos = tail.start();
  }

  /** Does a slice of work, waiting briefly if there is none. */
  public void step(long nowMillis) {
    tail.poll(router, batcher.committedPos() > flushedPos ? 1 : IDLE_WAIT_MILLIS);
    long pos = batcher.committedPos();
    boolean round = pos > roundPos && nowMillis >= roundMillis + ROUND_MILLIS;
    if (round || nowMillis >= flushedMillis + FLUSH_MILLIS) {
      batcher.flush(round);
      flushedPos = pos;
      flushedMillis = nowMillis;
    }
    if (round) {
      rounds.add(new Round(batcher.appends(), pos));
      roundPos = pos;
      roundMillis = nowMillis;
    }
    confirm();
  }

  /** Stays one round behind, so that a successor meets the journal's last transaction again. */
  private void confirm() {
    long durable = journal.durable();
    while (!rounds.isEmpty() && rounds.getFirst().appends() <= durable) {
      tail.confirm(durablePos);
      batcher.confirmed(durablePos);
      durablePos = rounds.removeFirst().pos();
    }
  }

  /** May be called from another thread, to abort a step. */
  @Override
  public void close() {
    try (journal) {
      tail.close();
    }
  }
}
