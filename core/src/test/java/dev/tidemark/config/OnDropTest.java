package dev.tidemark.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.TableName;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The key {@code on_drop} of a partitioned table, as it holds for a partition. */
class OnDropTest {
  private static final String DEBEZIUM = "output.format = 'debezium'";
  private static final String IGNORE = "tables.'public.scans'.on_drop = 'ignore'";

  @Test
  void keepIsRefusedWithTheUpgradeStep() {
    assertThatThrownBy(() -> settings(DEBEZIUM, "tables.'public.scans'.on_drop = 'keep'"))
        .hasMessageContainingAll("on_drop", "docs/upgrading.md", "\"ignore\"");
  }

  @Test
  void ignoreNeedsTheDebeziumFormat() {
    assertThatThrownBy(() -> settings(IGNORE)).hasMessageContainingAll("on_drop", "debezium");
    assertThatThrownBy(() -> settings(DEBEZIUM, IGNORE, "tables.'public.scans'.format = 'arrow'"))
        .hasMessageContainingAll("on_drop", "debezium");
    assertThat(settings(IGNORE, "tables.'public.scans_*'.format = 'debezium'").ignoresDrops())
        .isTrue();
  }

  @Test
  void ignoreStopsAtASchemaChangeUnlessTheConfigSaysOtherwise() {
    assertThat(settings(DEBEZIUM).stopOnSchemaChange()).isFalse();
    assertThat(settings(DEBEZIUM, IGNORE).stopOnSchemaChange()).isTrue();
    for (String section : List.of("source", "tables.'public.scans_*'")) {
      assertThat(
              settings(DEBEZIUM, IGNORE, section + ".on_schema_change = 'copy'")
                  .stopOnSchemaChange())
          .isFalse();
    }
  }

  private static Settings settings(String... lines) {
    String head = "name = 'n'\nkafka.bootstrap = 'k:1'\nsource.url = 'store://s:1'\n";
    return Config.parse(head + String.join("\n", lines))
        .settings(
            new TableName("public", "scans_1"),
            List.of(new TableName("public", "scans")),
            List.of());
  }
}
