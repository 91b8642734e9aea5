package dev.tidemark.acceptance.process;

/** Something to do while others cannot act. */
public interface Deed {
  void run() throws Exception;
}
