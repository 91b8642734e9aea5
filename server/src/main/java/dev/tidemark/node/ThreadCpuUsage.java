package dev.tidemark.node;

import java.lang.management.ManagementFactory;

/** A thread's use of a core, averaged over about ten samples. For one other thread. */
final class ThreadCpuUsage {
  private final long threadId;
  private long cpuNanos;
  private double thousandths;

  ThreadCpuUsage(Thread thread) {
    threadId = thread.threadId();
  }

  /** In thousandths of a core. {@code intervalMillis} has passed since the last call. */
  int sample(long intervalMillis) {
    long nanos = Math.max(cpuNanos, ManagementFactory.getThreadMXBean().getThreadCpuTime(threadId));
    thousandths += ((nanos - cpuNanos) / 1000.0 / intervalMillis - thousandths) / 10;
    cpuNanos = nanos;
    return (int) thousandths;
  }
}
