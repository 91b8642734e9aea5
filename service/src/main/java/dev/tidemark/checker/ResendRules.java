package dev.tidemark.checker;

import java.util.function.Consumer;

/**
 * A consumer that reads aborted transactions too, and skips each seq it has passed, must get every
 * committed record. Every resend must have the first one's bytes.
 */
final class ResendRules {
  private ResendRules() {}

  /** Both tapes hold pairs of seq and a hash of the bytes. Returns the number of resends. */
  static long check(Spool.Reader committed, Spool.Reader uncommitted, Consumer<String> broken) {
    Longs seqs = new Longs();
    Longs hashes = new Longs();
    long resends = 0;
    while (uncommitted.hasNext()) {
      long seq = uncommitted.next();
      long hash = uncommitted.next();
      if (seqs.size() == 0 || seq > seqs.get(seqs.size() - 1)) {
        seqs.add(seq);
        hashes.add(hash);
        continue;
      }
      resends++;
      int first = seqs.search(seq);
      if (first < 0) {
        broken.accept("read_uncommitted had passed seq " + seq + " before it first came");
      } else if (hashes.get(first) != hash) {
        broken.accept("seq " + seq + " was resent with other bytes");
      }
    }
    while (committed.hasNext()) {
      long seq = committed.next();
      long hash = committed.next();
      int first = seqs.search(seq);
      if (first < 0 || hashes.get(first) != hash) {
        broken.accept("the two isolation levels differ at seq " + seq);
        break;
      }
    }
    return resends;
  }
}
