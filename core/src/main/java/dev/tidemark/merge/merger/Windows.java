package dev.tidemark.merge.merger;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.row.RowMultiset;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One generation's open windows, and the changes that they may need. */
final class Windows implements AutoCloseable {
  /**
   * The window needs the changes from {@code fromPos} on. Its low mark is at {@code lowPos}. {@code
   * byKey} is that of the scan that it is a fold of.
   */
  record Window(
      long read,
      Range range,
      long fromPos,
      long lowPos,
      Mark.@Nullable Scanned scan,
      boolean byKey) {}

  record Saved(List<Window> open, long doubtfulFrom, WindowArchive.@Nullable Saved archive) {
    static final Saved NONE = new Saved(List.of(), Long.MAX_VALUE, null);
  }

  final WindowArchive archive;

  private final ShardContext shard;
  private final WindowBuffer backlog;
  private final Map<Long, Window> open = new LinkedHashMap<>();
  private final DoubtfulCommits doubtful = new DoubtfulCommits();
  private final long savedDoubtfulFrom;

  Windows(ShardContext shard, Saved saved) {
    this.shard = shard;
    this.backlog = new WindowBuffer(shard.spills);
    this.archive = new WindowArchive(shard, saved.archive());
    this.savedDoubtfulFrom = saved.doubtfulFrom();
    saved.open().forEach(window -> open.put(window.read(), window));
  }

  Saved save() {
    return new Saved(List.copyOf(open.values()), doubtfulFrom(), archive.save());
  }

  /** Keeps one half of a change of the current transaction. */
  void add(long hash, long count, Slice image) {
    add(hash, count, image, true);
  }

  /** As {@link #add}, for a transaction that was merged before the state was saved. */
  void restore(long hash, long count, Slice image) {
    add(hash, count, image, shard.pos() >= savedDoubtfulFrom);
  }

  private void add(long hash, long count, Slice image, boolean isDoubtful) {
    Entry.Begin begin = shard.transaction;
    if (isDoubtful) {
      doubtful.add(begin);
    }
    if (begin.pos() > archive.throughPos()) {
      backlog.add(begin.pos(), hash, begin.txid(), count, image);
    }
  }

  /** Every read whose low mark follows this token in the log sees what it saw. */
  void logged(Token token) {
    doubtful.logged(token);
    backlog.trim(neededPos());
    archive.trim(neededPos());
  }

  void open(long read, Range range) {
    open.putIfAbsent(
        read,
        new Window(read, range, Math.min(doubtfulFrom(), shard.pos()), shard.pos(), null, false));
  }

  /** Nothing is staged under a scan's own window, so from here on it holds no staging back. */
  void scanned(Mark.Scanned scan) {
    open.computeIfPresent(
        scan.read(),
        (read, window) ->
            new Window(read, window.range(), window.fromPos(), Long.MAX_VALUE, scan, scan.byKey()));
  }

  void branch(long read, long scan) {
    Window trunk = open.get(scan);
    if (trunk != null) {
      open.computeIfAbsent(
          read,
          _ -> new Window(read, trunk.range(), trunk.fromPos(), shard.pos(), null, trunk.byKey()));
    }
  }

  boolean isOpen(long read) {
    return open.containsKey(read);
  }

  boolean isByKey(long read) {
    return requireNonNull(open.get(read)).byKey();
  }

  void close(long read) {
    open.remove(read);
  }

  Collection<Window> all() {
    return open.values();
  }

  /** The lowest position that a successor needs from the journal. */
  long journalPos() {
    return Math.min(doubtfulFrom(), Math.max(neededPos(), archive.throughPos() + 1));
  }

  /** Between transactions. A read of a range ends too soon for its window to be worth it. */
  void archiveIfOlderThan(long pos) {
    if (journalPos() <= pos && all().stream().anyMatch(each -> each.range().equals(Range.ALL))) {
      archive.extend(backlog, shard.pos());
    }
  }

  /** Comes before {@link #fold}. False if changes that the chunk needs are lost. */
  boolean fetch(Mark.High high) {
    return archive.fetch(fromPos(high), high.chunk());
  }

  /** The lowest position that any window, open or still to come, can need. */
  private long neededPos() {
    long pos = doubtfulFrom();
    for (Window window : open.values()) {
      pos = Math.min(pos, window.fromPos());
    }
    return pos;
  }

  /**
   * Adds up the changes to the chunk that its token did not see. By key, each weighs more than the
   * one before. As a keyed image comes and goes in turn, its sum is then never zero, and has the
   * sign of its last change.
   */
  void fold(Mark.High high, Predicate<Slice> inRange, RowMultiset multiset) {
    long step = isByKey(high.read()) ? 1 : 0;
    long[] weight = {1};
    WindowBuffer.Visitor visitor =
        (hash, txid, count, image) -> {
          if (high.chunk().hasHash(hash) && !high.token().sees(txid) && inRange.test(image)) {
            multiset.add(hash, image, count * weight[0]);
            weight[0] += step;
          }
        };
    archive.scan(fromPos(high), high.chunk(), visitor);
    backlog.scan(fromPos(high), high.chunk(), visitor);
  }

  @Override
  public void close() {
    backlog.close();
    archive.close();
  }

  private long fromPos(Mark.High high) {
    return requireNonNull(open.get(high.read())).fromPos();
  }

  private long doubtfulFrom() {
    return doubtful.fromPos();
  }
}
