package dev.tidemark.merge.merger;

import dev.tidemark.bytes.Slice;
import dev.tidemark.copy.staging.StagingCodec;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.row.RowCursor;
import dev.tidemark.model.row.RowMultiset;
import dev.tidemark.model.row.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Gets a lost chunk back from the records that an earlier owner made of it and never committed.
 * Those, less the window's unseen changes, are what was staged. The high mark's hash is the proof,
 * so the merge then goes on exactly as it did for that owner.
 */
final class AbortedChunks {
  private AbortedChunks() {}

  /** Empty if the records do not give the very bytes, as when some of them were never stored. */
  static Optional<List<Segment>> rebuild(LaneState lane, LaneCopy copy, Mark.High high) {
    ShardContext shard = lane.shard;
    List<Segment> segments = new ArrayList<>();
    try (RowMultiset staged = shard.spills.newTally(lane.hasher)) {
      try (RowMultiset unseen = shard.spills.newTally(lane.hasher)) {
        copy.addUnseen(high, unseen);
        for (RowCursor row = unseen.sorted(); row.next(); ) {
          staged.add(row.hash(), row.image(), -row.count());
        }
      }
      // An owner before that one may have left the same records.
      long[] seq = {lane.emitter.save().seq()};
      shard.output.readAborted(
          lane.lane(),
          shard.pos(),
          row -> {
            if (row.seq() > seq[0]) {
              seq[0] = row.seq();
              Optional.ofNullable(row.before()).ifPresent(image -> staged.add(image, -row.count()));
              Optional.ofNullable(row.after()).ifPresent(image -> staged.add(image, row.count()));
            }
          });
      if (seq[0] == lane.emitter.save().seq()) {
        // The window alone can give the bytes, but that owner may have passed the chunk over.
        return Optional.empty();
      }
      Segment.Builder builder = new Segment.Builder(segments::add);
      for (RowCursor row = staged.sorted(); row.next(); ) {
        builder.add(row.hash(), row.image(), row.count());
      }
      builder.flush();
    }
    long hash = StagingCodec.hash(Slice.of(StagingCodec.encode(segments)));
    return hash == high.stagedFor(shard.index).hash() ? Optional.of(segments) : Optional.empty();
  }
}
