package dev.tidemark.model.progress;

import java.util.List;

/**
 * The outcome of comparing the source's tables with the lanes, some time after a commit. The log
 * does not tell of every new table, so nothing else shows that the reports lack none.
 *
 * @param pos zero if there has been none in this epoch, or since the merger took over
 * @param commitMicros the source's time at {@code pos}
 * @param absent included tables that had not been started; no more than {@link #MOST_NAMES}
 */
public record RollCall(long pos, long commitMicros, List<String> absent) {
  public static final int MOST_NAMES = 10;
  public static final RollCall NONE = new RollCall(0, 0, List.of());
}
