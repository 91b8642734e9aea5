package dev.tidemark.merge.window;

import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.mark.Token;
import java.util.ArrayList;
import java.util.function.Predicate;

/**
 * A lane's commits that no logged token has seen yet. Log that was written while no node ran has no
 * tokens, and can have any number of commits. Once the shard has no room to keep them apart, they
 * are joined into a span of ids. That can only keep a window open further back, which changes no
 * output. A span may hold the id of a long transaction, and then lasts as long.
 */
final class DoubtfulCommits implements AutoCloseable {
  private static final int SPAN_BYTES = 48;

  /** {@code pos} is that of its first commit. */
  private record Span(long firstTxid, long lastTxid, long pos) {
    Span and(long txid) {
      return new Span(Math.min(firstTxid, txid), Math.max(lastTxid, txid), pos);
    }

    boolean isSeenBy(Token token) {
      return token.sees(lastTxid)
          && (firstTxid == lastTxid
              || token.running().stream().noneMatch(txid -> firstTxid <= txid && txid < lastTxid));
    }
  }

  private final SpillManager spills;
  private final ArrayList<Span> spans = new ArrayList<>();
  private long lastPos;

  DoubtfulCommits(SpillManager spills) {
    this.spills = spills;
  }

  void add(Entry.Begin commit) {
    if (!spans.isEmpty() && lastPos == commit.pos()) {
      return;
    }
    lastPos = commit.pos();
    if (spans.isEmpty() || spills.hasRoomForDoubts()) {
      spans.add(new Span(commit.txid(), commit.txid(), commit.pos()));
      spills.doubtsResized(SPAN_BYTES);
    } else {
      spans.add(spans.removeLast().and(commit.txid()));
    }
  }

  void logged(Token token) {
    forget(span -> span.isSeenBy(token));
  }

  /** The position of the first; the largest number if there is none. */
  long fromPos() {
    return spans.isEmpty() ? Long.MAX_VALUE : spans.getFirst().pos();
  }

  int spans() {
    return spans.size();
  }

  @Override
  public void close() {
    forget(_ -> true);
  }

  private void forget(Predicate<Span> isOver) {
    long before = spans.size();
    spans.removeIf(isOver);
    spans.trimToSize();
    spills.doubtsResized(SPAN_BYTES * (spans.size() - before));
  }
}
