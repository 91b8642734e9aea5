package dev.tidemark.source.postgres.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.Fixtures;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.LogRecorder;
import dev.tidemark.source.gate.ColumnLists;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.source.postgres.connection.PostgresUrl;
import dev.tidemark.source.postgres.connection.Watchdog;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.TcpProxy;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A read that has no row for longer than any answer may be silent. */
class SilentReadIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();

  private static final Names NAMES = Names.of("silent");

  @AutoClose private final TcpProxy proxy = new TcpProxy(SERVER.port());

  @Test
  void isAwaitedWhileTheServerWorksOnIt() {
    try (Database database = open(SERVER.url())) {
      assertThat(read(database, "SELECT 1 FROM pg_sleep(3)")).hasSize(1);
    }
  }

  @Test
  void failsIfItsConnectionHasDied() {
    CountDownLatch over = new CountDownLatch(1);
    proxy.watch(() ->
        (_, bytes, length) -> {
          if (new Slice(bytes, 0, length).text().contains("never arrives")) {
            over.await();
          }
        });
    try (Database database = open(SERVER.url().replace(":" + SERVER.port(), ":" + proxy.port()))) {
      assertThatThrownBy(() -> read(database, "SELECT 'never arrives'"))
          .hasMessageContaining("timed out");
    } finally {
      over.countDown();
    }
  }

  private static Map<Slice, Long> read(Database database, String query) {
    Watchdog watchdog = new Watchdog(database, NAMES, () -> open(SERVER.url()));
    Copier copier =
        new Copier(
            database,
            watchdog,
            Fixtures.sourceOptions("", "p", _ -> true, ColumnLists.NONE, Set.of(), Path.of(""), 1));
    watchdog.ensure();
    database.setSilenceMillis(1_000);
    return LogRecorder.count(images -> copier.copy(query, new TableName("public", "t"), 1, images));
  }

  private static Database open(String url) {
    return Database.open(new PostgresUrl(url), NAMES.application("test"), false);
  }
}
