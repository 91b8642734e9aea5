package dev.tidemark.model.mark;

import dev.tidemark.model.row.Digest;
import dev.tidemark.model.table.Placement;
import java.util.List;
import java.util.Map;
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
 */
public record StoredScan(
    long read, Token token, long extent, long file, ScanLayout layout, List<Piece> pieces) {

  /**
   * A stored piece.
   *
   * @param emitted what the piece's records of earlier output add up to; null if some are missing
   */
  public record Piece(int number, RunAddress run, @Nullable Digest emitted) {}

  /** See {@link Mark.Scanned#byKey}. */
  public boolean byKey() {
    return file != 0;
  }

  public StoredScan withOnly(List<Piece> some) {
    return new StoredScan(read, token, extent, file, layout, some);
  }

  /** A piece that was read twice counts once. */
  public StoredScan plus(List<Piece> more) {
    Map<Integer, Piece> all = new TreeMap<>();
    pieces.forEach(piece -> all.put(piece.number(), piece));
    more.forEach(piece -> all.putIfAbsent(piece.number(), piece));
    return withOnly(List.copyOf(all.values()));
  }

  /** Whether the stored pieces already show that the earlier output does not add up to this. */
  public boolean contradicts(Digest expected) {
    Digest sum = Digest.EMPTY;
    int parts = 0;
    for (Piece piece : pieces) {
      if (piece.emitted() == null) {
        return true;
      }
      sum = sum.plus(piece.emitted());
      parts += layout.isOfOutput(piece.number()) ? 1 : 0;
    }
    return parts == layout.sourcePieces() && !expected.hasSumOf(sum);
  }

  /** For a scan that has all its pieces. */
  public Mark.Scanned finished(Placement placement, long generation) {
    List<RunAddress> runs = pieces.stream().map(Piece::run).toList();
    return new Mark.Scanned(
        placement, generation, read, token, layout.stretches(), runs, layout.repair(), byKey());
  }
}
