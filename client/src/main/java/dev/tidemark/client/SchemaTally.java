package dev.tidemark.client;

import java.util.Map;
import java.util.TreeMap;

/**
 * Counts what has been fetched from one partition of the schemas topic. Its records have no seqs,
 * so only this count shows that a deposed broker has named too low an end.
 */
final class SchemaTally {
  /** A report's word that the partition reaches this offset, and has so many records from there. */
  record Claim(long offset, long records) {
    static final Claim NONE = new Claim(0, 0);

    static Claim of(Json report) {
      if (!report.has("schemas")) {
        return NONE;
      }
      Json claim = report.object("schemas");
      return new Claim(claim.number("offset"), claim.number("records"));
    }
  }

  /** For the first offset of each unbroken run of records, how many came before it. */
  private final TreeMap<Long, Long> runs = new TreeMap<>();

  private long records;
  private long nextOffset = -1;
  private Claim confirmed = Claim.NONE;

  void add(long offset) {
    if (offset != nextOffset) {
      runs.put(offset, records);
    }
    records++;
    nextOffset = offset + 1;
  }

  boolean doubts(Claim claim, long fetchedTo) {
    return !claim.equals(confirmed)
        && (fetchedTo < claim.offset || records - below(claim.offset) < claim.records);
  }

  /** All records up to an end that is beyond doubt will be fetched. Kafka may have lost others. */
  void confirm(Claim claim) {
    confirmed = claim;
  }

  private long below(long offset) {
    Map.Entry<Long, Long> run = runs.floorEntry(offset);
    Map.Entry<Long, Long> next = runs.higherEntry(offset);
    return run == null
        ? 0
        : Math.min(
            run.getValue() + offset - run.getKey(), next == null ? records : next.getValue());
  }
}
