package dev.tidemark.acceptance.promises;

import dev.tidemark.acceptance.history.Claim;
import dev.tidemark.acceptance.history.Event;
import dev.tidemark.acceptance.history.History;
import dev.tidemark.acceptance.history.Purge;
import dev.tidemark.acceptance.history.Row;
import java.util.List;

/** After a purge, a new consumer gets the whole table, and no value of the excluded column. */
final class Erasure {
  private Erasure() {}

  static void check(History history, Verdict verdict) {
    for (Purge purge : history.purges) {
      if (purge.holdersBefore().isEmpty()) {
        verdict.broken(Promise.SOUND_TRIAL, "no note could be seen before the purge");
      }
      purge
          .holdersAfter()
          .forEach(topic -> verdict.broken(Promise.PURGED, "a note is left in %s", topic));
      checkRows(history, purge.events(), verdict);
      purge.progress().values().stream()
          .filter(claim -> claim.lane().table() == Purge.TABLE)
          .forEach(claim -> checkEnds(claim, purge.events(), verdict));
      verdict.count("events after a purge", purge.events().size());
    }
  }

  private static void checkRows(History history, List<Event> events, Verdict verdict) {
    Bag<Row> surplus = new Bag<>();
    for (Event event : events) {
      if (hasNote(event.before()) || hasNote(event.after())) {
        verdict.broken(Promise.PURGED, "left behind: %s", event);
      }
      surplus.add(event.before(), -event.count());
      surplus.add(event.after(), event.count());
    }
    history.finalRows.get(Purge.TABLE).forEach(row -> surplus.add(row.with("note", null), -1));
    if (!surplus.isEmpty()) {
      verdict.broken(Promise.PURGED, "%s is unlike the source: %s", Purge.TABLE, surplus);
    }
  }

  /** The two tests by which a late consumer is told to know that it has a whole lane. */
  private static void checkEnds(Claim claim, List<Event> events, Verdict verdict) {
    List<Event> own = events.stream().filter(event -> event.lane().equals(claim.lane())).toList();
    if (own.isEmpty()
        || (own.getFirst().seq() > claim.firstSeq() && !own.getFirst().is("truncate"))
        || own.getLast().seq() != claim.seq()) {
      verdict.broken(Promise.PURGED, "a new consumer would refuse the lane of %s", claim);
    }
  }

  private static boolean hasNote(Row row) {
    return row != null && row.get("note") != null;
  }
}
