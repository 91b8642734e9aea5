package dev.tidemark.source.postgres.log;

import dev.tidemark.source.Timeline;
import dev.tidemark.source.postgres.connection.Database;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.replication.LogSequenceNumber;

/** Reads the server's timeline and its ancestry. */
final class Timelines {
  /** A line of a history file: an earlier timeline, and the position at which it was left. */
  private static final Pattern FORK = Pattern.compile("(?m)^(\\d+)\\t(\\p{XDigit}+/\\p{XDigit}+)");

  private Timelines() {}

  /** Needs a replication connection. */
  static Timeline read(Database database) {
    int id = database.row("IDENTIFY_SYSTEM", row -> row.getInt("timeline"));
    Map<Integer, Long> forks = new HashMap<>();
    if (id > 1) {
      Matcher line =
          FORK.matcher(database.row("TIMELINE_HISTORY " + id, row -> row.getString("content")));
      while (line.find()) {
        forks.put(
            Integer.parseInt(line.group(1)), LogSequenceNumber.valueOf(line.group(2)).asLong());
      }
    }
    return new Timeline(id, Map.copyOf(forks));
  }
}
