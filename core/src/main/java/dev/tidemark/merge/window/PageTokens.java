package dev.tidemark.merge.window;

import static java.util.Objects.requireNonNull;

import dev.tidemark.model.mark.StoredScan;
import dev.tidemark.model.mark.Token;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Tells which token each page of a finished scan by page was read under. The rows of one page are
 * like a chunk of their own: they are the rows read, plus the changes there that the token missed.
 */
final class PageTokens {
  private final NavigableMap<Long, Token> byFirstPage = new TreeMap<>();

  PageTokens(StoredScan scan) {
    for (StoredScan.Piece piece : scan.pieces()) {
      piece.reads().forEach(read -> byFirstPage.put(read.fromPage(), read.token()));
    }
    byFirstPage.put(scan.extent(), requireNonNull(scan.extentToken()));
  }

  Token at(long page) {
    return requireNonNull(byFirstPage.floorEntry(page)).getValue();
  }
}
