package dev.tidemark.cli;

import dev.tidemark.control.Forecast;
import dev.tidemark.control.Forecast.Straggler;
import dev.tidemark.status.Units;
import java.util.List;

/** Prints {@code check}'s estimate of the first copy, with what would shorten it. */
record ForecastReport(Terminal terminal, Forecast forecast) {
  private static final int NAMED_TABLES = 10;

  void print() {
    terminal.say(
        "First copy of %s in %s: roughly %s, if the source is idle"
            .formatted(
                Units.bytes(forecast.bytes()),
                Units.count(forecast.tables().size(), "table"),
                time(forecast.seconds())));
    line(
        "rate",
        "up to %s/s, bound by %s, if the nodes have %s to spare"
            .formatted(
                Units.bytes((long) forecast.limit().rate()),
                forecast.limit().name(),
                Units.count(forecast.cores(), "core")));
    line(
        "disk",
        "about %s in Kafka as json, counting %s"
            .formatted(
                Units.bytes(forecast.storedBytes()),
                Units.count(forecast.kafka().replicas(), "replica")));
    printStragglers();
    if (!forecast.kafka().advice().isEmpty()) {
      line(
          "brokers",
          "they would replicate faster with " + String.join(" and ", forecast.kafka().advice()));
    }
  }

  private void printStragglers() {
    List<Straggler> stragglers = forecast.stragglers();
    for (Straggler each : stragglers.stream().limit(NAMED_TABLES).toList()) {
      line(
          "last",
          "%s (%s) ends after %s; give it partitions = %d"
              .formatted(
                  each.table(),
                  Units.bytes(each.bytes()),
                  time(each.seconds()),
                  each.partitions()));
    }
    if (stragglers.size() > NAMED_TABLES) {
      line("last", "and " + (stragglers.size() - NAMED_TABLES) + " more");
    }
    boolean moreShards = forecast.advisedShards() > forecast.config().shards();
    if (moreShards || !stragglers.isEmpty()) {
      line(
          "choose",
          "%s it would take roughly %s"
              .formatted(
                  !moreShards
                      ? "with those partitions"
                      : (stragglers.isEmpty() ? "with" : "with those partitions and")
                          + " shards = "
                          + forecast.advisedShards(),
                  time(forecast.advisedSeconds())));
    }
  }

  private void line(String label, String text) {
    terminal.say("%9s: %s".formatted(label, text));
  }

  private static String time(double seconds) {
    return Units.time(Math.round(seconds) * 1000);
  }
}
