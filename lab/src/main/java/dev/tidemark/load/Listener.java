package dev.tidemark.load;

import java.util.List;

/** Learns how each transaction ended. It is called on the writers' threads, several at once. */
@FunctionalInterface
public interface Listener {
  Listener NONE = (writes, outcome) -> {};

  void finished(List<Write> writes, Outcome outcome);
}
