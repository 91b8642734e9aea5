package dev.tidemark.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the file says of the partition days.one of public.scans, once that is gone. */
class OnDropTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          ""                                                                   | false
          'public.scans'.on_drop = 'keep'                                      | true
          'days.*'.on_drop = 'keep'                                            | true
          'public.other'.on_drop = 'keep'                                      | false
          'public.scans'.on_drop = 'keep'; 'days.one'.on_drop = 'delete'       | false
          'public.scans'.on_drop = 'delete'; 'days.one'.on_drop = 'keep'       | true
          'public.scans'.on_drop = 'delete'; '*.*'.on_drop = 'keep'            | false
          """)
  void itTakesTheClosestKey(String keys, boolean keeps) {
    assertThat(keeps(keys)).isEqualTo(keeps);
  }

  @Test
  @KnownIssue(
      "a parent's new \"keep\" misses a dropped partition if another section says \"delete\"")
  void anotherTablesDeleteDoesNotConcernIt() {
    assertThat(keeps("'public.scans'.on_drop = 'keep'; 'public.other'.on_drop = 'delete'"))
        .isTrue();
  }

  private static boolean keeps(String keys) {
    Config config =
        Config.parse(
            "name = 'p'\nkafka.bootstrap = 'k:1'\nsource.url = 'store://s:1'\n[tables]\n"
                + keys.replace("; ", "\n"));
    List<TableName> parents = List.of(new TableName("public", "scans"));
    return config.keepsOnDrop(
        new Placement(new TableName("days", "one"), "p.t", false, List.of(0), parents));
  }
}
