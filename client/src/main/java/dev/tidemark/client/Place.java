package dev.tidemark.client;

/** A position in one history of the source. */
record Place(int epoch, long pos) implements Comparable<Place> {
  static final Place START = new Place(0, 0);

  @Override
  public int compareTo(Place other) {
    return epoch != other.epoch
        ? Integer.compare(epoch, other.epoch)
        : Long.compare(pos, other.pos);
  }
}
