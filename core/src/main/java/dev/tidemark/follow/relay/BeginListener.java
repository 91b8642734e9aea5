package dev.tidemark.follow.relay;

import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.source.Description;
import dev.tidemark.source.LogListener;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Hears only which transactions the log has. */
record BeginListener(Consumer<Entry.Begin> sink) implements LogListener {
  @Override
  public void begin(long pos, long txid, long commitMicros) {
    sink.accept(new Entry.Begin(pos, txid, commitMicros));
  }

  @Override
  public void change(long relation, int layout, @Nullable Slice before, @Nullable Slice after) {}

  @Override
  public void truncate(long relation) {}

  @Override
  public void altered(long relation, Description now, boolean imagesChanged) {}

  @Override
  public void mark(Slice mark) {}

  @Override
  public void commit() {}
}
