package dev.tidemark.merge.delivery;

import dev.tidemark.model.table.Placement;
import java.util.Comparator;

/** One table's records in one partition, which must stay in their order. */
public record Track(Destination to, String table) implements Comparable<Track> {
  private static final Comparator<Track> ORDER =
      Comparator.comparing(Track::to).thenComparing(Track::table);

  /** That of a lane's records in this placement's topic. */
  public static Track of(Placement table, int lane) {
    return new Track(
        new Destination(table.topic(), table.partition(lane)), table.table().toString());
  }

  @Override
  public int compareTo(Track other) {
    return ORDER.compare(this, other);
  }
}
