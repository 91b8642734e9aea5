package dev.tidemark.merge.window;

import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.mark.Token;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * A lane's commits that no logged token has seen yet. Log that was written while no node ran has no
 * tokens, and can have any number of commits. Those are joined into spans of ids. That can only
 * keep a window open further back, which changes no output.
 */
final class DoubtfulCommits {
  private static final int MOST_APART = 1024;

  /**
   * Heartbeats come far more often. A span may hold the id of a long transaction, and then lasts as
   * long.
   */
  private static final long SILENT_MICROS = 5_000_000;

  /** {@code pos} is that of its first commit. */
  private record Span(long firstTxid, long lastTxid, long pos) {
    Span and(Span later) {
      return new Span(
          Math.min(firstTxid, later.firstTxid), Math.max(lastTxid, later.lastTxid), pos);
    }

    boolean isSeenBy(Token token) {
      return token.sees(lastTxid)
          && (firstTxid == lastTxid
              || token.running().stream().noneMatch(txid -> firstTxid <= txid && txid < lastTxid));
    }
  }

  private final Deque<Span> spans = new ArrayDeque<>();
  private long lastPos;

  /** When the source made the first commit after the last token; zero before that. */
  private long silentFromMicros;

  void add(Entry.Begin commit) {
    if (!spans.isEmpty() && lastPos == commit.pos()) {
      return;
    }
    lastPos = commit.pos();
    silentFromMicros = silentFromMicros == 0 ? commit.commitMicros() : silentFromMicros;
    if (spans.size() >= MOST_APART
        && Math.abs(commit.commitMicros() - silentFromMicros) > SILENT_MICROS) {
      Span all = spans.stream().reduce(Span::and).orElseThrow();
      spans.clear();
      spans.add(all);
    }
    spans.add(new Span(commit.txid(), commit.txid(), commit.pos()));
  }

  void logged(Token token) {
    silentFromMicros = 0;
    spans.removeIf(span -> span.isSeenBy(token));
  }

  /** The position of the first; the largest number if there is none. */
  long fromPos() {
    return spans.isEmpty() ? Long.MAX_VALUE : spans.getFirst().pos();
  }

  int spans() {
    return spans.size();
  }
}
