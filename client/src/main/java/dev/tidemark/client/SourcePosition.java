package dev.tidemark.client;

/** A position in one history of the source. */
record SourcePosition(int epoch, long pos) implements Comparable<SourcePosition> {
  static final SourcePosition START = new SourcePosition(0, 0);
  static final SourcePosition END = new SourcePosition(Integer.MAX_VALUE, Long.MAX_VALUE);

  @Override
  public int compareTo(SourcePosition other) {
    return epoch != other.epoch
        ? Integer.compare(epoch, other.epoch)
        : Long.compare(pos, other.pos);
  }
}
