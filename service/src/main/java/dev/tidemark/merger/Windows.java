package dev.tidemark.merger;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.Slice;
import dev.tidemark.chunk.Range;
import dev.tidemark.journal.Entry;
import dev.tidemark.mark.Mark;
import dev.tidemark.row.RowHasher;
import dev.tidemark.row.Tally;
import dev.tidemark.source.Token;
import dev.tidemark.table.Capture;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One generation's open windows, and the changes that they may need. */
final class Windows implements AutoCloseable {
  /** The window needs the changes from {@code fromPos} on. Its low mark is at {@code lowPos}. */
  record Window(long read, Range range, long fromPos, long lowPos, Mark.@Nullable Scanned scan) {}

  record Saved(List<Window> open, long doubtfulFrom) {
    static final Saved NONE = new Saved(List.of(), Long.MAX_VALUE);
  }

  private record Doubtful(long txid, long pos) {}

  private final Shard shard;
  private final Backlog backlog;
  private final Map<Long, Window> open = new LinkedHashMap<>();
  private final Deque<Doubtful> doubtful = new ArrayDeque<>();
  private final long savedDoubtfulFrom;

  Windows(Shard shard, Saved saved) {
    this.shard = shard;
    this.backlog = new Backlog(shard.spills);
    this.savedDoubtfulFrom = saved.doubtfulFrom();
    saved.open().forEach(window -> open.put(window.read(), window));
  }

  Saved save() {
    return new Saved(List.copyOf(open.values()), doubtfulFrom());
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
    if (isDoubtful && (doubtful.isEmpty() || doubtful.getLast().pos() != begin.pos())) {
      doubtful.add(new Doubtful(begin.txid(), begin.pos()));
    }
    backlog.add(begin.pos(), hash, begin.txid(), count, image);
  }

  /** Every read whose low mark follows this token in the log sees what it saw. */
  void logged(Token token) {
    doubtful.removeIf(commit -> token.sees(commit.txid()));
    backlog.trim(neededPos());
  }

  void open(long read, Range range) {
    open.putIfAbsent(
        read, new Window(read, range, Math.min(doubtfulFrom(), shard.pos()), shard.pos(), null));
  }

  /** Nothing is staged under a scan's own window, so from here on it holds no staging back. */
  void scanned(Mark.Scanned scan) {
    open.computeIfPresent(
        scan.read(),
        (read, window) -> new Window(read, window.range(), window.fromPos(), Long.MAX_VALUE, scan));
  }

  void branch(long read, long scan) {
    Window trunk = open.get(scan);
    if (trunk != null) {
      open.computeIfAbsent(
          read, _ -> new Window(read, trunk.range(), trunk.fromPos(), shard.pos(), null));
    }
  }

  boolean isOpen(long read) {
    return open.containsKey(read);
  }

  void close(long read) {
    open.remove(read);
  }

  Collection<Window> all() {
    return open.values();
  }

  /** The lowest position that any window, open or still to come, can need. */
  long neededPos() {
    long pos = doubtfulFrom();
    for (Window window : open.values()) {
      pos = Math.min(pos, window.fromPos());
    }
    return pos;
  }

  /** As {@link #fold}, for the part of the window that was dropped from memory. */
  void reread(
      Mark.High high, Capture capture, RowHasher hasher, Predicate<Slice> inRange, Tally tally) {
    long fromPos = requireNonNull(open.get(high.read())).fromPos();
    if (backlog.droppedPos < fromPos) {
      return;
    }
    int lanes = capture.placement().lanes();
    int lane = capture.placement().shards().indexOf(shard.index);
    boolean[] unseen = {false};
    shard.rereader.reread(
        fromPos,
        backlog.droppedPos,
        entry -> {
          if (entry instanceof Entry.Begin begin) {
            unseen[0] =
                begin.pos() >= fromPos
                    && begin.pos() <= backlog.droppedPos
                    && !high.token().sees(begin.txid());
          } else if (unseen[0]
              && entry instanceof Entry.Row row
              && row.relation() == capture.shape().relation()) {
            for (int count = -1; count <= 1; count += 2) {
              Slice image = count < 0 ? row.before() : row.after();
              long hash = image == null ? 0 : hasher.hash(image);
              if (image != null
                  && high.chunk().hasHash(hash)
                  && RowHasher.lane(hash, lanes) == lane
                  && inRange.test(image)) {
                tally.add(hash, image, count);
              }
            }
          }
        });
  }

  /** Adds up the changes to the chunk that its token did not see. */
  void fold(Mark.High high, Predicate<Slice> inRange, Tally tally) {
    backlog.scan(
        requireNonNull(open.get(high.read())).fromPos(),
        high.chunk(),
        (hash, txid, count, image) -> {
          if (high.chunk().hasHash(hash) && !high.token().sees(txid) && inRange.test(image)) {
            tally.add(hash, image, count);
          }
        });
  }

  @Override
  public void close() {
    backlog.close();
  }

  private long doubtfulFrom() {
    return doubtful.isEmpty() ? Long.MAX_VALUE : doubtful.getFirst().pos();
  }
}
