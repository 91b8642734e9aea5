package dev.tidemark.upgrade;

import java.util.Collection;

/** The upgrade cannot be made as things stand. The message names the remedy. */
public final class RefusedException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  /** The remedy for all that only the old release can settle. */
  public static final String RUN_OLD_NODES =
      "run the old nodes until they have caught up and for ten more seconds, stop them, and upgrade again";

  static final String ASKS =
      "awaits an answer about its kept rows, so run the command that tidemark status names";

  public RefusedException(String causeAndRemedy) {
    super(causeAndRemedy);
  }

  static RefusedException ofCatalog() {
    return new RefusedException("Kafka has lost records of the catalog; " + RUN_OLD_NODES);
  }

  /** Each of {@code tables} is a name, what holds that table up, and the remedy. */
  static RefusedException unfinished(Collection<String> tables) {
    return new RefusedException(
        "run the old nodes, finish this with the old release, and upgrade again: "
            + String.join("; ", tables));
  }

  /** Throws unless what this run has read still stands. */
  public static void requireAlone(boolean isUnchanged) {
    if (!isUnchanged) {
      throw new RefusedException(
          "a node or another upgrade has written meanwhile; stop it, and upgrade again");
    }
  }
}
