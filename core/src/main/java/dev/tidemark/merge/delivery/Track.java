package dev.tidemark.merge.delivery;

import java.util.Comparator;

/** One table's records in one partition, which must stay in their order. */
public record Track(Destination to, String table) implements Comparable<Track> {
  private static final Comparator<Track> ORDER =
      Comparator.comparing(Track::to).thenComparing(Track::table);

  @Override
  public int compareTo(Track other) {
    return ORDER.compare(this, other);
  }
}
