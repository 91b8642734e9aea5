package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import dev.tidemark.testing.TopicAccess;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** New tables are published before any node has seen them, which must let nothing excluded out. */
class NewTableSecretsIT {
  @Test
  void onlyWhatIsIncludedHasEvents() {
    try (Rig rig =
        Rig.on(Kind.POSTGRES)
            .nodes(1)
            .set("source.exclude", List.of("public.vault", "public.salaries"))
            .set("tables.\"public.people\".exclude_columns", List.of("ssn"))
            .build()) {
      PostgresServer server = ((TestPostgres) rig.source()).server();
      server.execute("CREATE TABLE first (id int)", "ALTER TABLE first REPLICA IDENTITY FULL");
      rig.startNodes();
      rig.run("status", "--wait-live=120").succeeded();
      rig.killNodes();

      server.execute(
          "CREATE TABLE plain (a text); INSERT INTO plain VALUES ('shown 1')",
          "CREATE TABLE named (b text, ssn text); INSERT INTO named VALUES ('', 'withheld')",
          "CREATE TABLE grown (c text); ALTER TABLE grown ADD ssn text",
          "INSERT INTO grown VALUES ('', 'withheld')",
          "CREATE TABLE moved (d text); INSERT INTO moved VALUES ('withheld');"
              + "ALTER TABLE moved RENAME TO vault",
          "CREATE TABLE vault_new (LIKE vault); INSERT INTO vault_new TABLE vault",
          "CREATE TABLE salarie (e text); INSERT INTO salarie VALUES ('withheld')",
          "CREATE TABLE people (f text, ssn text); INSERT INTO people VALUES ('shown 2', 'withheld')",
          "DROP TABLE named, grown, vault_new, salarie");
      rig.startNodes();
      rig.run("status", "--wait-live=120").succeeded();

      List<String> early = new ArrayList<>();
      new TopicAccess(rig).forEach(Rig.NAME + ".early", record -> early.add(record.toString()));
      assertThat(early).hasSize(2).allMatch(record -> record.contains("shown"));
      assertThat(early).noneMatch(record -> record.contains("withheld"));
    }
  }
}
