package dev.tidemark.merge.window;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.chunk.ValueAxis;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.StoredScan;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.row.RowMultiset;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One generation's open windows, and the changes that they may need. */
public final class Windows implements AutoCloseable {
  /**
   * The window needs the changes from {@code fromPos} on. Its low mark is at {@code lowPos}. {@code
   * byKey} is that of the scan that it is a fold of. A scan has {@code stored} until it is
   * finished. One by page keeps that for its folds, which name it as {@code pagesOf}.
   */
  public record Window(
      long read,
      Range range,
      long fromPos,
      long lowPos,
      Mark.@Nullable Scanned scan,
      boolean byKey,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable StoredScan stored,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long pagesOf) {
    private @Nullable StoredScan storedByPage() {
      return stored != null && stored.byPage() ? stored : null;
    }
  }

  public record Saved(
      List<Window> open,
      long doubtfulFrom,
      WindowArchive.@Nullable Saved archive,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
          List<PageTokens.Block> tokens) {
    public static final Saved NONE = new Saved(List.of(), Long.MAX_VALUE, null, List.of());
  }

  private final Supplier<Entry.Begin> transaction;
  private final WindowArchive archive;
  private final WindowBuffer backlog;
  private final DividedBuckets buckets;
  private final PageTokens pageTokens;
  private final Map<Long, Window> open = new LinkedHashMap<>();
  private final DoubtfulCommits doubtful;
  private final long savedDoubtfulFrom;

  /** {@code transaction} gives the one that is being merged, or else the last one. */
  public Windows(
      SpillManager spills, WindowStore store, Supplier<Entry.Begin> transaction, Saved saved) {
    this.transaction = transaction;
    this.doubtful = new DoubtfulCommits(spills);
    this.backlog = new WindowBuffer(spills);
    this.archive = new WindowArchive(spills, store, saved.archive());
    this.buckets = new DividedBuckets(spills, archive, backlog);
    this.pageTokens = new PageTokens(spills, store, saved.tokens());
    this.savedDoubtfulFrom = saved.doubtfulFrom();
    saved.open().forEach(window -> open.put(window.read(), window));
  }

  public Saved save() {
    return new Saved(List.copyOf(open.values()), doubtfulFrom(), archive.save(), pageTokens.save());
  }

  /** Keeps one half of a change of the current transaction. */
  public void add(long hash, long count, Slice image) {
    add(hash, count, image, true);
  }

  /** As {@link #add}, for a transaction that was merged before the state was saved. */
  public void restore(long hash, long count, Slice image) {
    add(hash, count, image, pos() >= savedDoubtfulFrom);
  }

  private void add(long hash, long count, Slice image, boolean isDoubtful) {
    Entry.Begin begin = transaction.get();
    if (isDoubtful) {
      doubtful.add(begin);
    }
    if (begin.pos() > archive.throughPos()) {
      backlog.add(begin.pos(), hash, begin.txid(), count, image);
    }
  }

  /** Every read whose low mark follows this token in the log sees what it saw. */
  public void logged(Token token) {
    doubtful.logged(token);
    backlog.trim(neededPos());
    archive.trim(neededPos());
  }

  public void open(long read, Range range) {
    open.putIfAbsent(
        read,
        new Window(read, range, Math.min(doubtfulFrom(), pos()), pos(), null, false, null, 0));
  }

  /** Nothing is staged under a scan's own window, so from here on it holds no staging back. */
  public void scanned(Mark.Scanned scan) {
    open.computeIfPresent(
        scan.read(),
        (read, window) ->
            new Window(
                read,
                window.range(),
                window.fromPos(),
                Long.MAX_VALUE,
                scan,
                scan.byKey(),
                window.storedByPage(),
                0));
  }

