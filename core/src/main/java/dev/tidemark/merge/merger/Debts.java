package dev.tidemark.merge.merger;

/**
 * What a lane has yet to do for consumers that go by key, in whichever generation.
 *
 * @param uncheckedSeq of its last record that awaits a {@linkplain SharedKeys key check}, or zero
 * @param restatement whether its rows are to be restated
 * @param abandonedSeq where the records begin that a fresh copy has given up, and whose rows are to
 *     be deleted before it; zero if there are none
 */
record Debts(long uncheckedSeq, boolean restatement, long abandonedSeq) {
  static final Debts NONE = new Debts(0, false, 0);

  Debts withUncheckedSeq(long seq) {
    return new Debts(seq, restatement, abandonedSeq);
  }

  Debts withRestatement(boolean owed) {
    return new Debts(uncheckedSeq, owed, abandonedSeq);
  }

  Debts withAbandonedSeq(long seq) {
    return new Debts(uncheckedSeq, restatement, seq);
  }
}
