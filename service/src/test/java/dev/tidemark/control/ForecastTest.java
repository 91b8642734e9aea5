package dev.tidemark.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.tidemark.config.Config;
import dev.tidemark.kafka.common.BrokerCapacity;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Session.Listing;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ForecastTest {
  private static final String LINKS = "the brokers' replication links";

  /** The rates were measured on three stock brokers, behind a proxy that added the delay. */
  @ParameterizedTest
  @CsvSource({"5, 59e6", "10, 32e6"})
  void stockLinksBindAtTheRateThatTheirRoundTripAllows(int millis, double measuredRate) {
    Forecast forecast = forecast(stock(3, millis));

    assertThat(forecast.limit().name()).isEqualTo(LINKS);
    assertThat(forecast.limit().rate()).isCloseTo(measuredRate, withinPercentage(10));
    assertThat(forecast.advice().orElseThrow().remedies()).contains("the brokers' settings below");
  }

  @Test
  void theAdvisedSettingsOrAShortRoundTripLiftThatLimit() {
    assertThat(forecast(stock(3, 10).advised()).limit().name()).isEqualTo("the brokers");
    assertThat(forecast(stock(3, 0)).limit().name()).isEqualTo("the brokers");
    assertThat(forecast(BrokerCapacity.EMBEDDED).limit().name()).isNotEqualTo(LINKS);
  }

  @Test
  void linksThatNoBusyPartitionUsesCountForNothing() {
    Forecast forecast = forecast(stock(48, 10));

    assertThat(forecast.links(forecast.kafka()).units()).isEqualTo(2 * 3 * forecast.shards());
  }

  private static BrokerCapacity stock(int brokers, int millis) {
    List<String> advice = List.of("num.replica.fetchers=4");
    return new BrokerCapacity(brokers, 3, 1, 128 << 10, Duration.ofMillis(millis), advice);
  }

  private static Forecast forecast(BrokerCapacity kafka) {
    Config config = Config.parse("name = 'p'\nsource.url = 'store://h:1'\nkafka.bootstrap = 'h:2'");
    Listing table = new Listing(new TableName("public", "t"), 1, 50_000_000_000L, 0, 0);
    return Forecast.of(config, List.of(table), 16, 1, kafka);
  }
}
