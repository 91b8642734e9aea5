package dev.tidemark.source;

import dev.tidemark.model.chunk.Pages;
import dev.tidemark.source.gate.LogGates;
import java.util.Collections;
import java.util.List;
import java.util.function.LongSupplier;

/** The source's log from some position on, for one thread. */
public interface LogTail extends AutoCloseable {
  /** As {@link Session#identity}. */
  String identity();

  /** All that it delivers has passed these. */
  LogGates gates();

  /** Every commit with a position above this one will be delivered. */
  long start();

  /**
   * What an earlier tail last confirmed, as far as this copy of the source knows, even if the log
   * from there on is gone. Zero if there is no such record. No other event ever moves it.
   */
  default long confirmedBefore() {
    return 0;
  }

  /**
   * An earlier tail confirmed this much of this copy's log, and perhaps more. A restored backup has
   * such a position too, so unlike {@link #confirmedBefore} it does not vouch for the source.
   */
  default long confirmedAtLeast() {
    return confirmedBefore();
  }

  /** Whether the source is from before {@link Session#noteSeqBase} was told of this one. */
  default boolean predates(long seqBase) {
    return false;
  }

  /** What {@link Session#noteCatalogReach} had been told when the tail opened. */
  default long catalogReach() {
    return 0;
  }

  /**
   * Raises that number, if this tail may have added to the catalog since the last call. Call it
   * before confirming, as the log cannot teach the same again afterwards. Returns false if the
   * source has no room for that now, and then nothing may be confirmed.
   */
  default boolean keepCatalogReach(LongSupplier reach) {
    return true;
  }

  /** Where the log ended when the tail opened: at or above every position ever delivered. */
  long end();

  /** Differs each time that the server is started, which is when its history can have changed. */
  long boot();

  /** As {@link Primary#server}. */
  default String server() {
    return "";
  }

  default Timeline timeline() {
    return Timeline.NONE;
  }

  /**
   * Delivers whole transactions that have arrived, waiting at most {@code waitMillis} for the
   * first. It returns after a bounded amount of work.
   *
   * @throws SourceException if the connection fails or the next commit has expired
   */
  void poll(LogListener listener, int waitMillis);

  /** False if {@link #pages} has known none so far, so that no table is being copied by page. */
  default boolean hasToldPages() {
    return false;
  }

  /**
   * The pages of the changes at these addresses, which it has delivered and not confirmed. May be
   * called from the listener.
   */
  default List<Pages> pages(List<Long> addresses) {
    return Collections.nCopies(addresses.size(), Pages.UNKNOWN);
  }

  /** Lets the source forget the log up to this position. May be called from the listener. */
  void confirm(long pos);

  /**
   * Logs again the {@link Session#request}s up to this position that no tail has confirmed, as the
   * caller passes over them.
   */
  default void repeatRequests(long pos) {}

  /**
   * Has the source add to its log for a moment, if that ends at or below this position. What it
   * adds is no change. A source need not, and its own writes then take it there.
   */
  default void growTowards(long pos) {}

  /**
   * Throws if another tail has been opened since, although this one may still have commits to
   * deliver. A source that announces no new tables need not know.
   */
  default void requireLatest() {}

  /** False while there is a sign that confirmations do not arrive, although commits do. */
  default boolean isHeard() {
    return true;
  }

  /** May be called from another thread, to abort a call. */
  @Override
  void close();
}
