package dev.tidemark.acceptance.history;

import dev.tidemark.checker.evidence.Received;
import dev.tidemark.checker.evidence.Report;
import java.util.List;
import java.util.Set;

/**
 * What new consumers found once the note of {@link #TABLE} had been excluded and purged.
 *
 * @param holdersBefore the topics that had a note before the purge, internal ones included
 * @param holdersAfter those that still had one after it
 * @param progress the latest report on each of the table's lanes
 */
public record Purge(
    Set<String> holdersBefore,
    Set<String> holdersAfter,
    List<Found> records,
    List<Report> progress) {
  public static final Table TABLE = Table.PARCELS;

  /** Every note of that table has this in it. */
  public static final String MARKER = "pur93d";

  /** A record of the table's topic. */
  public record Found(int lane, Received record, boolean hasNote) {}

  public Purge with(List<Found> otherRecords) {
    return new Purge(holdersBefore, holdersAfter, otherRecords, progress);
  }
}
