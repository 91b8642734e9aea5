package dev.tidemark.store.rows;

import dev.tidemark.store.protocol.Visibility;

/** A view, held open, and the commits that it has. */
public record Sighting(View view, Visibility visibility) implements AutoCloseable {
  public Sighting retain() {
    return new Sighting(view.retain(), visibility);
  }

  @Override
  public void close() {
    view.close();
  }
}
