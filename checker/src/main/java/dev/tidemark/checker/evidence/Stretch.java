package dev.tidemark.checker.evidence;

import java.util.Collection;

/** The positions above {@code from} and up to {@code to}. */
public record Stretch(long from, long to) {
  public static boolean anyHolds(Collection<Stretch> stretches, long pos) {
    for (Stretch stretch : stretches) {
      if (stretch.from < pos && pos <= stretch.to) {
        return true;
      }
    }
    return false;
  }
}
