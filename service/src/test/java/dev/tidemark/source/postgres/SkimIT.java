package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.source.LogRecorder;
import dev.tidemark.source.LogRecorder.Commit;
import dev.tidemark.source.Session;
import dev.tidemark.source.Source;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.testing.PostgresServer;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * After a restart of the source, a relay skims the log for the commits that the journal ends with.
 * It takes the source for restored if one is missing.
 */
class SkimIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO s.t VALUES (1)",
        "TRUNCATE s.t",
        "ALTER TABLE s.t ADD m int",
        "CREATE TABLE s.u (n int)",
        "DROP TABLE s.t",
        "REVOKE SELECT ON s.t FROM @",
        "REVOKE USAGE ON SCHEMA s FROM @",
        "REVOKE SELECT ON s.t FROM @; GRANT SELECT (n) ON s.t TO @"
      })
  void aSkimMeetsEveryCommitThatWasRelayed(String statement) {
    String role = database.name + "_capture";
    database.execute("CREATE ROLE %s LOGIN REPLICATION".formatted(role));
    Source source =
        database.source(SERVER.url(database.name).replace("postgres@", role + "@"), database.name);
    database.execute(source.admin().setUpScript());
    Session session = database.closeLater(source.connect("test"));
    List<Long> relayed;
    try (LogRecorder log = new LogRecorder(source.tail("relay"))) {
      database.execute(
          Names.of(database.name).sql("SELECT @name@.select_tables('{*}', '{}')"),
          "CREATE SCHEMA s CREATE TABLE t (n int, note text)",
          "GRANT USAGE ON SCHEMA s TO %1$s; GRANT SELECT ON s.t TO %1$s".formatted(role));
      database.route(session);
      log.events(session);
      database.execute(statement.replace("@", role));
      relayed = positions(log.drain(session));
    }

    try (LogRecorder log = new LogRecorder(source.tail("relay"))) {
      log.tail().gates().skim();

      assertThat(relayed).isNotEmpty().isSubsetOf(positions(log.drain(session)));
    }
  }

  private static List<Long> positions(List<Commit> commits) {
    return commits.stream().map(Commit::pos).toList();
  }
}
