package dev.tidemark.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class DefaultsTest {
  private static final String LEAST =
      """
      name = "p"
      kafka.bootstrap = "localhost:9092"
      source.url = "postgresql://u@localhost/d"
      """;

  /** Only a transaction keeps a replaced merger's late request from a partition that forgot it. */
  @Test
  void noConfigTakesOutputOutOfTransactions() {
    assertThat(Config.parse(LEAST + "output.transactions = 'always'").output())
        .isEqualTo(Config.parse(LEAST).output());
    assertThatThrownBy(() -> Config.parse(LEAST + "output.transactions = 'auto'"))
        .isInstanceOf(ConfigException.class)
        .hasMessageContainingAll("output.transactions", "Remove the key", "tidemark upgrade");
  }
}
