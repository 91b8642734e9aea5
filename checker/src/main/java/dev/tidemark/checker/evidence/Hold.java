package dev.tidemark.checker.evidence;

/** Keeps a thread from adding to the evidence until it is closed. */
public interface Hold extends AutoCloseable {
  @Override
  void close();
}
