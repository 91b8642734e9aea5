package dev.tidemark.merger;

import dev.tidemark.journal.Entry;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Reads a stretch of the shard's journal again, in place of a spilled window. */
public interface Rereader {
  AtomicBoolean ENABLED = new AtomicBoolean(true);

  /** Gives at least the transactions between these positions, each once. */
  void reread(long fromPos, long toPos, Consumer<Entry> sink);
}
