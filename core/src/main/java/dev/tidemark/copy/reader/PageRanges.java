package dev.tidemark.copy.reader;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.chunk.Page;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.source.Snapshot;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** Cuts and reads the ranges of a table that is copied by page. */
final class PageRanges {
  /** How many pages at the start of a range show how densely its rows are stored. */
  private static final int SAMPLED_PAGES = 16;

  /** Bounds a chunk whose sampled pages were nearly empty, unlike those that follow. */
  private static final long MOST_PAGES = 4096;

  private PageRanges() {}

  /** Equal parts, of which the last ends where the file does. Empty if the table cannot be cut. */
  static List<List<String>> regions(Snapshot snapshot, int parts) {
    long file = snapshot.file();
    long extent = file == 0 ? 0 : snapshot.extent();
    return LongStream.rangeClosed(1, parts)
        .map(part -> extent * part / parts)
        .filter(number -> number > 0)
        .distinct()
        .mapToObj(number -> new Page(file, number).bound())
        .toList();
  }

  /** Whether the range's pages are still those of the table. */
  static boolean fit(Snapshot snapshot, Range range) {
    return range.equals(Range.ALL) || Page.fileOf(range) == snapshot.file();
  }

  /** As {@link Snapshot#boundAfter}. A range that is open above is not cut. */
  static Optional<List<String>> boundAfter(Snapshot snapshot, Range range, long rows) {
    if (range.to().isEmpty()) {
      return Optional.empty();
    }
    long from = Page.at(range.from()).number();
    Page to = Page.at(range.to());
    long sampled = Math.max(1, snapshot.countRows(from, from + SAMPLED_PAGES));
    long end = from + Math.clamp(rows * SAMPLED_PAGES / sampled, 1, MOST_PAGES);
    return end < to.number() ? Optional.of(new Page(to.file(), end).bound()) : Optional.empty();
  }

  static void read(Snapshot snapshot, Range range, Consumer<Slice> images) {
    if (range.equals(Range.ALL)) {
      snapshot.read(List.of(), range, images);
    } else {
      long end = range.to().isEmpty() ? Long.MAX_VALUE : Page.at(range.to()).number();
      snapshot.readPages(Page.at(range.from()).number(), end, images);
    }
  }
}
