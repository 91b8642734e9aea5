package dev.tidemark.bytes;

/**
 * The version of the catalog and of checkpoints that nodes write. They open only that catalog, so
 * that two releases never work together. Only {@code tidemark upgrade} reads earlier ones.
 */
public final class StateVersion {
  public static final int PRESENT = 7;

  /** From this version on, checkpoints differ only by fields that may be absent. */
  public static final int OLDEST_CHECKPOINT = 6;

  private StateVersion() {}

  public static boolean isEarlier(Slice sealed) {
    return isBelow(PRESENT, sealed);
  }

  /** Returns these bytes of the catalog, unless an earlier release has stored them. */
  public static Slice require(Slice sealed) {
    return require(PRESENT, sealed);
  }

  /** Returns these bytes of a checkpoint, unless they have an earlier form. */
  public static Slice requireCheckpoint(Slice sealed) {
    return require(OLDEST_CHECKPOINT, sealed);
  }

  private static Slice require(int version, Slice sealed) {
    if (isBelow(version, sealed)) {
      throw new UpgradeNeededException();
    }
    return sealed;
  }

  private static boolean isBelow(int version, Slice sealed) {
    return Envelope.isIntact(sealed) && Envelope.version(sealed) < version;
  }
}
