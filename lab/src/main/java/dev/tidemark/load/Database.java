package dev.tidemark.load;

/** A source as an application sees it. */
public interface Database {
  /** The database at a URL such as {@code source.url} holds. */
  static Database at(String url) {
    if (url.startsWith("store://")) {
      return new StoreDatabase(url);
    }
    if (url.startsWith("postgresql://") || url.startsWith("postgres://")) {
      return new PostgresDatabase(url);
    }
    throw new IllegalArgumentException("the URL must begin with store:// or postgresql://");
  }

  /** Opens a connection, or throws {@link LoadException}. */
  Client connect();

  /** How many connections it takes to keep this rate up while each waits for its commit. */
  int writersFor(double writesPerSecond);
}
