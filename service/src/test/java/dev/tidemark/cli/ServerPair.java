package dev.tidemark.cli;

import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.TcpProxy;
import java.util.List;
import java.util.Map;

/** A PostgreSQL primary and its standby, which Tidemark reaches through a proxy each. */
final class ServerPair implements AutoCloseable {
  static final String STANDBY_SLOT = "standby";

  private final Map<PostgresServer, TcpProxy> proxies;
  private final String url;
  private volatile PostgresServer primary;
  private PostgresServer standby;

  ServerPair(String... standbySettings) {
    primary = PostgresServer.start("hot_standby_feedback = on");
    standby = primary.startStandby(STANDBY_SLOT, standbySettings);
    proxies = Map.of(primary, new TcpProxy(primary.port()), standby, new TcpProxy(standby.port()));
    url =
        "postgresql://postgres@127.0.0.1:%d,127.0.0.1:%d/postgres"
            .formatted(proxies.get(standby).port(), proxies.get(primary).port());
  }

  String url() {
    return url;
  }

  PostgresServer primary() {
    return primary;
  }

  PostgresServer standby() {
    return standby;
  }

  /** A host that is cut off neither answers nor closes a connection, as after a loss of power. */
  void cutOff(PostgresServer server, boolean cut) {
    proxies.get(server).cut(cut ? TcpProxy.Cut.BOTH : TcpProxy.Cut.NONE);
  }

  /** Promotes the standby, after which the two swap their names here. */
  void promote() {
    standby.promote();
    PostgresServer former = primary;
    primary = standby;
    standby = former;
  }

  static void set(PostgresServer server, String setting, String value) {
    server.execute("ALTER SYSTEM SET " + setting + " = '" + value + "'", "SELECT pg_reload_conf()");
  }

  @Override
  public void close() {
    proxies.values().forEach(TcpProxy::close);
    List.of(primary, standby).forEach(PostgresServer::close);
  }
}
