package dev.tidemark.bytes;

/**
 * The one version of the catalog and of checkpoints that nodes open. Only {@code tidemark upgrade}
 * reads earlier ones.
 */
public final class StateVersion {
  public static final int PRESENT = 6;

  private StateVersion() {}

  public static boolean isEarlier(Slice sealed) {
    return Envelope.isIntact(sealed) && Envelope.version(sealed) < PRESENT;
  }

  /** Returns these bytes, unless an earlier release has stored them. */
  public static Slice require(Slice sealed) {
    if (isEarlier(sealed)) {
      throw new UpgradeNeededException();
    }
    return sealed;
  }
}
