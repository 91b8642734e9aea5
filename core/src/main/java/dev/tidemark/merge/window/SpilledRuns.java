package dev.tidemark.merge.window;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.ByteWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/**
 * What a {@link WindowBuffer} has spilled. With thousands of lanes each run is short, and a backlog
 * makes any number of them. So a run's index follows it on disk and names the one before, and
 * memory has only the last of each file.
 *
 * <pre>
 * run   = a block for each bucket that has halves | index
 * index = varints: offset of the index before, plus one | last position | number | offset of the run
 *         | length of each bucket
 * </pre>
 */
final class SpilledRuns {
  private static final long NONE = -1;

  /** A bucket lies between its edge and the next. */
  @SuppressWarnings("ArrayRecordComponent")
  record Run(SharedSpill file, long[] edges) {
    void scan(int bucket, WindowBuffer.Visitor visitor) {
      if (edges[bucket] < edges[bucket + 1]) {
        WindowBuffer.read(file.blockAt(edges[bucket]), visitor);
      }
    }
  }

  /** The runs in one file, less those that end below {@code fromPos}. The rest is of the last. */
  private record Chain(SharedSpill file, long fromPos, long index, long lastPos, long number) {}

  private final Deque<Chain> chains = new ArrayDeque<>(1);
  private long count;

  /** How many have ever been added. */
  long count() {
    return count;
  }

  void add(SharedSpill file, ByteWriter[] buckets, long lastPos) {
    Chain former = !chains.isEmpty() && chains.getLast().file() == file ? chains.getLast() : null;
    ByteWriter index = new ByteWriter(2 * buckets.length);
    index.writeVarLong((former == null ? NONE : former.index()) + 1);
    index.writeVarLong(lastPos);
    index.writeVarLong(count);
    index.writeVarLong(file.size());
    for (ByteWriter bucket : buckets) {
      long start = file.size();
      if (bucket.length() > 0) {
        file.append(bucket.slice());
      }
      index.writeVarLong(file.size() - start);
    }
    long at = file.size();
    file.append(index.slice());
    if (former == null) {
      chains.add(new Chain(file.share(), 0, at, lastPos, count));
    } else {
      chains.add(new Chain(file, chains.removeLast().fromPos(), at, lastPos, count));
    }
    count++;
  }

  /**
   * Visits in order the runs after the first {@code skipped} that reach this position. Those that
   * the visitor adds are left out.
   */
  void forEach(long skipped, long fromPos, Consumer<Run> visitor) {
    for (Chain chain : List.copyOf(chains)) {
      if (chain.number() >= skipped && chain.lastPos() >= fromPos) {
        newestFirst(chain, skipped, Math.max(fromPos, chain.fromPos())).reversed().forEach(visitor);
      }
    }
  }

  /** Drops the runs that end below this position. */
  void trim(long pos) {
    while (!chains.isEmpty() && chains.getFirst().lastPos() < pos) {
      chains.removeFirst().file().release();
    }
    if (!chains.isEmpty() && chains.getFirst().fromPos() < pos) {
      Chain first = chains.removeFirst();
      chains.addFirst(new Chain(first.file(), pos, first.index(), first.lastPos(), first.number()));
    }
  }

  private static List<Run> newestFirst(Chain chain, long skipped, long fromPos) {
    List<Run> runs = new ArrayList<>();
    for (long at = chain.index(); at != NONE; ) {
      ByteReader in = new ByteReader(chain.file().blockAt(at));
      at = in.readVarLong() - 1;
      if (in.readVarLong() < fromPos || in.readVarLong() < skipped) {
        break;
      }
      long[] edges = new long[WindowBuffer.BUCKETS + 1];
      for (int edge = 0; edge < edges.length; edge++) {
        edges[edge] = (edge == 0 ? 0 : edges[edge - 1]) + in.readVarLong();
      }
      runs.add(new Run(chain.file(), edges));
    }
    return runs;
  }
}
