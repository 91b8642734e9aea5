package dev.tidemark.bench.trial;

import dev.tidemark.bench.Cpu;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * What processes have used so far, as Linux counts it.
 *
 * @param ageSeconds since the oldest of them started
 * @param cpuSeconds with their children's
 * @param receivedBytes by their machines' network interfaces, for any process
 */
public record Usage(double ageSeconds, double cpuSeconds, long receivedBytes) {
  static final Usage NONE = new Usage(0, 0, 0);

  static Usage of(ProcessHandle process, long receivedBytes) {
    return new Usage(Cpu.ageSeconds(process), Cpu.familySeconds(process), receivedBytes);
  }

  static long receivedBytes(String networkInterface) {
    try {
      Path counter = Path.of("/sys/class/net", networkInterface, "statistics/rx_bytes");
      return Long.parseLong(Files.readString(counter).strip());
    } catch (IOException failure) {
      throw new UncheckedIOException("cannot read Linux's network counters: " + failure, failure);
    }
  }

  Usage plus(Usage other) {
    return new Usage(
        Math.max(ageSeconds, other.ageSeconds),
        cpuSeconds + other.cpuSeconds,
        receivedBytes + other.receivedBytes);
  }

  Usage since(Usage earlier) {
    return new Usage(
        ageSeconds, cpuSeconds - earlier.cpuSeconds, receivedBytes - earlier.receivedBytes);
  }
}
