package dev.tidemark.endtoend;

import static dev.tidemark.endtoend.Secrets.filesThatHold;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExcludedColumnsIT {
  @Test
  void anExcludedColumnReachesNoTopicUnderAnyNameOfItsTable() {
    try (Rig rig =
        Rig.on(Kind.POSTGRES)
            .nodes(1)
            .set("kafka.properties.\"compression.type\"", "none")
            .set("tables.\"public.people\".exclude_columns", List.of("phone"))
            .set("tables.\"public.cards\".exclude_columns", List.of("number"))
            .set("tables.\"public.notes\".exclude_columns", List.of("body"))
            .set("tables.\"public.visits_*\".exclude_columns", List.of("phone"))
            .build()) {
      PostgresServer server = ((TestPostgres) rig.source()).server();
      server.execute(
          """
          CREATE TABLE people (name text, phone text); ALTER TABLE people REPLICA IDENTITY FULL;
          INSERT INTO people VALUES ('visible', 'withheld');
          CREATE TABLE cards (number text) PARTITION BY HASH (number);
          CREATE TABLE cards_0 PARTITION OF cards FOR VALUES WITH (MODULUS 1, REMAINDER 0);
          ALTER TABLE cards_0 REPLICA IDENTITY FULL; INSERT INTO cards VALUES ('withheld');
          CREATE TABLE notes (body text); CREATE TABLE drafts () INHERITS (notes);
          ALTER TABLE drafts REPLICA IDENTITY FULL; INSERT INTO drafts VALUES ('withheld');
          CREATE TABLE visits_1 AS TABLE people; ALTER TABLE visits_1 REPLICA IDENTITY FULL
          """);
      rig.startNodes();
      awaitRows(rig, "people", 1);

      rig.killNodes();
      server.execute(
          """
          CREATE TABLE fresh (LIKE people); ALTER TABLE fresh REPLICA IDENTITY FULL;
          ALTER TABLE people RENAME TO former; ALTER TABLE fresh RENAME TO people;
          INSERT INTO former VALUES ('visible', 'withheld'); INSERT INTO cards VALUES ('withheld')
          """);
      rig.startNodes();
      awaitRows(rig, "former", 2);
      server.execute("INSERT INTO former VALUES ('visible', 'withheld')");
      awaitRows(rig, "former", 3);

      rig.run("verify", "public.former").succeeded();
      server.execute(
          """
          CREATE TABLE backup AS TABLE former; ALTER TABLE backup REPLICA IDENTITY FULL;
          CREATE TABLE visits_2 AS TABLE former; ALTER TABLE visits_2 REPLICA IDENTITY FULL
          """);
      awaitRows(rig, "visits_2", 3);
      server.execute(
          "INSERT INTO backup VALUES ('visible', 'withheld')",
          "ALTER TABLE visits_1 RENAME phone TO mobile",
          "INSERT INTO visits_1 VALUES ('visible', 'withheld')",
          "INSERT INTO former VALUES ('visible', 'withheld')");
      awaitRows(rig, "former", 4);
      awaitRows(rig, "cards_0", 2);
      rig.watch()
          .await(
              "the rename has stopped its table", () -> rig.run("status").out().contains("mobile"));
      assertThat(rig.run("status").out())
          .contains(
              "public.drafts has the column body",
              "public.backup has the column phone",
              "the column mobile of public.visits_1 holds what was excluded");
      assertThat(filesThatHold(rig, "visible")).anyMatch(file -> file.contains("_journal"));
      assertThat(filesThatHold(rig, "withheld")).isEmpty();
    }
  }

  @Test
  void aTableThatExcludeWasMeantForWaits() {
    try (Rig rig =
        Rig.on(Kind.POSTGRES)
            .nodes(1)
            .set("kafka.properties.\"compression.type\"", "none")
            .set("source.exclude", List.of("public.cards", "public.Secret_*", "public.pasports"))
            .set("source.include", List.of("*", "public.cards_1"))
            .build()) {
      ((TestPostgres) rig.source())
          .server()
          .execute(
              """
              CREATE TABLE cards (number text) PARTITION BY LIST (number);
              CREATE TABLE cards_1 PARTITION OF cards FOR VALUES IN ('visible');
              CREATE TABLE rest PARTITION OF cards DEFAULT PARTITION BY LIST (number);
              CREATE TABLE rest_0 PARTITION OF rest DEFAULT;
              CREATE TABLE secret_keys (key text); ALTER TABLE secret_keys REPLICA IDENTITY FULL;
              ALTER TABLE cards_1 REPLICA IDENTITY FULL; ALTER TABLE rest_0 REPLICA IDENTITY FULL;
              INSERT INTO cards VALUES ('visible'), ('withheld');
              CREATE TABLE passports AS SELECT 'withheld' AS number;
              ALTER TABLE passports REPLICA IDENTITY FULL;
              INSERT INTO secret_keys VALUES ('withheld')
              """);
      String[] reasons = {
        "public.rest_0 is a partition of public.cards, which is excluded",
        "\"public.Secret_*\" in source.exclude seems meant for public.secret_keys",
        "\"public.pasports\" in source.exclude matches no table, and may be a misspelling of public.passports"
      };
      assertThat(rig.run("check").out()).contains(reasons);
      rig.startNodes();
      awaitRows(rig, "cards_1", 1);
      rig.watch().awaitCaughtUp();
      assertThat(rig.run("status").out()).contains(reasons);
      assertThat(filesThatHold(rig, "visible")).isNotEmpty();
      assertThat(filesThatHold(rig, "withheld")).isEmpty();

      rig.set("source.include", List.of("*"));
      assertThat(rig.run("check").out())
          .contains(
              "public.cards_1 is a partition of public.cards, which is excluded; it is being captured");
    }
  }

  @Test
  void checkPassesWithANoteOnAnExclusionOfNothingAndOnAnAcceptedRisk() {
    try (Rig rig =
        Rig.on(Kind.POSTGRES)
            .set("source.exclude", List.of("public.gone"))
            .set("source.accept_risks", List.of("uncapped_slot"))
            .build()) {
      PostgresServer server = ((TestPostgres) rig.source()).server();
      server.execute("ALTER SYSTEM SET max_slot_wal_keep_size = -1");
      server.execute("SELECT pg_reload_conf()");
      assertThat(rig.run("check").succeeded().out())
          .contains("note: public.gone in source.exclude", "note: max_slot_wal_keep_size");
    }
  }

  private static void awaitRows(Rig rig, String table, long rows) {
    rig.watch()
        .await(
            table + " has its rows",
            () ->
                rig.watch().shards().stream()
                    .flatMap(shard -> shard.lanes().stream())
                    .anyMatch(lane ->
                        lane.placement().table().table().equals(table)
                            && lane.digest().rows() == rows));
  }
}
