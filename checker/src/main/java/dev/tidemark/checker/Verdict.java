package dev.tidemark.checker;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Locale;

/**
 * The checker's judgement, and how much it rests on.
 *
 * @param rows in all tables at the end
 * @param positions how often a whole table or lane was compared with the source
 * @param events source changes that were owed an event, and were matched with it
 * @param early records in the early topic
 * @param resends records that a {@code read_uncommitted} consumer got more than once
 * @param gaps tables whose consumers were told of a gap
 * @param recopies copies and repairs after a lane's first copy
 * @param skips how often a shard's reports were deleted before the checker had read them
 */
public record Verdict(
    List<String> findings,
    int tables,
    long rows,
    long sourceChanges,
    long records,
    long positions,
    long events,
    long early,
    long resends,
    int gaps,
    int recopies,
    int skips) {

  @JsonProperty
  public boolean exact() {
    return findings.isEmpty();
  }

  public String summary() {
    return String.format(
        Locale.ROOT,
        "%s: %,d tables, %,d rows, %,d source changes, %,d records, %,d comparisons, %,d resends%s",
        exact() ? "exact" : "NOT EXACT",
        tables,
        rows,
        sourceChanges,
        records,
        positions,
        resends,
        skips == 0 ? "" : ", " + skips + " skips in progress");
  }
}
