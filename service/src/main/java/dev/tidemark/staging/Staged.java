package dev.tidemark.staging;

/** Where one lane's rows of a chunk are staged, and the hash of the staged bytes. */
public record Staged(long offset, long hash) {
  /** The lane has no rows in the chunk, so nothing was staged. */
  public static final Staged NOTHING = new Staged(-1, 0);
}
