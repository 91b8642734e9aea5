package dev.tidemark.config;

import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.model.blob.Blob;
import dev.tidemark.source.JdbcAccess;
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

  /** Reads the URL of another database, which the user gave as this option. */
  public static JdbcAccess jdbc(String option, String url, String pipeline) {
    try {
      return ServiceLoader.load(SourceProvider.class).stream()
          .map(ServiceLoader.Provider::get)
          .filter(provider -> provider.accepts(url))
          .flatMap(provider -> provider.jdbc(url, pipeline).stream())
          .findFirst()
          .orElseThrow(() -> new IllegalArgumentException("it must begin with postgresql://"));
    } catch (IllegalArgumentException e) {
      throw new ConfigException(option + ": " + e.getMessage());
    }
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
