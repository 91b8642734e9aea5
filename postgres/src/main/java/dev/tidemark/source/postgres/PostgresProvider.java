package dev.tidemark.source.postgres;

import dev.tidemark.source.JdbcAccess;
import dev.tidemark.source.Source;
import dev.tidemark.source.SourceOptions;
import dev.tidemark.source.SourceProvider;
import dev.tidemark.source.postgres.connection.BatchingSockets;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.source.postgres.connection.PostgresUrl;
import java.util.Optional;
import java.util.Properties;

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

  @Override
  public Optional<JdbcAccess> jdbc(String url, String pipeline) {
    PostgresUrl parsed = new PostgresUrl(url);
    Properties login = parsed.properties();
    // For their keepalive, which finds a server that has lost power.
    login.putIfAbsent("socketFactory", BatchingSockets.class.getName());
    return Optional.of(
        new JdbcAccess(parsed.address(), parsed.jdbcUrl(), login, Names.of(pipeline).object()));
  }
}
