package dev.tidemark.cluster.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.source.Protection.OpenWrite;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class HeadroomGaugeTest {
  private final HeadroomGauge gauge = new HeadroomGauge();

  @Test
  void theHeadroomInTimeGoesByTheLogsRateInTheLastFiveMinutes() {
    assertThat(gauge.read(0, 0, 6_000, Optional.empty()).millis()).isNull();
    assertThat(gauge.read(300_000, 30_000, 6_000, Optional.empty()).millis()).isEqualTo(60_000);
    assertThat(gauge.read(600_000, 33_000, 6_000, Optional.empty()).millis()).isEqualTo(600_000);
  }

  @Test
  void onlyATransactionThatStaysTheOldestIsNamed() {
    assertThat(heldBy(0, 7)).isNull();
    assertThat(heldBy(6_000, 8)).isNull();
    assertThat(heldBy(12_000, 8)).isEqualTo("transaction 8");
    assertThat(gauge.read(13_000, 0, 1, Optional.empty()).heldBy()).isNull();
  }

  private String heldBy(long nowMillis, long txid) {
    return gauge
        .read(nowMillis, 0, 1, Optional.of(new OpenWrite(txid, "transaction " + txid)))
        .heldBy();
  }
}
