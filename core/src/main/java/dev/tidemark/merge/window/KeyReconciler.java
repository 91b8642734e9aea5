package dev.tidemark.merge.window;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.Image;
import dev.tidemark.model.row.RowCursor;
import dev.tidemark.model.row.RowHasher;
import dev.tidemark.model.row.Segment;
import dev.tidemark.model.table.Capture;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Reconciles the rows of a scan whose pieces were read under different snapshots. A row that was
 * changed meanwhile may have moved, and so have been read twice or not at all. So every staged row
 * whose key the window touched is dropped, and the window gives that key's last image instead. A
 * row that nothing touched stayed in its place, and was read once.
 */
public final class KeyReconciler {
  private final RowHasher hasher;
  private final List<Integer> key;
  private final RowCursor window;
  private final Consumer<Segment> sink;
  private final Segment.Builder builder;

  /** An image of each key with {@code touchedHash} that the window has. */
  private final List<Slice> touched = new ArrayList<>();

  private long touchedHash = -1;
  private boolean more;

  /** {@code window} has each image that was changed, with a positive count if it is there now. */
  public KeyReconciler(Capture capture, RowCursor window, Consumer<Segment> sink) {
    key = capture.shape().key();
    this.window = window;
    this.sink = sink;
    hasher = capture.hasher();
    builder = new Segment.Builder(sink);
    more = window.next();
  }

  public void run(List<Segment> staged) {
    long lastHash = Long.MIN_VALUE;
    for (Segment segment : staged) {
      // Rows with one hash can span two segments. So a segment is opened not only if the window
      // touches it, but also if the last segment ended on a hash that the window touched.
      if (touchedHash == lastHash || (more && window.hash() <= segment.lastHash())) {
        segment.forEach(this::merge);
      } else {
        builder.flush();
        sink.accept(segment);
      }
      lastHash = segment.lastHash();
    }
    takeWindowThrough(Long.MAX_VALUE);
    builder.flush();
  }

  private void merge(Slice image, long count) {
    long hash = hasher.hash(image);
    takeWindowThrough(hash);
    if (hash != touchedHash || !isTouched(image)) {
      builder.add(hash, image, count);
    }
  }

  private void takeWindowThrough(long hash) {
    for (; more && window.hash() <= hash; more = window.next()) {
      if (window.hash() != touchedHash) {
        touched.clear();
        touchedHash = window.hash();
      }
      if (!isTouched(window.image())) {
        touched.add(Slice.of(window.image().toArray()));
      }
      if (window.count() > 0) {
        builder.add(touchedHash, window.image(), 1);
      }
    }
  }

  private boolean isTouched(Slice image) {
    return touched.stream()
        .anyMatch(other ->
            key.stream()
                .allMatch(column ->
                    Objects.equals(Image.cell(image, column), Image.cell(other, column))));
  }
}
