package dev.tidemark.model.chunk;

import dev.tidemark.model.row.RowHasher;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A picture of a copy for the status page, with no row values in it. The regions lie side by side,
 * each spread along its hashes, and each cell shows the state of one point of that line.
 */
public final class CopyMap {
  public static final char COVERED = '#';
  private static final char BEING_READ = '>';
  private static final char BEGUN = '+';
  private static final char UNTOUCHED = '.';
  private static final int CELLS = 64;

  private CopyMap() {}

  /**
   * Gives 64 cells, or just one if all are alike.
   *
   * @param bounds between the regions, in order
   * @param uncovered cut at those bounds
   * @param windows the ranges of the reads under way
   */
  public static String draw(
      ValueAxis axis, List<Point> bounds, List<Chunk> uncovered, Collection<Range> windows) {
    Set<List<String>> readFrom = new HashSet<>();
    windows.forEach(window -> readFrom.add(window.from()));
    boolean readingAll = windows.contains(Range.ALL);
    int regions = bounds.size() + 1;
    char[] cells = new char[CELLS];
    Arrays.fill(cells, COVERED);
    for (Chunk chunk : uncovered) {
      int found = Collections.binarySearch(bounds, axis.from(chunk.range()));
      int region = Math.abs(found + 1);
      boolean fromStart = found >= 0 || chunk.range().from().isEmpty();
      boolean reading = readingAll || readFrom.contains(chunk.range().from());
      int last = Math.min(CELLS - 1, (region + 1) * CELLS / regions);
      for (int cell = region * CELLS / regions; cell <= last; cell++) {
        double place = (cell + 0.5) * regions / CELLS - region;
        if (place >= 0
            && place < 1
            && chunk.hasHash((long) (place * RowHasher.LIMIT))
            && cells[cell] != BEING_READ) {
          cells[cell] = reading ? BEING_READ : fromStart ? UNTOUCHED : BEGUN;
        }
      }
    }
    String map = new String(cells);
    return map.chars().allMatch(cell -> cell == cells[0]) ? map.substring(0, 1) : map;
  }
}
