package dev.tidemark.copy.reader;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.PairedCount;
import dev.tidemark.model.row.RowCursor;
import dev.tidemark.model.row.RowHasher;
import dev.tidemark.model.row.Segment;
import dev.tidemark.model.table.Capture;
import java.util.ArrayList;
import java.util.List;

/** Deals a chunk's rows out to its lanes. */
final class LaneSegments {
  /** A row that takes this many records, as its format has no counts. */
  record RepeatedRow(long hash, long recordBytes, long records) {
    long bytes() {
      return recordBytes * records;
    }
  }

  private final List<List<Segment>> lanes = new ArrayList<>();
  private final Segment.Builder[] builders;
  private final boolean counts;
  private final RowHasher hasher;
  private long bytes;
  private RepeatedRow heaviest = new RepeatedRow(0, 1, 0);

  LaneSegments(Capture capture, int laneCount) {
    counts = capture.settings().format().hasCounts();
    hasher = capture.hasher();
    builders = new Segment.Builder[laneCount];
    for (int lane = 0; lane < laneCount; lane++) {
      lanes.add(new ArrayList<>());
      builders[lane] = new Segment.Builder(lanes.getLast()::add);
    }
  }

  /** Adds the row that the cursor is at. */
  void add(RowCursor row) {
    add(row, row.hash());
  }

  /** For all of a chunk's rows, or none. */
  void addUnordered(RowCursor row) {
    add(row, Segment.UNORDERED);
  }

  private void add(RowCursor row, long place) {
    Slice image = row.image();
    builders[hasher.lane(image, row.hash(), builders.length)].add(place, image, row.count());
    long records = counts ? 1 : Math.max(1, Math.abs(PairedCount.net(row.count())));
    bytes += (image.length() + ReadJob.ROW_OVERHEAD_BYTES) * records;
    if (records > 1 && (image.length() + ReadJob.ROW_OVERHEAD_BYTES) * records > heaviest.bytes()) {
      heaviest = new RepeatedRow(row.hash(), image.length() + ReadJob.ROW_OVERHEAD_BYTES, records);
    }
  }

  /** About what the rows so far will take as output. */
  long bytes() {
    return bytes;
  }

  RepeatedRow heaviest() {
    return heaviest;
  }

  List<List<Segment>> finish() {
    for (Segment.Builder builder : builders) {
      builder.flush();
    }
    return lanes;
  }
}
