package dev.tidemark.source;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Token;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * A read of one table that sees exactly the commits in its token and blocks no writer. {@code
 * columns} are the table's chunk columns. Images are encoded as the log encodes them, and are valid
 * only during the call that receives them. A receiver that counts bytes must be a {@link RowSink}.
 */
public interface Snapshot extends AutoCloseable {
  /** What {@link #share} gives if no other session can join. */
  String UNSHARED = "";

  Token token();

  /**
   * Up to {@code parts} distinct bounds in rising order that cut the table into roughly equal
   * parts, at far less than the cost of reading it. The last is the highest value. Empty if the
   * table has no values.
   */
  List<List<String>> sample(List<Integer> columns, int parts);

  /**
   * A bound strictly inside the range with about {@code rows} of the range's rows below it. If the
   * range begins with a tie longer than that, it is the first value after the tie. Empty if there
   * is none, because the range is that small or holds one value.
   */
  Optional<List<String>> boundAfter(List<Integer> columns, Range range, long rows);

  /** Gives every row in the range, in any order, one call per copy. */
  void read(List<Integer> columns, Range range, Consumer<Slice> images);

  /**
   * An id with which other sessions can {@linkplain Session#join join} while this one is open. It
   * may change. After the first call, only pieces may be read.
   */
  String share();

  /**
   * Gives one of {@code pieces} physical parts of the table. Over all snapshots that share a token,
   * and with the same {@code extent}, the pieces hold each row once. The extent alone decides how
   * the table is cut, and a snapshot that cannot cut it that way throws.
   */
  void readPiece(long extent, int piece, int pieces, Consumer<Slice> images);

  /** Keeps an idle connection from looking dead, and throws if it is. */
  default void keepAlive() {}

  /** The table's physical size, in the source's own unit; zero if it must be read as one piece. */
  long extent();

  /**
   * While this stays the same, a row that is not changed stays in its place from one snapshot to
   * the next. Zero if the source cannot promise that.
   */
  default long file() {
    return 0;
  }

  /**
   * Gives the rows on the pages from one number up to another, which may lie beyond the {@link
   * #extent}. Only for a snapshot that has a {@link #file}.
   */
  default void readPages(long from, long to, Consumer<Slice> images) {
    throw new UnsupportedOperationException("this source has no pages");
  }

  /** How many rows {@link #readPages} would give. */
  default long countRows(long fromPage, long toPage) {
    throw new UnsupportedOperationException("this source has no pages");
  }

  /**
   * Whether ranges would read each part of the table from disk many times over, going by the rows
   * just above this bound.
   */
  default boolean isScattered(List<Integer> columns, List<String> bound) {
    return false;
  }

  /** Only a read that was closed without a {@link SourceException} may be believed. */
  @Override
  void close();
}
