package dev.tidemark.merge.delivery;

import java.util.List;
import java.util.Map;

/** For the tests of other packages. */
public final class UnmatchedTails {
  private UnmatchedTails() {}

  /** The table's topic ends in a record that no replay makes again. */
  public static Tails of(String table, long journalEnd) {
    TailScan scan = new TailScan(1, 2, List.of(1L), new Offsets.Next(1, 0));
    scan.begin(0);
    scan.record(0, 1, table, Long.MAX_VALUE, 1_000_000, 0);
    scan.marker(1, 1, 2, true);
    return new Tails(Map.of(new Destination("topic", 0), scan), Holes.NONE, journalEnd);
  }

  public static Tails aborted(long lastPos, long journalEnd) {
    return Tails.of(new Aborted(lastPos, Map.of()), journalEnd);
  }

  public static Tails of(Holes holes, long journalEnd) {
    return new Tails(Map.of(), holes, journalEnd);
  }
}
