package dev.tidemark.load;

/** A PostgreSQL database. */
final class PostgresDatabase implements Database {
  private final String url;

  PostgresDatabase(String url) {
    this.url = url;
  }

  @Override
  public Client connect() {
    return new PostgresWriter(url);
  }

  /** At most half of the 100 connections that a server allows by default. */
  @Override
  public int writersFor(double writesPerSecond) {
    return Math.clamp((long) (writesPerSecond / 1_500), 4, 48);
  }
}
