package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A "char" above 127 inside other types. PostgreSQL 14 prints the bare byte, and 15 escapes it. */
class RawCharacterIT {
  private static final List<String> TYPES = List.of("grade[]", "pair", "text");
  private static final List<String> VALUES = List.of("ARRAY[c]", "ROW(1, c)::pair", "c::text");

  @AutoClose private final Rig rig = Rig.on(Kind.POSTGRES).nodes(1).set("shards", 1).build();
  private final PostgresServer server = ((TestPostgres) rig.source()).server();

  @Test
  void aRawCharacterInsideAnotherTypeFailsItsTableOrIsEscaped() {
    server.execute("CREATE DOMAIN grade AS \"char\"", "CREATE TYPE pair AS (n int, c \"char\")");
    for (int table = 0; table < TYPES.size(); table++) {
      server.execute(
          "CREATE TABLE t%d (v %s)".formatted(table, TYPES.get(table)),
          "ALTER TABLE t%d REPLICA IDENTITY FULL".formatted(table));
    }
    rig.startNodes();
    rig.run("status", "--wait-live=120").succeeded();

    for (int table = 0; table < TYPES.size(); table++) {
      server.execute(
          "INSERT INTO t%d SELECT %s FROM CAST(-61 AS \"char\") c"
              .formatted(table, VALUES.get(table)));
    }
    rig.watch().awaitCaughtUp();

    List<LaneProgress> lanes = rig.watch().shards().getFirst().lanes();
    boolean escaped = server.majorVersion() > 14;
    assertThat(lanes)
        .hasSameSizeAs(TYPES)
        .allMatch(lane -> lane.digest().rows() == (escaped ? 1 : 0))
        .allMatch(lane -> String.valueOf(lane.error()).contains("not valid UTF-8") != escaped);
  }
}
