package dev.tidemark.bench;

import dev.tidemark.testbed.Testbed;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Seconds of CPU time, user and system.
 *
 * @param source zero for a database that the run did not start
 * @param bench the load, and the consumers that measure lag
 */
public record Cpu(double nodes, double source, double broker, double bench) {
  private static final double TICKS_PER_SECOND = 100;

  /** The place in {@code /proc/PID/stat} of the ticks of ended children, counted after the name. */
  private static final int CHILD_TICKS_FIELD = 13;

  private static final int START_TICKS_FIELD = 19;

  static Cpu used(Testbed testbed, Optional<ProcessHandle> source) {
    return new Cpu(
        seconds(
            testbed.cluster().nodes().stream()
                .flatMap(node -> ProcessHandle.of(node.pid()).stream())),
        source.map(Cpu::familySeconds).orElse(0.0),
        seconds(testbed.brokers().flatMap(broker -> ProcessHandle.of(broker.pid()).stream())),
        seconds(Stream.of(ProcessHandle.current())));
  }

  Cpu minus(Cpu earlier) {
    return new Cpu(
        Result.rounded(nodes - earlier.nodes),
        Result.rounded(source - earlier.source),
        Result.rounded(broker - earlier.broker),
        Result.rounded(bench - earlier.bench));
  }

  private static double seconds(Stream<ProcessHandle> processes) {
    return processes
            .mapToLong(
                process -> process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis())
            .sum()
        / 1e3;
  }

  /** PostgreSQL has a process for each connection. Only Linux tells what the ended ones used. */
  public static double familySeconds(ProcessHandle parent) {
    double living = seconds(Stream.concat(Stream.of(parent), parent.children()));
    try {
      String[] fields = stat(parent);
      return living
          + (Long.parseLong(fields[CHILD_TICKS_FIELD])
                  + Long.parseLong(fields[CHILD_TICKS_FIELD + 1]))
              / TICKS_PER_SECOND;
    } catch (IOException notLinux) {
      return living;
    }
  }

  /** Java's own start time of a process can be a second off, as it rounds the time of boot. */
  public static double ageSeconds(ProcessHandle process) {
    try {
      String uptime = Files.readString(Path.of("/proc/uptime"));
      return Double.parseDouble(uptime.substring(0, uptime.indexOf(' ')))
          - Long.parseLong(stat(process)[START_TICKS_FIELD]) / TICKS_PER_SECOND;
    } catch (IOException failure) {
      throw new UncheckedIOException("cannot read Linux's process table: " + failure, failure);
    }
  }

  private static String[] stat(ProcessHandle process) throws IOException {
    String stat = Files.readString(Path.of("/proc/" + process.pid() + "/stat"));
    return stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
  }
}
