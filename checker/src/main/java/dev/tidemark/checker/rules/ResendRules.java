package dev.tidemark.checker.rules;

import dev.tidemark.checker.evidence.Longs;
import dev.tidemark.checker.evidence.Spool;
import dev.tidemark.checker.evidence.Stretch;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/**
 * A consumer that reads aborted transactions too, and skips each seq it has passed, must get every
 * committed record. Every resend must have the first one's bytes, and nothing else may come.
 */
public final class ResendRules {
  private static final int PARTS = 4;

  private ResendRules() {}

  /** Orders Kafka records. In the debezium format, up to three share a seq. */
  public static long id(long seq, int part) {
    return seq * PARTS + part;
  }

  /**
   * Both tapes hold pairs of an id and a hash of the bytes. Returns the number of resends.
   *
   * @param skipped the seqs that the committed records jump over
   * @param mayRunAhead whether records beyond the last committed one may have been sent
   */
  static long check(
      Spool.Reader committed,
      Spool.Reader uncommitted,
      List<Stretch> skipped,
      boolean mayRunAhead,
      Consumer<String> broken) {
    Longs ids = new Longs();
    Longs hashes = new Longs();
    long resends = 0;
    while (uncommitted.hasNext()) {
      long id = uncommitted.next();
      long hash = uncommitted.next();
      if (ids.size() == 0 || id > ids.get(ids.size() - 1)) {
        ids.add(id);
        hashes.add(hash);
        continue;
      }
      resends++;
      int first = ids.search(id);
      if (first < 0) {
        broken.accept("read_uncommitted had passed seq " + id / PARTS + " before it first came");
      } else if (hashes.get(first) != hash) {
        broken.accept("seq " + id / PARTS + " was resent with other bytes");
      }
    }
    BitSet kept = new BitSet();
    while (committed.hasNext()) {
      long id = committed.next();
      long hash = committed.next();
      int first = ids.search(id);
      if (first < 0 || hashes.get(first) != hash) {
        broken.accept("the two isolation levels differ at seq " + id / PARTS);
        return resends;
      }
      kept.set(first);
    }
    int end = mayRunAhead ? kept.length() : ids.size();
    for (int index = kept.nextClearBit(0); index < end; index = kept.nextClearBit(index + 1)) {
      if (!Stretch.anyHolds(skipped, ids.get(index) / PARTS)) {
        broken.accept("seq " + ids.get(index) / PARTS + " was sent, but never committed");
      }
    }
    return resends;
  }
}
