package dev.tidemark.checker;

/** Keeps a thread from adding to the evidence until it is closed. */
interface Hold extends AutoCloseable {
  @Override
  void close();
}
