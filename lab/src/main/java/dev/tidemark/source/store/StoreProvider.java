package dev.tidemark.source.store;

import dev.tidemark.source.Source;
import dev.tidemark.source.SourceOptions;
import dev.tidemark.source.SourceProvider;

/** Offers {@link StoreSource} for its URLs. */
public final class StoreProvider implements SourceProvider {
  @Override
  public boolean accepts(String url) {
    return url.startsWith("store://");
  }

  @Override
  public Source open(SourceOptions options) {
    return new StoreSource(options);
  }
}
