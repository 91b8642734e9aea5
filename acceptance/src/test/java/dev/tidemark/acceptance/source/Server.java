package dev.tidemark.acceptance.source;

import dev.tidemark.acceptance.history.Setup;
import dev.tidemark.acceptance.history.Trait;
import dev.tidemark.acceptance.process.Daemon;
import dev.tidemark.acceptance.process.Installation;
import dev.tidemark.acceptance.process.Ports;
import dev.tidemark.acceptance.process.Time;
import dev.tidemark.testing.PostgresServer;
import java.util.List;

/** An empty database on this machine, which a trial can crash. */
public interface Server extends AutoCloseable {
  static Server start(Setup setup, Installation installation) throws Exception {
    if (setup.source().equals("postgres")) {
      // With so little memory for decoding, the big transactions are streamed before they commit.
      PostgresServer server = PostgresServer.start("logical_decoding_work_mem = 256kB");
      return setup.has(Trait.STANDBY) ? new StandbyPair(server) : new OfPostgres(server);
    }
    String address = "127.0.0.1:" + Ports.free();
    // Commits become visible some time after they are logged.
    Daemon daemon =
        new Daemon(
            installation,
            "store",
            "store",
            "--dir",
            "store",
            "--listen",
            address,
            "--visibility-delay-millis",
            "20");
    OfStore store = new OfStore(daemon, "store://" + address);
    store.awaitReady(0);
    return store;
  }

  /** With an administrator's rights. */
  String url();

  /** For Tidemark. */
  default List<String> replicaUrls() {
    return List.of();
  }

  void crashAndRestart() throws Exception;

  @Override
  void close();

  record OfPostgres(PostgresServer server) implements Server {
    @Override
    public String url() {
      return "postgresql://postgres@127.0.0.1:" + server.port() + "/postgres";
    }

    @Override
    public void crashAndRestart() {
      server.crash();
      Time.sleepMillis(1_000);
      server.resume();
    }

    @Override
    public void close() {
      server.close();
    }
  }

  record OfStore(Daemon daemon, String url) implements Server {
    @Override
    public void crashAndRestart() throws Exception {
      daemon.kill();
      int logged = daemon.log().length();
      daemon.start();
      awaitReady(logged);
    }

    private void awaitReady(int logged) throws Exception {
      Time.await("the store", () -> daemon.log().indexOf("The store is ready", logged) >= 0);
    }

    @Override
    public void close() {
      daemon.close();
    }
  }
}
