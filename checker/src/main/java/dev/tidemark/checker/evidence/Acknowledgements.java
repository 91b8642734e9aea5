package dev.tidemark.checker.evidence;

import java.util.BitSet;

/** Which transactions writers were told had committed, and which the log holds. Thread-safe. */
public final class Acknowledgements {
  /** Ids are dense, so their low bits tell apart far more of them than one run makes. */
  private static final int ID_MASK = (1 << 30) - 1;

  private final BitSet acknowledged = new BitSet();
  private final BitSet logged = new BitSet();

  public synchronized void acknowledged(long txid) {
    acknowledged.set((int) (txid & ID_MASK));
  }

  public synchronized void logged(long txid) {
    logged.set((int) (txid & ID_MASK));
  }

  /** Those acknowledged so far. They are due in the log once it has been read up to the present. */
  public synchronized BitSet due() {
    return (BitSet) acknowledged.clone();
  }

  public synchronized void check(BitSet due, Findings findings) {
    due.andNot(logged);
    if (!due.isEmpty()) {
      findings.add(
          "the source",
          "%d acknowledged transactions are not in its log, such as %d"
              .formatted(due.cardinality(), due.nextSetBit(0)));
    }
  }

  public synchronized void forget() {
    acknowledged.clear();
    logged.clear();
  }
}
