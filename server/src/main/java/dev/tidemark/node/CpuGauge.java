package dev.tidemark.node;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** How full this node's cores are, with its own work or with that of others on its machine. */
final class CpuGauge {
  private static final double NEWEST_SHARE = 0.4;

  private long sampledNanos;
  private long usedNanos = -1;
  private double share;

  /** In thousandths, over the last few calls. */
  int sample() {
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    long nowNanos = System.nanoTime();
    long used = system.getProcessCpuTime();
    if (usedNanos >= 0) {
      double cores = (double) (used - usedNanos) / Math.max(1, nowNanos - sampledNanos);
      double own = cores / Runtime.getRuntime().availableProcessors();
      double all = system.getCpuLoad();
      share += NEWEST_SHARE * ((all > own ? all : own) - share);
    }

    sampledNanos = nowNanos;
    usedNanos = used;
    return (int) (1000 * share);
  }
}
