package dev.tidemark.verify;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.chunk.BlobValueException;
import dev.tidemark.model.chunk.Point;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.chunk.UnorderedValueException;
import dev.tidemark.model.chunk.ValueAxis;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.table.Shape;
import dev.tidemark.source.Session;
import dev.tidemark.source.Snapshot;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a table range by range, each under a snapshot of its own, and then tells which changes
 * those saw. A row's values put it in one range, so each half of a change has one token to go by.
 */
final class SourceRanges {
  private static final double AIM_NANOS = 1e9;

  /** The more parts, the fewer rows lie above the highest value in the sample. */
  private static final int SAMPLED_PARTS = 256;

  /** A table that yields this many times its rows grows as fast as it is read. */
  private static final int OUTGROWN = 4;

  /** Ranges grow from the first to this many times its rows. */
  private static final int MOST_GROWTH = 32;

  /**
   * How a table is cut.
   *
   * @param columns those of an index; empty if the table is read whole
   */
  record Plan(List<Integer> columns, long firstRows, long tableRows) {
    static final Plan WHOLE = new Plan(List.of(), 0, 0);
  }

  private final Shape shape;
  private final Plan plan;
  private final ValueAxis axis;
  private final NavigableMap<Point, Token> tokens = new TreeMap<>();
  private @Nullable Range left = Range.ALL;
  private long rows;
  private long askedRows;
  private volatile boolean hasUnplacedValue;

  SourceRanges(Shape shape, Plan plan) {
    this.shape = shape;
    this.plan = plan;
    axis = new ValueAxis(shape, plan.columns());
    rows = plan.firstRows();
  }

  boolean isDone() {
    return left == null;
  }

  /** Whether it has met a value with no place in its column's order, and so proves nothing. */
  boolean hasUnplacedValue() {
    return hasUnplacedValue;
  }

  /** Reads the next range, for about a second. */
  void readNext(Session session, Consumer<Slice> images) {
    Range rest = requireNonNull(left);
    try (Snapshot snapshot = session.snapshot(shape)) {
      long startNanos = System.nanoTime();
      Range range = choose(snapshot, rest);
      tokens.put(axis.from(range), snapshot.token());
      snapshot.read(plan.columns(), range, images);
      double factor = Math.min(2, AIM_NANOS / Math.max(1, System.nanoTime() - startNanos));
      rows = Math.max(1, Math.min(Math.round(rows * factor), MOST_GROWTH * plan.firstRows()));
      left =
          range.equals(rest)
              ? null
              : range.to().isEmpty()
                  ? new Range(rest.from(), range.from())
                  : new Range(range.to(), rest.to());
    } catch (UnorderedValueException | BlobValueException e) {
      hasUnplacedValue = true;
      left = null;
    }
  }

  /** Once it is done: whether the snapshot of this row's range saw that transaction. */
  boolean sees(long txid, Slice image) {
    try {
      return requireNonNull(tokens.floorEntry(axis.of(image))).getValue().sees(txid);
    } catch (UnorderedValueException | BlobValueException e) {
      hasUnplacedValue = true;
      return true;
    }
  }

  boolean sawAllBelow(long txid) {
    return isDone() && tokens.values().stream().allMatch(token -> token.seesAllBelow(txid));
  }

  /** The highest values come first, as new rows would keep the end out of reach. */
  private Range choose(Snapshot snapshot, Range rest) {
    if (plan.columns().isEmpty() || askedRows > OUTGROWN * plan.tableRows()) {
      return rest;
    }
    if (tokens.isEmpty()) {
      List<List<String>> bounds = snapshot.sample(plan.columns(), SAMPLED_PARTS);
      return bounds.isEmpty() ? rest : new Range(bounds.getLast(), List.of());
    }
    askedRows += rows;
    return snapshot
        .boundAfter(plan.columns(), rest, rows)
        .map(bound -> new Range(rest.from(), bound))
        .orElse(rest);
  }
}
