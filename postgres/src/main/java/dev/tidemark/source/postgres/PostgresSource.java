package dev.tidemark.source.postgres;

import dev.tidemark.source.ConnectionLimit;
import dev.tidemark.source.LogTail;
import dev.tidemark.source.Primary;
import dev.tidemark.source.Session;
import dev.tidemark.source.Source;
import dev.tidemark.source.SourceAdmin;
import dev.tidemark.source.SourceOptions;
import dev.tidemark.source.StandbyWatch;
import dev.tidemark.source.postgres.connection.Connector;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.source.postgres.connection.PostgresUrl;
import dev.tidemark.source.postgres.connection.Watchdog;
import dev.tidemark.source.postgres.log.LastingErrors;
import dev.tidemark.source.postgres.log.PostgresTail;
import dev.tidemark.source.postgres.read.Renewals;
import dev.tidemark.source.postgres.setup.Installation;
import dev.tidemark.source.postgres.standby.StandbyReads;
import dev.tidemark.source.postgres.standby.Standbys;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** A PostgreSQL database, version 14 or later. */
public final class PostgresSource implements Source {
  private final SourceOptions options;
  private final PostgresUrl url;
  private final Names names;
  private final Installation installation;
  private final Connector connector;
  private final Standbys standbys;
  private final PostgresAdmin admin;
  private final LastingErrors lastingErrors = new LastingErrors();
  private final Set<Long> cutShort = ConcurrentHashMap.newKeySet();

  /** Throws {@link IllegalArgumentException} if the URL is malformed. */
  public PostgresSource(SourceOptions options) {
    this.options = options;
    url = new PostgresUrl(options.url());
    names = Names.of(options.pipeline());
    installation = new Installation(names, url.user(), options.patterns());
    connector = new Connector(url, names, ConnectionLimit.least(options.maxConnections()));
    standbys = new Standbys(options);
    admin = new PostgresAdmin(connector, installation, standbys, options);
  }

  @Override
  public String address() {
    return url.address();
  }

  @Override
  public Session connect(String owner) {
    Database database = owner.equals(COMMAND) ? connector.openCommand() : connector.open(owner);
    Watchdog watchdog = new Watchdog(database, names, () -> connector.open(owner));
    StandbyReads standbyReads = new StandbyReads(standbys, database, owner, options);
    Renewals renewals = new Renewals(cutShort, () -> connector.open(owner));
    FailoverMonitor failover = new FailoverMonitor(connector, owner);
    return database.orClose(() ->
        new PostgresSession(
            database, watchdog, standbyReads, renewals, failover, installation, options));
  }

  @Override
  public LogTail tail(String owner) {
    Database database;
    try (Database ordinary = connector.open(owner)) {
      // The last relay works on until its connection is ended here, so the checks come first.
      admin.checks(ordinary).enforce();
      database = connector.openReplication(ordinary, owner);
    }
    return database.orClose(
        () -> new PostgresTail(database, installation, options, connector, owner, lastingErrors));
  }

  @Override
  public Optional<Primary> latestPrimary() {
    return connector.primary().latest();
  }

  @Override
  public void expect(Primary recorded) {
    connector.primary().expect(recorded);
  }

  @Override
  public Map<String, Supplier<StandbyWatch>> standbys(String owner) {
    return standbys.watches(owner);
  }

  @Override
  public Optional<String> warning() {
    return standbys.warning();
  }

  @Override
  public SourceAdmin admin() {
    return admin;
  }
}
