package dev.tidemark.node;

import dev.tidemark.config.Config;
import dev.tidemark.config.ConfigException;
import dev.tidemark.journal.Catalog;
import dev.tidemark.source.Source;
import dev.tidemark.source.SourceOptions;
import dev.tidemark.source.postgres.PostgresSource;
import dev.tidemark.source.store.StoreSource;

/** Picks the source by its URL. */
public final class Sources {
  private Sources() {}

  /** Connects to nothing. */
  public static Source open(Config config) {
    return open(config.sourceOptions());
  }

  /** For reading rows: a renamed table keeps its excluded columns out, going by the catalog. */
  public static Source open(Config config, Catalog catalog) {
    return config.excludesColumns()
        ? open(config.sourceOptions().withFormerNames(new FormerNames(catalog)::of))
        : open(config);
  }

  private static Source open(SourceOptions options) {
    if (options.url().startsWith("store://")) {
      return new StoreSource(options);
    }
    try {
      return new PostgresSource(options);
    } catch (IllegalArgumentException e) {
      throw new ConfigException("source.url: " + e.getMessage());
    }
  }
}
