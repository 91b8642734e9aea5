package dev.tidemark.bench.trial;

import static dev.tidemark.bench.Result.rounded;

import dev.tidemark.load.Client;
import dev.tidemark.load.Percentiles;
import dev.tidemark.load.Traffic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.HdrHistogram.Histogram;

/** Keeps the writers' latency second by second, and counts checkpoints. For one thread. */
final class WriterWatch {
  private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();

  private final Traffic traffic;
  private final Client client;
  private final List<Double> p99MillisBySecond = new ArrayList<>();
  private String lastCheckpoint;
  private int checkpoints;
  private Moment lastSecond;
  private Moment polled;

  /** The running counts. */
  record Moment(long nanos, long writes, Histogram latencyMicros, int seconds, int checkpoints) {}

  WriterWatch(Traffic traffic, Client client) {
    this.traffic = traffic;
    this.client = client;
    lastCheckpoint = client.lastCheckpoint();
    polled = now();
    lastSecond = polled;
  }

  /** Call it several times a second. */
  void poll() {
    polled = now();
    if (polled.nanos - lastSecond.nanos >= SECOND_NANOS) {
      p99MillisBySecond.add(latency(lastSecond, polled).p99Millis());
      lastSecond = polled;
      String checkpoint = client.lastCheckpoint();
      checkpoints += checkpoint.equals(lastCheckpoint) ? 0 : 1;
      lastCheckpoint = checkpoint;
    }
  }

  Moment polled() {
    return polled;
  }

  Moment now() {
    return new Moment(
        System.nanoTime(),
        traffic.writes(),
        traffic.latencyMicros(),
        p99MillisBySecond.size(),
        checkpoints);
  }

  Figures.Period between(Moment from, Moment to) {
    double seconds = (to.nanos - from.nanos) / 1e9;
    Percentiles latency = latency(from, to);
    List<Double> each =
        p99MillisBySecond.subList(from.seconds, to.seconds).stream().sorted().toList();
    return new Figures.Period(
        rounded(seconds),
        Math.round((to.writes - from.writes) / seconds),
        latency,
        each.isEmpty() ? latency.p99Millis() : each.get(each.size() / 2),
        to.checkpoints - from.checkpoints);
  }

  private static Percentiles latency(Moment from, Moment to) {
    Histogram micros = to.latencyMicros.copy();
    micros.subtract(from.latencyMicros);
    return Percentiles.of(micros);
  }
}
