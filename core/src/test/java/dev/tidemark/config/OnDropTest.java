package dev.tidemark.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import java.util.List;
import java.util.Optional;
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
          ""                                                                   |
          'public.scans'.on_drop = 'keep'                                      | true
          'days.*'.on_drop = 'keep'                                            | true
          'public.other'.on_drop = 'keep'                                      |
          'public.scans'.on_drop = 'keep'; 'days.one'.on_drop = 'delete'       | false
          'public.scans'.on_drop = 'delete'; 'days.one'.on_drop = 'keep'       | true
          'public.scans'.on_drop = 'delete'; '*.*'.on_drop = 'keep'            |
          'days.*'.on_drop = 'delete'                                          | false
          '*.*'.on_drop = 'delete'                                             | false
          '*.*'.on_drop = 'delete'; 'public.other'.on_drop = 'keep'            |
          """)
  void itTakesTheClosestKey(String keys, Boolean keeps) {
    assertThat(keeps(keys)).isEqualTo(Optional.ofNullable(keeps));
  }

  @Test
  @KnownIssue(
      "a parent's new \"keep\" misses a dropped partition if another section says \"delete\"")
  void anotherTablesDeleteDoesNotConcernIt() {
    assertThat(keeps("'public.scans'.on_drop = 'keep'; 'public.other'.on_drop = 'delete'"))
        .contains(true);
  }

  @Test
  @KnownIssue("a parent's new \"delete\" misses a partition that is dropped before its next start")
  void itTakesItsParentsDelete() {
    assertThat(keeps("'public.scans'.on_drop = 'delete'")).contains(false);
  }

  private static Optional<Boolean> keeps(String keys) {
    Config config =
        Config.parse(
            "name = 'p'\nkafka.bootstrap = 'k:1'\nsource.url = 'store://s:1'\n[tables]\n"
                + keys.replace("; ", "\n"));
    List<TableName> parents = List.of(new TableName("public", "scans"));
    return config.keepsOnDrop(
        new Placement(new TableName("days", "one"), "p.t", false, List.of(0), parents));
  }
}
