package dev.tidemark.merge.merger;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.row.RowHasher;
import dev.tidemark.model.row.Segment;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * The uncovered rows of which a copy has emitted some copies already. A format without counts needs
 * a record for each copy, and a shard's live changes must not wait for millions of those.
 *
 * <p>A row stays uncovered meanwhile, so its windows go on, and whichever chunk has it emits only
 * the rest. In a repair a count may be negative. See journal/identical-rows.md.
 */
final class PartlyEmittedRows {
  /** {@code image} is in Base64. */
  record Saved(String image, long count) {}

  private final SortedMap<Slice, Long> counts = new TreeMap<>();

  PartlyEmittedRows(List<Saved> saved) {
    saved.forEach(row -> add(Slice.of(Base64.getDecoder().decode(row.image())), row.count()));
  }

  List<Saved> save() {
    return counts.entrySet().stream()
        .map(row ->
            new Saved(Base64.getEncoder().encodeToString(row.getKey().toArray()), row.getValue()))
        .toList();
  }

  /** Gives what must be added to a chunk's rows to leave only the copies that are still due. */
  void subtract(Predicate<Slice> isInChunk, ObjLongConsumer<Slice> imageAndCount) {
    counts.forEach((image, count) -> {
      if (isInChunk.test(image)) {
        imageAndCount.accept(image, -count);
      }
    });
  }

  /** Passes on a part of each row of the mark's chunk of which more is due, and nothing else. */
  Consumer<Segment> emitting(Mark.High high, RowHasher hasher, Consumer<Segment> sink) {
    long copies = high.partCopies();
    Segment.Builder part = new Segment.Builder(sink);
    return due ->
        due.forEach((image, count) -> {
          if (Math.abs(count) > copies && high.chunk().hasHash(hasher.hash(image))) {
            add(Slice.of(image.toArray()), Long.signum(count) * copies);
            part.add(hasher.hash(image), image, Long.signum(count) * copies);
            part.flush();
          }
        });
  }

  void forget(Predicate<Slice> isCovered) {
    counts.keySet().removeIf(isCovered);
  }

  /** Returns whether a copy of this row had been emitted, which then no longer counts. */
  boolean delete(Slice image) {
    boolean emitted = counts.containsKey(image);
    if (emitted) {
      add(image, -1);
    }
    return emitted;
  }

  void alter(UnaryOperator<Slice> conversion) {
    Map<Slice, Long> former = new TreeMap<>(counts);
    counts.clear();
    former.forEach((image, count) -> add(Slice.of(conversion.apply(image).toArray()), count));
  }

  private void add(Slice image, long count) {
    counts.merge(image, count, (old, more) -> old + more == 0 ? null : old + more);
  }
}
