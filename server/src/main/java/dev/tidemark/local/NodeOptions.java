package dev.tidemark.local;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * JVM options for nodes that share one machine. A few nodes get options for throughput. A crowd,
 * most of which is idle, gets the fewest threads and the least memory.
 *
 * @param heapMegabytes the limit for each node; zero to derive it from the machine's memory
 */
record NodeOptions(int nodes, int heapMegabytes) {
  private static final int CORES = Runtime.getRuntime().availableProcessors();

  boolean crowded() {
    return nodes > Math.max(16, CORES);
  }

  /** Starting takes a core, so more at once would only starve the nodes that run. */
  int startingAtOnce() {
    return Math.max(4, CORES);
  }

  /** The user's own come last, and so prevail. */
  List<String> jvmOptions(List<String> own) {
    List<String> options = new ArrayList<>();
    int megabytes = heapMegabytes > 0 ? heapMegabytes : fairHeapMegabytes();
    options.add("-Xmx" + megabytes + "m");
    options.addAll(
        List.of("-XX:+UseCompactObjectHeaders", "-XX:+ExitOnOutOfMemoryError", "-XX:-UsePerfData"));
    options.addAll(
        crowded()
            ? List.of(
                "-XX:+UseSerialGC",
                "-Xms8m",
                "-Xss256k",
                "-XX:TieredStopAtLevel=1",
                "-XX:CICompilerCount=1",
                "-XX:ReservedCodeCacheSize=24m",
                // Moving or linking the cached classes would give each node its own copy of them.
                "-XX:+UnlockDiagnosticVMOptions",
                "-XX:ArchiveRelocationMode=0",
                "-XX:-AOTClassLinking")
            : List.of(
                "-XX:+UseParallelGC",
                // As in the launcher: only the hottest code repays the optimizing compiler.
                "-XX:Tier4InvocationThreshold=60000",
                "-XX:Tier4MinInvocationThreshold=6000",
                "-XX:Tier4CompileThreshold=150000",
                "-XX:Tier4BackEdgeThreshold=400000",
                "-XX:MaxInlineLevel=9",
                "-XX:InlineSmallCode=1000",
                "-XX:ParallelGCThreads=" + Math.clamp(CORES / nodes, Math.min(2, CORES), 8)));
    // A heap that starts small has a small young generation, whose many collections copy every
    // chunk in flight. But a JVM will not start above its limit, and the user's may be lower.
    if (!crowded()
        && own.stream().noneMatch(option -> option.matches("-Xmx.*|-XX:MaxHeapSize=.*"))) {
      options.add("-Xms" + megabytes + "m");
    }
    options.addAll(own);
    return options;
  }

  Map<String, String> environment() {
    return crowded() ? Map.of("MALLOC_ARENA_MAX", "1") : Map.of();
  }

  /**
   * Any node may become a merger, so even in a crowd its heap must be free to grow to what any
   * change needs.
   */
  private int fairHeapMegabytes() {
    long machineBytes =
        ManagementFactory.getPlatformMXBean(com.sun.management.OperatingSystemMXBean.class)
            .getTotalMemorySize();
    return Math.clamp((machineBytes >> 20) / 3 / nodes, 512, 8192);
  }
}
