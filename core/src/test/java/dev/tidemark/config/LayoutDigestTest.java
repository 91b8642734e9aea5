package dev.tidemark.config;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LayoutDigestTest {
  private static final String SAVED = "dcb31a54-e898-3edd-bd88-da13aa4d6e7b";
  private static final String CONFIG =
      """
      name = "p"
      shards = 4
      source = { url = "store://h:1", include = ["public.*"] }
      kafka.bootstrap = "h:2"
      output.topic = "{name}.{root}"
      tables."public.t" = { partitions = 2, chunk_column = "id" }
      """;

  @Test
  void theLayoutsDigestIsTheOneThatStoredCatalogsHave() {
    assertThat(LayoutDigest.of(Config.parse(CONFIG))).isEqualTo(SAVED);
  }

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          h:2,                 other:2,                 true
          chunk_column = "id", exclude_columns = ["a"], true
          shards = 4,          shards = 5,              false
          partitions = 2,      partitions = 3,          false
          {root},              {table},                 false
          public.*,            *.*,                     false
          chunk_column = "id", on_drop = "delete",      false
          chunk_column = "id", topic = "t",             false
          chunk_column = "id", format = "debezium",     false
          """)
  void onlyAnEditOfTheLayoutChangesIt(String from, String to, boolean same) {
    assertThat(LayoutDigest.of(Config.parse(CONFIG.replace(from, to))).equals(SAVED))
        .isEqualTo(same);
  }
}
