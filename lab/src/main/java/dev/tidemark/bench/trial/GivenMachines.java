package dev.tidemark.bench.trial;

import dev.tidemark.config.Config;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Processes that the user starts, each on a machine of its own and with a {@link Meter}. */
public record GivenMachines(
    Config config,
    InetSocketAddress sourceMeter,
    List<InetSocketAddress> brokerMeters,
    List<InetSocketAddress> nodeMeters)
    implements Machines {
  private static final long POLL_NANOS = 50_000_000;

  @Override
  public void startNodes(Consumer<String> log) {
    if (nodeMeters.stream().anyMatch(GivenMachines::answers)) {
      throw new IllegalStateException("a node runs already; start the nodes when the trial asks");
    }
    log.accept("start the nodes and their meters now");
    while (!nodeMeters.stream().allMatch(GivenMachines::answers)) {
      LockSupport.parkNanos(POLL_NANOS);
    }
  }

  @Override
  public Usage source() {
    return Meter.read(sourceMeter);
  }

  @Override
  public Usage brokers() {
    return sum(brokerMeters);
  }

  @Override
  public Usage nodes() {
    return sum(nodeMeters);
  }

  private static Usage sum(List<InetSocketAddress> meters) {
    return meters.stream().map(Meter::read).reduce(Usage.NONE, Usage::plus);
  }

  private static boolean answers(InetSocketAddress meter) {
    try {
      Meter.read(meter);
      return true;
    } catch (UncheckedIOException notYet) {
      return false;
    }
  }
}
