package dev.tidemark.source.postgres.log;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.mark.Token;
import dev.tidemark.source.postgres.read.Snapshots;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Judges what the trigger logs when a {@code GRANT} gives the role a right on published tables.
 *
 * <p>That command locks no table. So another transaction can revoke a right or rename a column and
 * commit first, and the older description would then let out what must stay in. Each such
 * transaction describes the table too. A description therefore counts only if its snapshot saw the
 * last one that did, and if this stream has read all commits since it was logged.
 */
final class Regrants {
  /** The payload of such a message. */
  record Message(String snapshot, TriggerMessage tables) {
    static Message parse(Slice json) {
      return Payloads.parse(json, Message.class);
    }

    List<DdlChange> arrivals() {
      return tables.alterations();
    }

    Token token() {
      try {
        return Snapshots.parseToken(snapshot);
      } catch (NumberFormatException | IndexOutOfBoundsException e) {
        throw new ImpasseException("a signed message has a malformed snapshot");
      }
    }
  }

  private final long startPos;

  /** By relation, the id of the last committed transaction that described it. */
  private final Map<Long, Long> describers = new HashMap<>();

  private final Set<Long> describedNow = new HashSet<>();

  /** For a stream of the commits above this position. */
  Regrants(long startPos) {
    this.startPos = startPos;
  }

  /** The present transaction has described or dropped the table. */
  void described(long relation) {
    describedNow.add(relation);
  }

  void committed(long txid) {
    if (!describedNow.isEmpty()) {
      describedNow.forEach(relation -> describers.put(relation, txid));
      describedNow.clear();
    }
  }

  /** For a description that was logged at {@code pos}. */
  boolean isCurrent(long relation, Token snapshot, long pos) {
    Long describer = describers.get(relation);
    return pos > startPos && (describer == null || snapshot.sees(describer));
  }
}
