package dev.tidemark.endtoend;

import static dev.tidemark.endtoend.Secrets.filesThatHold;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An edit of a captured table's {@code exclude_columns} costs no event. */
class EditedExclusionsIT {
  private static final List<String> TABLES = List.of("plain", "enveloped", "guarded");

  @AutoClose private final Secrets secrets = new Secrets(2);
  private String secretColumn;
  private int inserts;

  @ParameterizedTest(name = "from [{0}] to [{1}], in turn: {2}")
  @CsvSource({",pan,false", ",pan,true", "pan,,false", "pan,,true", "pan,cvv,false"})
  void everyChangeIsAnEvent(String before, String after, boolean inTurn) {
    for (String table : TABLES) {
      secrets.sql(
          "CREATE TABLE %s (pan text, cvv text, holder text)".formatted(table),
          "ALTER TABLE %s REPLICA IDENTITY FULL".formatted(table));
    }
    exclude(before);
    secrets.rig.startNodes();
    secrets.awaitLive();
    insert();
    // The deletes of the old rows wait, so that a change is sure to come before their end.
    secrets.rig.run("pause", "public.enveloped").succeeded();
    secrets.await("enveloped", LaneProgress::paused);

    exclude(after);
    if (inTurn) {
      secrets.rig.restartNodesInTurn();
    } else {
      secrets.rig.killNodes();
      insert();
      secrets.rig.startNodes();
    }
    if (before != null) {
      TABLES.forEach(table -> secrets.rig.run("allow", "public." + table, before).succeeded());
    }
    secrets
        .rig
        .watch()
        .await(
            "each gate has changed",
            () -> secrets.lanes("guarded").getFirst().state() == TableState.FAILED);
    secretColumn = after;
    insert();
    secrets.await("enveloped", LaneProgress::retracting);

    insert();
    int duringDeletes = inserts;
    secrets.rig.run("resume", "public.enveloped").succeeded();
    insert();
    secrets.rig.watch().await("every table is live", this::approveUntilLive);
    secrets.assertNoLeak();

    assertThat(TABLES).filteredOn(table -> secrets.lanes(table).getFirst().gap() != null).isEmpty();
    for (String table : TABLES) {
      for (int insert = 1; insert <= inserts; insert++) {
        // A copied row has no transaction.
        String event = "\"holder\":\"visible %s %d\"},".formatted(table, insert);
        boolean anyFormat = table.equals("enveloped") && insert != duringDeletes;
        assertThat(filesThatHold(secrets.rig, anyFormat ? event : event + "\"txid\""))
            .as(event)
            .isNotEmpty();
      }
    }
    secrets.rig.run("verify").succeeded();
  }

  /** Two edits may take effect one after the other, and then each stops the table. */
  private boolean approveUntilLive() {
    if (secrets.lanes("guarded").getFirst().state() == TableState.FAILED) {
      secrets.rig.run("resnapshot", "public.guarded").succeeded();
    }
    return secrets.rig.run("status", "--wait-live", "5").code() == 0;
  }

  private void exclude(String column) {
    List<String> excluded = column == null ? List.of() : List.of(column);
    secrets.rig.set(
        "tables",
        Map.of(
            "public.plain", Map.of("exclude_columns", excluded),
            "public.enveloped", Map.of("exclude_columns", excluded, "format", "debezium"),
            "public.guarded", Map.of("exclude_columns", excluded, "on_schema_change", "stop")));
  }

  private void insert() {
    inserts++;
    for (String table : TABLES) {
      secrets.sql(
          "INSERT INTO %s VALUES ('%s', '%s', 'visible %1$s %d')"
              .formatted(table, value("pan"), value("cvv"), inserts));
    }
  }

  private String value(String column) {
    return column.equals(secretColumn) ? "withheld" : column;
  }
}
