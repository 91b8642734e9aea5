package dev.tidemark.load;

/** What a writer knows about a transaction once it is over. */
public sealed interface Outcome {
  /** The source has committed it. {@code rows} counts the writes that found a row to change. */
  record Acknowledged(long txid, long rows) implements Outcome {}

  /** The source has refused it, so it had no effect. */
  record Failed(String reason) implements Outcome {}

  /** The connection broke, so it may or may not have been committed. */
  record Unknown(String reason) implements Outcome {}
}
