package dev.tidemark.checker;

import java.util.Collection;

/** The positions above {@code from} and up to {@code to}. */
record Stretch(long from, long to) {
  static boolean anyHolds(Collection<Stretch> stretches, long pos) {
    for (Stretch stretch : stretches) {
      if (stretch.from < pos && pos <= stretch.to) {
        return true;
      }
    }
    return false;
  }
}
