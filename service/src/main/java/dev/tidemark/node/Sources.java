package dev.tidemark.node;

import dev.tidemark.config.Config;
import dev.tidemark.config.ConfigException;
import dev.tidemark.source.Source;
import dev.tidemark.source.postgres.PostgresSource;
import dev.tidemark.source.store.StoreSource;

/** Picks the source by its URL. */
public final class Sources {
  private Sources() {}

  /** Connects to nothing. */
  public static Source open(Config config) {
    if (config.source().url().startsWith("store://")) {
      return new StoreSource(config.sourceOptions());
    }
    try {
      return new PostgresSource(config.sourceOptions());
    } catch (IllegalArgumentException e) {
      throw new ConfigException("source.url: " + e.getMessage());
    }
  }
}
