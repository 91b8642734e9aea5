package dev.tidemark.follow.journal;

/**
 * Epochs only rise, and each voids the start marks of those before it. The low half counts the
 * source's histories. The high half counts lost catalogs, after which the history goes on.
 */
public final class Epochs {
  private static final int HISTORIES = 1 << 16;

  private Epochs() {}

  /** A later epoch of the same history. */
  public static int renewed(int epoch) {
    return Math.addExact(epoch, HISTORIES);
  }

  /** An epoch above both of these, in a history that neither has. */
  public static int afterRestore(int one, int other) {
    int history = Math.max(one % HISTORIES, other % HISTORIES) + 1;
    return Math.max(one, other) / HISTORIES * HISTORIES + history;
  }

  /** How often the catalog had been lost by this epoch. */
  public static int lostCatalogs(int epoch) {
    return epoch / HISTORIES;
  }

  public static boolean hasLaterHistory(int one, int other) {
    return one % HISTORIES > other % HISTORIES;
  }

  public static boolean shareHistory(int one, int other) {
    return one % HISTORIES == other % HISTORIES;
  }
}
