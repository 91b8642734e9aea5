package dev.tidemark.source.postgres;

import dev.tidemark.source.Source;
import dev.tidemark.source.SourceOptions;
import dev.tidemark.source.SourceProvider;

/** Offers {@link PostgresSource} for its URLs. */
public final class PostgresProvider implements SourceProvider {
  @Override
  public boolean accepts(String url) {
    return url.startsWith("postgresql://") || url.startsWith("postgres://");
  }

  @Override
  public Source open(SourceOptions options) {
    return new PostgresSource(options);
  }
}
