package dev.tidemark.copy.task;

import dev.tidemark.model.mark.ScanLayout;
import dev.tidemark.model.mark.StoredScan.Piece;
import dev.tidemark.model.mark.Token;
import java.util.List;

/**
 * What one task knows of the scan whose snapshot it shares.
 *
 * @param shared the id by which others can join this task's snapshot
 * @param reading the piece in hand, or -1
 * @param capped whether a cap on reading keeps it from beginning a piece
 * @param news the staged pieces that the planner's latest word did not have. A new planner's first
 *     word has none, so it learns all that any surviving task knows.
 */
public record ScanState(
    ScanLayout layout,
    Opened opened,
    String shared,
    int reading,
    boolean capped,
    List<Piece> news) {

  /**
   * The scan's snapshot.
   *
   * @param lowPos what writing its low mark returned
   */
  public record Opened(long read, long lowPos, Token token, long extent) {}
}
