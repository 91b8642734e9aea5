package dev.tidemark.cli;

import dev.tidemark.control.Forecast;
import dev.tidemark.control.Forecast.Straggler;
import dev.tidemark.kafka.common.BrokerCapacity;
import dev.tidemark.status.Units;
import java.util.List;
import java.util.Locale;

/** Prints {@code check}'s estimate of the first copy, with what would shorten it. */
record ForecastReport(Terminal terminal, Forecast forecast) {
  private static final int NAMED_TABLES = 10;
  private static final int NOTABLE_SECONDS = 10;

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
    printLayout();
    printStragglers();
    forecast.advice().ifPresent(this::printAdvice);
    if (forecast.kafka().replicas() > 1) {
      printLinks(forecast.kafka());
    }
  }

  private void printLinks(BrokerCapacity kafka) {
    line(
        "links",
        String.format(
            Locale.ROOT,
            "the brokers can replicate %s/s of rows, if their round trip is the %.1f ms from here",
            Units.bytes((long) forecast.links(kafka).rate()),
            kafka.roundTrip().toNanos() / 1e6));
    if (!kafka.advice().isEmpty()) {
      line(
          "brokers",
          "that would be %s/s with %s"
              .formatted(
                  Units.bytes((long) forecast.links(kafka.advised()).rate()),
                  String.join(", ", kafka.advice())));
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
  }

  private void printLayout() {
    List<Forecast.Table> wide =
        forecast.tables().stream().filter(table -> table.partitions() > 1).toList();
    if (!wide.isEmpty()) {
      line(
          "layout",
          "%s, %s, and several partitions for %s; %s gets %d"
              .formatted(
                  Units.count(forecast.connections(), "connection"),
                  Units.count(forecast.shards(), "shard"),
                  Units.count(wide.size(), "table"),
                  wide.getFirst().name(),
                  wide.getFirst().partitions()));
    }
    if (forecast.topicSeconds() >= NOTABLE_SECONDS) {
      line(
          "topics",
          "making %s takes about %s of that; output.topics = \"shared\" needs one"
              .formatted(Units.count(forecast.topics()), time(forecast.topicSeconds())));
    }
  }

  private void printAdvice(Forecast.Advice advice) {
    line(
        "faster",
        "roughly %s with %s, and %s on the nodes"
            .formatted(
                time(advice.seconds()),
                String.join(", ", advice.remedies()),
                Units.count(advice.cores(), "core")));
  }

  private void line(String label, String text) {
    terminal.say("%9s: %s".formatted(label, text));
  }

  private static String time(double seconds) {
    return Units.time(Math.round(seconds) * 1000);
  }
}
