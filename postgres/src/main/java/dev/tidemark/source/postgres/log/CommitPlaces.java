package dev.tidemark.source.postgres.log;

import dev.tidemark.source.postgres.connection.LogText;
import dev.tidemark.source.postgres.connection.Wire;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.replication.LogSequenceNumber;

/**
 * Finds which transactions with DDL have committed in a stretch of the log that cannot be decoded.
 *
 * <p>From version 15 on, a stream fails before it has named the transaction. But the server also
 * goes through the commits below a stream's start, without decoding them. If one has changed the
 * catalog, {@code SnapBuildCommitTxn} sends a debug notice with its id, and then one with its
 * place. Their wording is no interface, so silence counts only if a later commit is understood.
 */
final class CommitPlaces implements LogStream.Skimmer {
  private static final Pattern COMMIT =
      Pattern.compile("^(?:found top level|forced) transaction (\\d+)");
  private static final Pattern PLACE =
      Pattern.compile("^adding a new snapshot.* at (\\p{XDigit}+/\\p{XDigit}+)$");

  private static final long NONE = -1;

  private final long fromPos;
  private final long belowPos;
  private final NavigableMap<Long, Integer> xids = new TreeMap<>();
  private long unplacedXid = NONE;
  private boolean placedAny;
  private boolean misunderstood;
  private boolean passed;

  /** For the commit records that begin from the one position and below the other. */
  CommitPlaces(long fromPos, long belowPos) {
    this.fromPos = fromPos;
    this.belowPos = belowPos;
  }

  /**
   * The low 32 bits of each id, by the beginning of its commit record. Empty unless it has also met
   * a commit beyond the stretch.
   */
  Optional<NavigableMap<Long, Integer>> found() {
    return passed && !misunderstood ? Optional.of(xids) : Optional.empty();
  }

  @Override
  public boolean hasEnough(String notice) {
    Matcher commit = COMMIT.matcher(notice);
    Matcher place = PLACE.matcher(notice);
    if (commit.find()) {
      // Until the server has a snapshot, which is below the stretch, it gives no places.
      misunderstood |= unplacedXid != NONE && placedAny;
      unplacedXid = Long.parseLong(commit.group(1));
    } else if (unplacedXid != NONE && place.find()) {
      long pos = LogSequenceNumber.valueOf(place.group(1)).asLong();
      placedAny = true;
      passed = pos >= belowPos;
      if (pos >= fromPos && !passed) {
        xids.put(pos, (int) unplacedXid);
      }
      unplacedXid = NONE;
    }
    return passed;
  }

  @Override
  public boolean hasEnough(int type, Wire body, LogText text) {
    return false;
  }
}
