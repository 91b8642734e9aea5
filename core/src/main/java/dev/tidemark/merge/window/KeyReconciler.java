package dev.tidemark.merge.window;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.Image;
import dev.tidemark.model.row.PairedCount;
import dev.tidemark.model.row.RowCursor;
import dev.tidemark.model.row.RowHasher;
import dev.tidemark.model.row.Segment;
import dev.tidemark.model.table.Capture;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Reconciles the rows of a scan whose pieces were read under different snapshots. A row that was
 * changed meanwhile may have moved, and so have been read twice or not at all. So every staged row
 * whose key the window touched is dropped, and the window gives that key's last image instead. A
 * row that nothing touched stayed in its place, and was read once.
 *
 * <p>A repair stages every row with a {@link PairedCount}, as the difference alone would not do: a
 * touched key with none may have been read as it was emitted, or neither read nor emitted.
 */
public final class KeyReconciler {
  private final RowHasher hasher;
  private final List<Integer> key;
  private final RowCursor window;
  private final boolean repair;
  private final Consumer<Segment> sink;
  private final Segment.Builder builder;

  /** An image of each key with {@code touchedHash} that the window has. */
  private final List<Slice> touched = new ArrayList<>();

  /** A repair's net counts for the rows with {@code correctedHash}. */
  private final Map<Slice, Long> corrections = new TreeMap<>();

  private long correctedHash = -1;
  private long touchedHash = -1;
  private boolean more;

  /** {@code window} has each image that was changed, with a positive count if it is there now. */
  public KeyReconciler(Capture capture, RowCursor window, boolean repair, Consumer<Segment> sink) {
    this.repair = repair;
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
      if (repair || touchedHash == lastHash || (more && window.hash() <= segment.lastHash())) {
        segment.forEach(this::merge);
      } else {
        builder.flush();
        sink.accept(segment);
      }
      lastHash = segment.lastHash();
    }
    takeWindowThrough(Long.MAX_VALUE);
    releaseCorrections();
    builder.flush();
  }

  private void merge(Slice image, long count) {
    long hash = hasher.hash(image);
    takeWindowThrough(hash);
    long read = repair ? PairedCount.read(count) : count;
    long emitted = repair ? PairedCount.emitted(count) : 0;
    add(hash, image, (hash == touchedHash && isTouched(image) ? 0 : read) - emitted);
  }

  private void add(long hash, Slice image, long count) {
    if (count != 0 && repair) {
      if (hash != correctedHash) {
        releaseCorrections();
        correctedHash = hash;
      }
      corrections.merge(Slice.of(image.toArray()), count, Long::sum);
    } else if (count != 0) {
      builder.add(hash, image, count);
    }
  }

  /** A key's old row is deleted before its new one is added, for consumers that go by key. */
  private void releaseCorrections() {
    for (int sign : List.of(-1, 1)) {
      corrections.forEach((image, count) -> {
        if (Long.signum(count) == sign) {
          builder.add(correctedHash, image, count);
        }
      });
    }
    corrections.clear();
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
        add(touchedHash, window.image(), 1);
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
