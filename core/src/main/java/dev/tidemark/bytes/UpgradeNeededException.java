package dev.tidemark.bytes;

/** The pipeline's state is of an earlier {@link StateVersion}. Trying again does not help. */
public final class UpgradeNeededException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  public static final String CAUSE = "an earlier release has stored this pipeline's state";
  public static final String REMEDY = "stop all of its nodes, and run tidemark upgrade";

  public UpgradeNeededException() {
    super(CAUSE + "; " + REMEDY);
  }
}
