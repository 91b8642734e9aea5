package dev.tidemark.store.rows;

import dev.tidemark.store.protocol.Visibility;

/** A view, held open, and the commits that it has. */
public record PinnedView(View view, Visibility visibility) implements AutoCloseable {
  public PinnedView retain() {
    return new PinnedView(view.retain(), visibility);
  }

  @Override
  public void close() {
    view.close();
  }
}
