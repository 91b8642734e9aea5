package dev.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class ExposedColumnsTest {
  @Test
  void aColumnThatWasRenamedAndExcludedAtOnceIsFound() {
    var schemas = List.of(schema(1, "id", "phone"), schema(50, "id"));
    ExposedColumns exposure = ExposedColumns.among("t", schemas, Set.of("mobile")).orElseThrow();
    assertThat(exposure.names()).contains("phone");
    assertThat(exposure.cleanSeq()).isEqualTo(50);
  }

  @Test
  void aColumnThatWasAlwaysExcludedIsNot() {
    var schemas = List.of(schema(1, "id"), schema(50, "id", "city"));
    assertThat(ExposedColumns.among("t", schemas, Set.of("mobile"))).isEmpty();
  }

  private static JsonNode schema(long seq, String... names) {
    var columns = Stream.of(names).map(name -> Map.of("name", name)).toList();
    return JsonMapper.shared()
        .valueToTree(Map.of("seq", seq, "lane", 0, "format", "json", "columns", columns));
  }
}
