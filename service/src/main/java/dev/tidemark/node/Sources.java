package dev.tidemark.node;

import dev.tidemark.config.Config;
import dev.tidemark.config.ConfigException;
import dev.tidemark.source.Source;

/** Picks the source by its URL. */
public final class Sources {
  private Sources() {}

  /** Connects to nothing. */
  public static Source open(Config config) {
    throw new ConfigException("no source is built yet for " + config.name());
  }
}