  /** As {@link #scanned}, for a scan that lacks pieces. */
  public void stored(StoredScan news) {
    Window window = open.get(news.read());
    if (window != null && window.scan() == null) {
      StoredScan all =
          pageTokens.moveOut(window.stored() == null ? news : window.stored().plus(news.pieces()));
      open.put(
          news.read(),
          new Window(
              news.read(), window.range(), window.fromPos(), Long.MAX_VALUE, null, false, all, 0));
    }
  }

  public void branch(long read, long scan) {
    Window trunk = open.get(scan);
    if (trunk != null) {
      open.computeIfAbsent(
          read,
          _ ->
              new Window(
                  read,
                  trunk.range(),
                  trunk.fromPos(),
                  pos(),
                  null,
                  trunk.byKey(),
                  null,
                  trunk.storedByPage() == null ? 0 : scan));
    }
  }

  public boolean isOpen(long read) {
    return open.containsKey(read);
  }

  public boolean isByKey(long read) {
    return requireNonNull(open.get(read)).byKey();
  }

  /** The folds of a scan by page end with it. */
  public void close(long read) {
    Window closed = open.remove(read);
    if (closed != null && closed.storedByPage() != null) {
      open.values().removeIf(window -> window.pagesOf() == read);
      pageTokens.forget(read);
    }
    if (open.isEmpty()) {
      buckets.close();
    }
  }

  public Collection<Window> all() {
    return open.values();
  }

  /** Offsets of the {@link WindowStore}, with the first and the last that a successor needs. */
  public LongStream storeOffsets() {
    return LongStream.concat(archive.offsets(), pageTokens.offsets());
  }

  /** The lowest position that a successor needs from the journal. */
  public long journalPos() {
    return Math.min(doubtfulFrom(), Math.max(neededPos(), archive.throughPos() + 1));
  }

  /** Between transactions. A read of a range ends too soon for its window to be worth it. */
  public void archiveIfOlderThan(long pos) {
    if (journalPos() <= pos && all().stream().anyMatch(each -> each.range().equals(Range.ALL))) {
      archive.extend(backlog, pos());
    }
  }

  /** Comes before {@link #fold}. False if changes or tokens that the chunk needs are lost. */
  public boolean fetch(Mark.High high) {
    return archive.fetch(fromPos(high), high.chunk()) && pageTokens.fetch(pagesOf(high));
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
  public void fold(
      Mark.High high, Function<Slice, @Nullable Slice> imageIfInRange, RowMultiset multiset) {
    long step = isByKey(high.read()) ? 1 : 0;
    long[] weight = {1};
    Function<Slice, LongPredicate> tokenOf = tokens(high);
    WindowBuffer.Visitor visitor =
        (hash, txid, count, kept) -> {
          boolean isUnseen = high.chunk().hasHash(hash) && !tokenOf.apply(kept).test(txid);
          Slice image = isUnseen ? imageIfInRange.apply(kept) : null;
          if (image != null) {
            multiset.add(hash, image, count * weight[0]);
            weight[0] += step;
          }
        };
    buckets.scan(fromPos(high), high.chunk(), visitor);
  }

  @Override
  public void close() {
    buckets.close();
    doubtful.close();
    pageTokens.close();
    backlog.close();
    archive.close();
  }

  /** Gives which transactions were seen by the token that a change is judged by. */
  private Function<Slice, LongPredicate> tokens(Mark.High high) {
    if (pagesOf(high) == 0) {
      LongPredicate sees = high.token()::sees;
      return _ -> sees;
    }
    NavigableMap<Long, LongPredicate> reads =
        pageTokens.byFirstPage(requireNonNull(requireNonNull(open.get(pagesOf(high))).stored()));
    return located -> requireNonNull(reads.floorEntry(ValueAxis.pageOf(located))).getValue();
  }

  private long pagesOf(Mark.High high) {
    return requireNonNull(open.get(high.read())).pagesOf();
  }

  private long fromPos(Mark.High high) {
    return requireNonNull(open.get(high.read())).fromPos();
  }

  private long pos() {
    return transaction.get().pos();
  }

  private long doubtfulFrom() {
    return doubtful.fromPos();
  }
}
