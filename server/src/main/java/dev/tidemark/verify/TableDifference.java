package dev.tidemark.verify;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.Digest;
import dev.tidemark.model.row.Image;
import dev.tidemark.model.row.RowCursor;
import dev.tidemark.model.row.RowHasher;
import dev.tidemark.model.row.RowMultiset;
import dev.tidemark.model.table.Shape;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One table's output minus its source rows. It is zero in every bucket exactly if the two are
 * equal, as far as a 128-bit hash can tell. Safe to share between threads.
 */
final class TableDifference implements AutoCloseable {
  private static final int MAX_EXAMPLES = 10;
  private static final int MAX_VALUE_CHARACTERS = 80;

  private final Shape shape;
  private final Digest[] buckets;
  private final Set<Integer> suspects;
  private final RowMultiset rows;

  /** Keeps the rows of the {@code suspects} too, which are buckets that differed before. */
  TableDifference(
      Shape shape, int bucketCount, Set<Integer> suspects, long budgetBytes, Path spillDirectory) {
    this.shape = shape;
    this.suspects = suspects;
    buckets = new Digest[bucketCount];
    Arrays.fill(buckets, Digest.EMPTY);
    rows = new RowMultiset(new RowHasher(shape.key()), budgetBytes, spillDirectory);
  }

  /** Sums for one thread, so that threads meet only over the rows of suspects. */
  final class Part implements AutoCloseable {
    private final long[] sums = new long[3 * buckets.length];

    void add(Slice image, long count) {
      Digest hash = Digest.EMPTY.plus(image, 1);
      int bucket = Math.floorMod(hash.high(), buckets.length);
      sums[3 * bucket] += count;
      sums[3 * bucket + 1] += count * hash.high();
      sums[3 * bucket + 2] += count * hash.low();
      if (!suspects.isEmpty() && suspects.contains(bucket)) {
        synchronized (TableDifference.this) {
          rows.add(image, count);
        }
      }
    }

    @Override
    public void close() {
      synchronized (TableDifference.this) {
        for (int at = 0; at < buckets.length; at++) {
          buckets[at] =
              buckets[at].plus(new Digest(sums[3 * at], sums[3 * at + 1], sums[3 * at + 2]));
        }
      }
    }
  }

  /** Only for a balance with one bucket, as a sum cannot be shared out. */
  synchronized void add(Digest output) {
    buckets[0] = buckets[0].plus(output.minus(Digest.EMPTY));
  }

  synchronized Digest sum() {
    return Arrays.stream(buckets).reduce(Digest.EMPTY, Digest::plus);
  }

  synchronized Set<Integer> unequalBuckets() {
    Set<Integer> unequal = new HashSet<>();
    for (int bucket = 0; bucket < buckets.length; bucket++) {
      if (!buckets[bucket].equals(Digest.EMPTY)) {
        unequal.add(bucket);
      }
    }
    return unequal;
  }

  /** Names rows of the suspects only. */
  synchronized Finding.Differs differences(List<String> flaws) {
    long missing = 0;
    long extra = 0;
    List<Finding.Row> examples = new ArrayList<>();
    for (RowCursor row = rows.sorted(); row.next(); ) {
      missing += Math.max(0, -row.count());
      extra += Math.max(0, row.count());
      if (examples.size() < MAX_EXAMPLES) {
        examples.add(new Finding.Row(row.count(), values(row.image())));
      }
    }
    return new Finding.Differs(shape.name(), missing, extra, examples, flaws);
  }

  @Override
  public synchronized void close() {
    rows.close();
  }

  private Map<String, @Nullable String> values(Slice image) {
    Map<String, @Nullable String> named = new LinkedHashMap<>();
    List<@Nullable String> values = Image.values(image, shape.columns().size());
    for (int column = 0; column < values.size(); column++) {
      String value = values.get(column);
      if (value != null && value.codePointCount(0, value.length()) > MAX_VALUE_CHARACTERS) {
        value = value.substring(0, value.offsetByCodePoints(0, MAX_VALUE_CHARACTERS)) + "...";
      }
      named.put(shape.columns().get(column).name(), value);
    }
    return named;
  }
}
