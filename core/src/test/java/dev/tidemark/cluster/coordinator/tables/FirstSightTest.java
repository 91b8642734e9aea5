package dev.tidemark.cluster.coordinator.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.config.Config;
import org.junit.jupiter.api.Test;

class FirstSightTest {
  private static final Config CONFIG =
      Config.parse(
          """
          name = 'n'
          kafka.bootstrap = 'k:1'
          source.url = 'store://s:1'
          tables.'public.cards'.exclude_columns = ['id']
          """);

  /** An excluded column may have been renamed since the first sight, which the restore has lost. */
  @Test
  void aCatalogThatIsRestoredToBeforeItsFirstSightGetsNoSecond() {
    FakeWorld source = new FakeWorld();
    source.create("cards", 100);
    new FirstSight(source, CONFIG, source).step(0);
    assertThat(source.gates()).hasSize(1);

    FakeWorld restored = new FakeWorld();

    assertThatThrownBy(() -> new FirstSight(source, CONFIG, restored).step(0))
        .hasMessageContaining("gone back");
    assertThat(restored.gates()).isEmpty();
  }
}
