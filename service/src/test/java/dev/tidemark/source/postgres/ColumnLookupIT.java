package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.source.TableColumns.Member;
import dev.tidemark.testing.PostgresServer;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What the catalog shows of a migration that no node has seen. */
class ColumnLookupIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);

  @Test
  void onlyColumnsThatWereAlteredWithinTheSlotsLogCountAsSuch() {
    database.execute(
        "CREATE TABLE old (id int, pan text, note text)", "ALTER TABLE old ADD early int");
    database.capture("old");
    database.disconnect();

    database.execute(
        "CREATE TABLE young (id int)",
        "ALTER TABLE old DROP note; ALTER TABLE old RENAME pan TO note; ALTER TABLE old ADD pan text");

    assertThat(altered("old")).containsExactly("note", "pan");
    assertThat(altered("young")).isEmpty();
  }

  @Test
  void aGrantOnSystemColumnsHidesNoChange() {
    database.execute("CREATE TABLE old (id int, pan text, note text)");
    database.capture("old");
    database.disconnect();

    database.execute(
        """
        ALTER TABLE old DROP note; ALTER TABLE old RENAME pan TO note; ALTER TABLE old ADD pan text;
        GRANT SELECT (note, ctid, xmin, xmax, cmin, cmax, tableoid) ON old TO PUBLIC
        """);

    assertThat(altered("old")).containsExactly("note", "pan");
  }

  @Test
  @KnownIssue("a column's catalog row does not show why it was written")
  void aGrantAloneAltersNoColumn() {
    database.execute("CREATE TABLE old (id int, pan text, note text)");
    database.capture("old");
    database.disconnect();

    database.execute("GRANT SELECT (id, pan, note) ON old TO PUBLIC");

    assertThat(altered("old")).isEmpty();
  }

  private List<String> altered(String table) {
    long relation = Long.parseLong(database.query("SELECT '%s'::regclass::oid".formatted(table)));
    return database.session().columns(List.of(relation)).getFirst().columns().stream()
        .filter(Member::altered)
        .map(Member::name)
        .toList();
  }
}
