package dev.tidemark.load;

/** A source as an application sees it. */
@FunctionalInterface
public interface Database {
  /** The database at a URL such as {@code source.url} holds. */
  static Database at(String url) {
    if (url.startsWith("store://")) {
      return () -> new StoreWriter(url);
    }
    if (url.startsWith("postgresql://") || url.startsWith("postgres://")) {
      return () -> new PostgresWriter(url);
    }
    throw new LoadException("the source's URL must begin with store:// or postgresql://", null);
  }

  /** Opens a connection, or throws {@link LoadException}. */
  Client connect();
}
