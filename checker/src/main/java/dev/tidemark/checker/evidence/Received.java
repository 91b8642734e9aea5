package dev.tidemark.checker.evidence;

import org.jspecify.annotations.Nullable;

/**
 * One record of the output, whatever its format.
 *
 * @param commit as {@link RowIdentity#commit} for a business event, and zero for any other record
 * @param digest what each of its {@code count} changes adds to the lane's digest
 * @param read whether its {@code op} is {@code read}
 * @param number its place among its table's records at this position, or zero if it gives none
 * @param bytes the size of its Kafka record, in a format that needs one for each copy of a row;
 *     zero in any other
 */
public record Received(
    long seq,
    long pos,
    long count,
    long before,
    long after,
    long commit,
    Digest digest,
    boolean read,
    boolean last,
    boolean exact,
    Emptying emptying,
    long number,
    int bytes) {
  /** As its value has it. The number is in the headers. */
  public Received(
      long seq,
      long pos,
      long count,
      long before,
      long after,
      long commit,
      Digest digest,
      boolean read,
      boolean last,
      boolean exact,
      Emptying emptying) {
    this(seq, pos, count, before, after, commit, digest, read, last, exact, emptying, 0, 0);
  }

  public Received numbered(long place) {
    return new Received(
        seq, pos, count, before, after, commit, digest, read, last, exact, emptying, place, bytes);
  }

  public Received sized(int size) {
    return new Received(
        seq, pos, count, before, after, commit, digest, read, last, exact, emptying, number, size);
  }

  /** Stands for what an alteration makes of one row. No topic has such a record. */
  public static Received step(long seq, long pos, long count, long before, long after) {
    return new Received(
        seq, pos, count, before, after, 0, Digest.ZERO, true, false, false, Emptying.NONE);
  }

  /** A gap record of an events topic. Its bounds take the place of the rows. */
  public static Received gap(long seq, long pos, long from, long to) {
    return new Received(seq, pos, 0, from, to, 0, Digest.ZERO, true, false, false, Emptying.NONE);
  }

  /** Only for a record of an events topic. */
  public boolean isGap() {
    return read && count == 0;
  }

  public boolean isStep() {
    return read && before != RowIdentity.NONE;
  }

  public boolean truncates() {
    return before == RowIdentity.NONE && after == RowIdentity.NONE && !alters();
  }

  public boolean alters() {
    return count == 0;
  }

  /** How many rows a record other than a truncate adds to its table. */
  public long growth() {
    return (after == RowIdentity.NONE ? 0 : count) - (before == RowIdentity.NONE ? 0 : count);
  }

  /** The update that a delete and this insert make up, if they share a seq. */
  public Received joinedTo(Received deletion) {
    Digest both = digest.plus(deletion.digest, 1);
    return deletion.seq == seq && deletion.commit == commit && deletion.number == number
        ? new Received(
            seq,
            pos,
            count,
            deletion.before,
            after,
            commit,
            both,
            read,
            last,
            exact,
            emptying,
            number,
            bytes)
        : this;
  }

  public void writeTo(Spool.Tape tape) {
    tape.add(count << 5 | emptying.code() << 3 | (read ? 4 : 0) | (last ? 2 : 0) | (exact ? 1 : 0));
    tape.add(seq).add(pos).add(before).add(after).add(commit).add(digest.high()).add(digest.low());
    tape.add(number).add(bytes);
  }

  public static @Nullable Received next(Spool.Reader in) {
    if (!in.hasNext()) {
      return null;
    }
    long packed = in.next();
    return new Received(
        in.next(),
        in.next(),
        packed >> 5,
        in.next(),
        in.next(),
        in.next(),
        new Digest(in.next(), in.next()),
        (packed & 4) != 0,
        (packed & 2) != 0,
        (packed & 1) != 0,
        Emptying.ofCode(packed >> 3 & 3),
        in.next(),
        (int) in.next());
  }
}
