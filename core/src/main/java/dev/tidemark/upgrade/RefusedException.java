package dev.tidemark.upgrade;

/** The upgrade cannot be made as things stand. The message names the remedy. */
public final class RefusedException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  /** The remedy for all that only the old release can settle. */
  public static final String RUN_OLD_NODES =
      "run the old nodes until they have caught up and for ten more seconds, stop them, and upgrade again";

  public RefusedException(String causeAndRemedy) {
    super(causeAndRemedy);
  }

  /** Throws unless what this run has read still stands. */
  public static void requireAlone(boolean isUnchanged) {
    if (!isUnchanged) {
      throw new RefusedException(
          "a node or another upgrade has written meanwhile; stop it, and upgrade again");
    }
  }
}
