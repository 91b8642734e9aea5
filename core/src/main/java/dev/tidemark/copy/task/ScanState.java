package dev.tidemark.copy.task;

import dev.tidemark.model.mark.RunAddress;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.row.Digest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one task knows of the scan it takes part in.
 *
 * @param shared the id by which others can join this task's snapshot
 * @param reading the piece in hand, or -1
 * @param news the staged pieces that the planner's latest word did not have. A new planner's first
 *     word has none, so it learns all that any surviving task knows.
 */
public record ScanState(
    ScanLayout layout, Opened opened, String shared, int reading, List<Piece> news) {
  /**
   * The scan's first snapshot.
   *
   * @param lowPos what writing its low mark returned
   * @param file zero if every piece is read under that snapshot. Otherwise each has later ones, and
   *     the table must still be in this file.
   * @param server the primary on which all those later snapshots must be taken
   */
  public record Opened(long read, long lowPos, Token token, long extent, long file, long server) {
    public boolean byKey() {
      return file != 0;
    }
  }

  /**
   * A staged piece.
   *
   * @param emitted what the piece's records of earlier output add up to; null if some are missing
   */
  public record Piece(int number, RunAddress run, @Nullable Digest emitted) {}
}
