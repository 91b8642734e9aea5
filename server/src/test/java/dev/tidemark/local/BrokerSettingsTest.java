package dev.tidemark.local;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.config.ConfigException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BrokerSettingsTest {
  @Test
  void refusesAFolderThatKafkaWouldSplit() {
    assertThatThrownBy(
            () -> new BrokerSettings(Path.of("a,b", "kafka"), List.of(), List.of(), 0, Map.of()))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("comma");
  }
}
