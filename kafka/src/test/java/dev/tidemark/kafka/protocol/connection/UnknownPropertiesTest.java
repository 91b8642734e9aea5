package dev.tidemark.kafka.protocol.connection;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.kafka.common.KafkaOptions;
import dev.tidemark.source.SourceAdmin.Problem;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UnknownPropertiesTest {
  @ParameterizedTest
  @CsvSource({
    "compression.codec, compression.type",
    "producer.override.compression.type, compression.type",
    "retention.ms, topic.retention.ms",
    "sasl.password, sasl.jaas.config",
    "security.protocl, security.protocol",
  })
  void aKeyThatNoClientKnowsGetsANoteWithTheRightKeyAndWithoutItsValue(String key, String right) {
    assertThat(notes(key))
        .singleElement()
        .extracting(Problem::sentence)
        .asString()
        .startsWith(key)
        .endsWith("did you mean " + right + "?")
        .doesNotContain("hunter2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"compression.type", "ssl.keystore.type", "topic.retention.ms"})
  void aKeyOfAClientOrATopicGetsNoNote(String key) {
    assertThat(notes(key)).isEmpty();
  }

  private static List<Problem> notes(String key) {
    return UnknownProperties.notes(
        new KafkaOptions("p", "127.0.0.1:9092", Map.of(key, "hunter2"), 1, false));
  }
}
