package dev.tidemark.copy.reader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.cluster.Assignment;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReadCapsTest {
  private final ReadCaps caps = new ReadCaps();

  @Test
  void aServersCapHoldsBackOnlyTheReadsOfThatServer() {
    assign(0, Map.of("db2", 1_000_000L));
    assertThat(isPaidAtOnce("db3", 1_000_000_000_000L)).isTrue();
    assertThat(isPaidAtOnce("db2", 4_000_000)).isFalse();

    assertThat(caps.serverRates().get("db2").capped()).isTrue();
    assertThat(caps.serverRates().get("db3").capped()).isFalse();
    assertThat(caps.rate().capped()).isFalse();
  }

  @Test
  void theCapOnAllHoldsBackReadsOfAnyServer() {
    assign(1_000_000, Map.of());
    assertThat(isPaidAtOnce("db3", 4_000_000)).isFalse();

    assertThat(caps.rate().capped()).isTrue();
  }

  private boolean isPaidAtOnce(String server, long bytes) {
    Pace pace = caps.newPace(() -> server);
    pace.spend(bytes);
    return pace.isPaid();
  }

  private void assign(long all, Map<String, Long> servers) {
    caps.assign(new Assignment("a", "a", List.of("a"), Map.of("a", 1), all, servers), 1);
  }
}
