package dev.tidemark.merge.merger;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.Entry;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * A queue of commits that takes a few bytes for each, as all of a node's shards can have long ones
 * at once. Only its two ends are objects. Blocks of signed varints lie between, with each number as
 * its step from the commit before.
 */
final class PackedCommits {
  private static final int BLOCK_COMMITS = 256;
  private static final Entry.Begin ZERO = new Entry.Begin(0, 0, 0);

  private final Deque<Entry.Begin> oldest = new ArrayDeque<>();
  private final Deque<byte[]> blocks = new ArrayDeque<>();
  private final Deque<Entry.Begin> newest = new ArrayDeque<>();

  int size() {
    return oldest.size() + blocks.size() * BLOCK_COMMITS + newest.size();
  }

  void add(Entry.Begin commit) {
    newest.add(commit);
    if (newest.size() == BLOCK_COMMITS) {
      ByteWriter block = new ByteWriter(8 * BLOCK_COMMITS);
      Entry.Begin last = ZERO;
      for (Entry.Begin next : newest) {
        block.writeSignedVarLong(next.pos() - last.pos());
        block.writeSignedVarLong(next.txid() - last.txid());
        block.writeSignedVarLong(next.commitMicros() - last.commitMicros());
        last = next;
      }
      blocks.add(block.toArray());
      newest.clear();
    }
  }

  Entry.Begin getFirst() {
    return front().getFirst();
  }

  Entry.Begin removeFirst() {
    return front().removeFirst();
  }

  void clear() {
    oldest.clear();
    blocks.clear();
    newest.clear();
  }

  private Deque<Entry.Begin> front() {
    if (oldest.isEmpty() && !blocks.isEmpty()) {
      Entry.Begin last = ZERO;
      for (ByteReader in = new ByteReader(Slice.of(blocks.removeFirst())); in.hasMore(); ) {
        last =
            new Entry.Begin(
                last.pos() + in.readSignedVarLong(),
                last.txid() + in.readSignedVarLong(),
                last.commitMicros() + in.readSignedVarLong());
        oldest.add(last);
      }
    }
    return oldest.isEmpty() ? newest : oldest;
  }
}
