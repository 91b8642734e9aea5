package dev.tidemark.mirror;

import static dev.tidemark.client.TablePosition.State.LIVE;
import static dev.tidemark.client.TablePosition.State.RETIRED;
import static dev.tidemark.mirror.FedMirror.schema;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.Alteration;
import dev.tidemark.client.Schema;
import dev.tidemark.testing.PostgresServer;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Opens a database that release 0.8.0 wrote. Under its root {@code t}, the partition {@code old} is
 * kept, {@code back} is both kept and live, and {@code going} was dropped after the last cut. The
 * table {@code orders} has a pending delete, and {@code wide} has no key and 34 columns.
 */
class MirrorUpgradeIT {
  private static final List<String> NO_KEY = List.of();

  @Test
  void aDatabaseOfRelease080GoesOnAndItsDoubledRootIsMended() throws IOException {
    try (PostgresServer server = PostgresServer.start();
        FedMirror mirror = new FedMirror(server, true);
        InputStream dump = getClass().getResourceAsStream("mirror-0.8.0.sql")) {
      server.execute(new String(dump.readAllBytes(), UTF_8));
      assertThat(mirror.rows("TABLE t")).containsExactly("(1)", "(2)", "(2)", "(3)");
      assertThat(mirror.flawsOfRoot("t"))
          .containsExactly(
              "the mirror's public.t has tidemark_dropped.back_12, which is a former copy of public.back");
      mirror.restart();

      Schema back = schema("back#2", 1, NO_KEY, "1 total integer");
      mirror.alter(back, 0, new Alteration(List.of(), Map.of("n", "total"), Map.of()));
      mirror.stands(back, LIVE, "t");
      mirror.stands(schema("going#3", 1, NO_KEY, "1 n integer"), RETIRED, "t");
      Schema orders = schema("orders#4", 1, List.of("id"), "1 id integer", "2 body xml");
      mirror.row(orders, 0, 1, 3L, "<c/>");
      String[] columns =
          IntStream.rangeClosed(1, 34)
              .mapToObj(id -> id + " c" + id + " integer")
              .toArray(String[]::new);
      Schema wide = schema("wide#5", 1, NO_KEY, columns);
      mirror.row(wide, 0, -1, Map.of("c34", 2L));
      mirror.cut(orders, wide);

      assertThat(mirror.rows("SELECT total FROM t")).containsExactly("(1)", "(2)", "(3)", "(4)");
      assertThat(mirror.rows("SELECT name FROM tidemark_mirror.dropped WHERE note IS NOT NULL"))
          .containsExactly("(public.back)");
      assertThat(mirror.flawsOfRoot("t")).isEmpty();
      assertThat(mirror.rows("TABLE orders")).containsExactly("(2,<b/>)", "(3,<c/>)");
      assertThat(mirror.rows("SELECT c34 FROM wide")).containsExactly("(1)");
      assertThat(mirror.rows("SELECT name FROM tidemark_mirror.tables WHERE NOT exact")).isEmpty();
    }
  }
}
