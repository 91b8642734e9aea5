package dev.tidemark.source.postgres.log;

import dev.tidemark.bytes.Slice;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * The receipts of messages whose position the server did not tell. Each names its message by the
 * transaction, the content and a bound at or below which it ends. See {@code add_digest} in
 * receipts.sql.
 */
final class DigestReceipts {
  private final MessageDigest sha256 = Messages.newSha256();
  private final NavigableMap<Long, Set<Long>> byBound = new TreeMap<>();

  /** Those that messages of {@code usedTxid} have taken. */
  private final Set<Long> used = new HashSet<>();

  private long usedTxid;

  boolean isEmpty() {
    return byBound.isEmpty();
  }

  /** Takes the digests out of the server's list in place of its own, and returns the positions. */
  Set<Long> replaceFrom(List<Long> numbers) {
    byBound.clear();
    Set<Long> positions = new HashSet<>();
    for (var each = numbers.iterator(); each.hasNext(); ) {
      long number = each.next();
      if (number < 0) {
        byBound.computeIfAbsent(each.next(), _ -> new HashSet<>()).add(number);
      } else {
        positions.add(number);
      }
    }
    return positions;
  }

  /** Whether the message that ends at {@code pos} has a receipt. None serves two messages. */
  boolean take(long pos, long txid, Slice content) {
    if (txid != usedTxid) {
      used.clear();
      usedTxid = txid;
    }
    sha256.update(content.array(), content.offset(), content.length());
    byte[] contentHash = sha256.digest();
    for (Map.Entry<Long, Set<Long>> bounded : byBound.tailMap(pos, true).entrySet()) {
      sha256.update(
          ByteBuffer.allocate(2 * Long.BYTES).putLong(txid).putLong(bounded.getKey()).array());
      long digest = Long.MIN_VALUE | ByteBuffer.wrap(sha256.digest(contentHash)).getLong();
      if (bounded.getValue().contains(digest)) {
        if (!used.add(digest)) {
          throw new ImpasseException("a role has forged a copy of one of Tidemark's messages");
        }
        return true;
      }
    }
    return false;
  }
}
