package dev.tidemark.merge.window;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.CountedRow;
import dev.tidemark.model.row.RowCursor;
import dev.tidemark.model.row.RowHasher;
import dev.tidemark.model.row.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Adds a window's net changes to a chunk's staged rows. Both come in the same order, so this is one
 * pass, and a segment with no change in its stretch of hashes goes through unread.
 */
public final class Reconciler {

  private final RowHasher hasher;
  private final RowCursor window;
  private final boolean repair;
  private final Consumer<Segment> sink;
  private final Segment.Builder builder;
  private final List<CountedRow> heldBack = new ArrayList<>();
  private long heldHash;
  private boolean more;

  public Reconciler(RowHasher hasher, RowCursor window, boolean repair, Consumer<Segment> sink) {
    this.hasher = hasher;
    this.window = window;
    this.repair = repair;
    this.sink = sink;
    this.builder = new Segment.Builder(sink);
    this.more = window.next();
  }

  public void run(List<Segment> staged) {
    for (Segment segment : staged) {
      if (repair || (more && window.hash() <= segment.lastHash())) {
        segment.forEach(this::merge);
      } else {
        builder.flush();
        sink.accept(segment);
      }
    }
    for (; more; more = window.next()) {
      add(window.hash(), window.image(), window.count());
    }
    releaseHeld();
    builder.flush();
  }

  private void merge(Slice image, long stagedCount) {
    long hash = hasher.hash(image);
    long count = stagedCount;
    for (; more && window.hash() <= hash; more = window.next()) {
      int order = window.hash() < hash ? -1 : window.image().compareTo(image);
      if (order > 0) {
        break;
      } else if (order == 0) {
        count += window.count();
      } else {
        add(window.hash(), window.image(), window.count());
      }
    }
    add(hash, image, count);
  }

  /** A repair deletes a key's old row before it adds the new, for consumers that go by key. */
  private void add(long hash, Slice image, long count) {
    if (hash != heldHash) {
      releaseHeld();
      heldHash = hash;
    }
    if (repair && count > 0) {
      heldBack.add(new CountedRow(Slice.of(image.toArray()), count));
    } else if (count != 0) {
      builder.add(hash, image, count);
    }
  }

  private void releaseHeld() {
    for (CountedRow row : heldBack) {
      builder.add(heldHash, row.image(), row.count());
    }
    heldBack.clear();
  }
}
