package dev.tidemark.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.config.TopicTemplate;
import java.io.IOException;
import java.io.StringReader;
import java.util.List;
import java.util.Properties;
import org.junit.jupiter.api.Test;

class HandoverPatternsTest {
  @Test
  void theManualsSinkFindsATableWhoseTopicHasASuffix() throws IOException {
    Properties sink = new Properties();
    sink.load(new StringReader(Manual.block("from-debezium.md", "properties", 0)));
    String own = "orders2.public.orders";

    for (String topic :
        List.of(
            own + ".events",
            TopicTemplate.withSuffix(own + ".events", "public.orders", 0),
            TopicTemplate.withSuffix(own, "public.orders", 0) + ".events")) {
      assertThat(topic).matches(sink.getProperty("topics.regex"));
      assertThat(topic.replaceFirst("^" + sink.getProperty("transforms.name.regex") + "$", "$1"))
          .isEqualTo("orders");
    }
  }
}
