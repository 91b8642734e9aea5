package dev.tidemark.merge.merger;

import com.fasterxml.jackson.annotation.JsonInclude;

/**
 * What a lane has yet to do for consumers that go by key, in whichever generation.
 *
 * @param uncheckedSeq of its last record that awaits a {@linkplain SharedKeys key check}, or zero
 * @param restatement whether its rows are to be restated
 * @param abandonedSeq where the records begin that a fresh copy has given up, and whose rows are to
 *     be deleted before it; zero if there are none
 * @param lostSeq where its seq last jumped to for a loss, if no truncate followed; else zero
 */
record Debts(
    long uncheckedSeq,
    boolean restatement,
    long abandonedSeq,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long lostSeq) {
  static final Debts NONE = new Debts(0, false, 0, 0);

  Debts withUncheckedSeq(long seq) {
    return new Debts(seq, restatement, abandonedSeq, lostSeq);
  }

  Debts withRestatement(boolean owed) {
    return new Debts(uncheckedSeq, owed, abandonedSeq, lostSeq);
  }

  Debts withAbandonedSeq(long seq) {
    return new Debts(uncheckedSeq, restatement, seq, lostSeq);
  }

  Debts withLostSeq(long seq) {
    return new Debts(uncheckedSeq, restatement, abandonedSeq, seq);
  }
}
