package dev.tidemark.load;

import dev.tidemark.source.postgres.connection.PostgresUrl;

/** A PostgreSQL database. */
final class PostgresDatabase implements Database {
  private final PostgresUrl url;

  PostgresDatabase(String url) {
    this.url = new PostgresUrl(url);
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
