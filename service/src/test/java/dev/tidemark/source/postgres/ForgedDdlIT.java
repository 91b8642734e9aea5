package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.load.Table;
import dev.tidemark.load.Tidewater;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A role that can read the secret announces DDL that never happened, while the tables are written.
 * The table of receipts is emptied each time, as by a crash.
 */
class ForgedDdlIT {
  /** Each makes an announcement out of the table's id, and its true definition {@code d}. */
  private static final List<String> LIES =
      List.of(
          "'cause', 'VALUES', 'relation', id, 'definition', d",
          "'cause', 'CREATED', 'relation', id, 'definition', d",
          "'cause', 'CREATED', 'relation', 999999, 'definition', d || '{\"relation\": 999999}'",
          "'cause', 'DEFINITION', 'relation', id, 'definition', d #- '{attributes, -1}'",
          "'cause', 'DEFINITION', 'relation', id, 'definition', jsonb_set(d, '{attributes, -1, name}', '\"other\"')",
          // A drop. It costs every table a gap, which must not hide the other lies.
          "'cause', 'DEFINITION', 'relation', id");

  @Test
  void forgedDdlCostsCopiesAndNoWrongRow() {
    List<Table> tables = Tidewater.tables(LIES.size(), 3_000);
    try (Rig rig = Rig.on(TestSource.Kind.POSTGRES).nodes(1).tables(tables).build()) {
      PostgresServer server = ((TestPostgres) rig.source()).server();
      Names names = Names.of(Rig.NAME);
      server.execute("CREATE ROLE analyst IN ROLE pg_read_all_data");
      rig.startLoad(500);
      rig.startNodes();
      rig.run("status", "--wait-live", "150").succeeded();

      for (int index = 0; index < LIES.size(); index++) {
        String lie =
            server.query(
                names
                    .sql(
                        "SELECT json_build_object(%s) FROM (SELECT '%s'::regclass::oid::bigint) t (id), to_jsonb(@name@.describe(id::oid)) d")
                    .formatted(LIES.get(index), tables.get(index).name()));
        server.execute(
            "BEGIN",
            names.sql("TRUNCATE @name@.tidemark_scratch_receipts"),
            "SET ROLE analyst",
            names
                .sql(ForgeryIT.FORGERY)
                .formatted("D", "convert_to(" + Names.literal(lie) + ", 'UTF8')"),
            "COMMIT");
        rig.awaitWrites(500);
      }

      assertThat(rig.assertExact().recopies()).isPositive();
    }
  }
}
