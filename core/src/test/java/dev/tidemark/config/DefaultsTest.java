package dev.tidemark.config;

import static org.assertj.core.api.Assertions.assertThat;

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
  void outputGoesInTransactionsUnlessTheConfigSaysOtherwise() {
    assertThat(Config.parse(LEAST).output().alwaysTransactions()).isTrue();
    assertThat(Config.parse(LEAST + "output.transactions = 'auto'").output().alwaysTransactions())
        .isFalse();
  }
}
