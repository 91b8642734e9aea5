package dev.tidemark.output;

import dev.tidemark.model.row.Segment;

/** Drops records that an earlier owner of the shard has committed. */
public final class MutedOutput implements Output {
  @Override
  public void change(Lane lane, Change change, RecordFlags ending) {}

  @Override
  public void rows(
      Lane lane,
      long firstSeq,
      long pos,
      long commitMicros,
      Segment rows,
      boolean repair,
      RecordFlags end) {}

  @Override
  public void early(Lane lane, Change change) {}

  @Override
  public void schema(Lane lane, long seq, long pos) {}
}
