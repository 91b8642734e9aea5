package dev.tidemark.merge.window;

import dev.tidemark.model.row.RowCursor;
import dev.tidemark.model.row.RowHasher;
import dev.tidemark.model.row.RowMultiset;
import dev.tidemark.model.row.Segment;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/**
 * Adds a window's net changes to rows that were staged {@link Segment#UNORDERED}. A filter of the
 * window's hashes picks the rows that it may touch. Those are summed with it, and come last.
 */
public final class UnorderedReconciler {
  /** It decides the order of the output, so a replay must use the same. */
  private static final int FILTER_BITS = 16;

  private final RowHasher hasher;
  private final RowMultiset window;
  private final Consumer<Segment> sink;
  private final BitSet filter = new BitSet();
  private boolean touched;

  public UnorderedReconciler(RowHasher hasher, RowMultiset window, Consumer<Segment> sink) {
    this.hasher = hasher;
    this.window = window;
    this.sink = sink;
    for (RowCursor changes = window.sorted(); changes.next(); ) {
      filter.set(bit(changes.hash()));
    }
  }

  public static boolean appliesTo(List<Segment> staged) {
    return !staged.isEmpty() && staged.getFirst().lastHash() == Segment.UNORDERED;
  }

  public void run(List<Segment> staged) {
    Segment.Builder builder = new Segment.Builder(sink);
    for (Segment segment : staged) {
      if (mayBeTouched(segment)) {
        sift(segment, builder);
      } else {
        builder.flush();
        sink.accept(segment);
      }
    }
    for (RowCursor rest = window.sorted(); rest.next(); ) {
      builder.add(Segment.UNORDERED, rest.image(), rest.count());
    }
    builder.flush();
  }

  private boolean mayBeTouched(Segment segment) {
    touched = false;
    if (!filter.isEmpty()) {
      segment.forEach((image, _) -> touched = touched || filter.get(bit(hasher.hash(image))));
    }
    return touched;
  }

  private void sift(Segment segment, Segment.Builder untouched) {
    segment.forEach((image, count) -> {
      long hash = hasher.hash(image);
      if (filter.get(bit(hash))) {
        window.add(hash, image, count);
      } else {
        untouched.add(Segment.UNORDERED, image, count);
      }
    });
  }

  private static int bit(long hash) {
    return (int) (hash >>> (RowHasher.BITS - FILTER_BITS));
  }
}
