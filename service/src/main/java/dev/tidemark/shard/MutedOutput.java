package dev.tidemark.shard;

import dev.tidemark.output.Change;
import dev.tidemark.output.Ending;
import dev.tidemark.output.Lane;
import dev.tidemark.output.Output;
import dev.tidemark.row.Segment;

/** Drops records that an earlier owner of the shard has committed. */
final class MutedOutput implements Output {
  @Override
  public void change(Lane lane, Change change, Ending ending) {}

  @Override
  public void rows(Lane lane, long firstSeq, long pos, Segment rows, boolean repair, Ending end) {}

  @Override
  public void early(Lane lane, Change change) {}

  @Override
  public void schema(Lane lane, long seq, long pos) {}
}
