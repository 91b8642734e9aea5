package dev.tidemark.output;

/** Drops every record. A test overrides what it wants to see. */
public class MutedOutput implements Output {
  @Override
  public void change(Lane lane, Change change, RecordFlags ending) {}

  @Override
  public void rows(Lane lane, CopiedRows copied, RecordFlags end) {}

  @Override
  public void early(Lane lane, Change change) {}

  @Override
  public void event(Lane lane, Change change, RecordFlags ending) {}

  @Override
  public void gap(Lane lane, EventsGap gap, RecordFlags ending) {}

  @Override
  public void schema(Lane lane, long seq, long pos) {}

  @Override
  public Output muted() {
    return new MutedOutput();
  }
}
