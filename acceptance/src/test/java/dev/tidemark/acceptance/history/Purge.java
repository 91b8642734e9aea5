package dev.tidemark.acceptance.history;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What new consumers found once the note of {@link #TABLE} had been excluded and purged.
 *
 * @param holdersBefore the topics that had a note before the purge, internal ones included
 * @param holdersAfter those that still had one after it
 */
public record Purge(
    Set<String> holdersBefore,
    Set<String> holdersAfter,
    List<Event> events,
    Map<Lane, Claim> progress) {
  public static final Table TABLE = Table.PARCELS;

  /** Every note of that table has this in it. */
  public static final String MARKER = "pur93d";

  public Purge with(List<Event> otherEvents) {
    return new Purge(holdersBefore, holdersAfter, otherEvents, progress);
  }
}
