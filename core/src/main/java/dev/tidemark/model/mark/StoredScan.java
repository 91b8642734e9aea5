package dev.tidemark.model.mark;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.tidemark.model.row.Digest;
import dev.tidemark.model.table.Placement;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A scan that depends on no open snapshot, with the pieces that have been stored. Any reader can
 * add any of the others, at any time.
 *
 * @param read the scan's window
 * @param token every piece of the table has seen at least these commits
 * @param file zero if they saw no others, as they shared a snapshot. Otherwise the table must still
 *     be in this file for more to be read.
 * @param pieces in the order of their numbers
 * @param compares whether it only sums the table up, for a repair that may have nothing to do
 * @param extentToken null unless the scan is {@link #byPage}. Then it is that of the snapshot which
 *     had no rows beyond the extent.
 */
public record StoredScan(
    long read,
    Token token,
    long extent,
    long file,
    ScanLayout layout,
    List<Piece> pieces,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean compares,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Token extentToken) {

  /** For a scan that stores its rows, and is not by page. */
  public StoredScan(
      long read, Token token, long extent, long file, ScanLayout layout, List<Piece> pieces) {
    this(read, token, extent, file, layout, pieces, false, null);
  }

  /**
   * A stored piece.
   *
   * @param run null in a scan that only compares
   * @param digest what the piece's records of earlier output add up to, or null if some are
   *     missing. In a scan that compares, it is that of the piece's rows.
   * @param reads in a scan by page, those that the piece was read in
   */
  public record Piece(
      int number,
      @Nullable RunAddress run,
      @JsonProperty("emitted") @Nullable Digest digest,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
          List<PagesRead> reads) {
    public Piece(int number, @Nullable RunAddress run, @Nullable Digest digest) {
      this(number, run, digest, List.of());
    }
  }

  /** The pages from this one up to those of the next read were read under this token. */
  public record PagesRead(long fromPage, Token token) {}

  /** See {@link Mark.Scanned#byKey}. */
  public boolean byKey() {
    return file != 0 && !byPage();
  }

  /** Whether each change is judged by the token under which its page was read. */
  public boolean byPage() {
    return extentToken != null;
  }

  /** How many pieces it has once it is whole. */
  public int pieceCount() {
    return compares ? layout.sourcePieces() : layout.pieces();
  }

  public StoredScan withOnly(List<Piece> some) {
    return new StoredScan(read, token, extent, file, layout, some, compares, extentToken);
  }

  /** A piece that was read twice counts once. */
  public StoredScan plus(List<Piece> more) {
    Map<Integer, Piece> all = new TreeMap<>();
    pieces.forEach(piece -> all.put(piece.number(), piece));
    more.forEach(piece -> all.putIfAbsent(piece.number(), piece));
    return withOnly(List.copyOf(all.values()));
  }

  /**
   * Whether the stored pieces already show that the earlier output does not add up to this. In a
   * scan that compares, that is asked of the table.
   */
  public boolean contradicts(Digest expected) {
    Digest sum = Digest.EMPTY;
    int parts = 0;
    for (Piece piece : pieces) {
      if (piece.digest() == null) {
        return true;
      }
      sum = sum.plus(piece.digest());
      parts += compares || layout.isOfOutput(piece.number()) ? 1 : 0;
    }
    int all = compares ? layout.sourcePieces() : ScanLayout.outputPieces(layout.stretches());
    return parts == all && !expected.hasSumOf(sum);
  }

  /** For a scan that has all its pieces, and contradicts nothing. */
  public Mark finished(Placement placement, long generation) {
    if (compares) {
      return new Mark.Unchanged(placement, generation, read, token);
    }
    List<RunAddress> runs = pieces.stream().map(Piece::run).map(Objects::requireNonNull).toList();
    return new Mark.Scanned(
        placement, generation, read, token, layout.stretches(), runs, layout.repair(), byKey());
  }
}
