package dev.tidemark.config;

import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.model.blob.Blob;
import dev.tidemark.source.Source;
import dev.tidemark.source.SourceOptions;
import dev.tidemark.source.SourceProvider;
import java.util.ServiceLoader;
import java.util.function.Consumer;

/** Picks the source by its URL. */
public final class Sources {
  private Sources() {}

  /** Connects to nothing. */
  public static Source open(Config config) {
    return open(config.sourceOptions());
  }

  /** For a process that stores no rows. */
  public static Source open(Config config, Catalog catalog) {
    return open(config, catalog, _ -> {});
  }

  /**
   * For reading rows and writing marks. A column stays out wherever its gate says that it is
   * withheld.
   */
  public static Source open(Config config, Catalog catalog, Consumer<Blob.Piece> blobs) {
    return open(config.sourceOptions().with(config.gates().in(catalog), catalog::markKey, blobs));
  }

  private static Source open(SourceOptions options) {
    for (SourceProvider provider : ServiceLoader.load(SourceProvider.class)) {
      try {
        if (provider.accepts(options.url())) {
          return provider.open(options);
        }
      } catch (IllegalArgumentException e) {
        String keys = options.replicas().isEmpty() ? "source.url" : "source.url or source.replicas";
        throw new ConfigException(keys + ": " + e.getMessage());
      }
    }
    throw new ConfigException(
        "source.url: this installation lacks the jars for that kind of source");
  }
}
