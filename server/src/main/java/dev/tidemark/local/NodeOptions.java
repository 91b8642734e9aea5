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

  static final List<String> ROW_PACKAGES =
      List.of(
          "com.dynatrace.hash4j",
          "dev.tidemark.bytes",
          "dev.tidemark.copy.staging",
          "dev.tidemark.kafka.protocol.batch",
          "dev.tidemark.model.row",
          "dev.tidemark.output",
          "dev.tidemark.source.postgres.read");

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
                "-XX:ParallelGCThreads=" + Math.clamp(CORES / nodes, Math.min(2, CORES), 8)));
    if (!crowded()) {
      options.addAll(compilerOptions());
    }
    // A heap that starts small has a small young generation, whose many collections copy every
    // chunk in flight. But a JVM will not start above its limit, and the user's may be lower.
    if (!crowded()
        && own.stream().noneMatch(option -> option.matches("-Xmx.*|-XX:MaxHeapSize=.*"))) {
      options.add("-Xms" + megabytes + "m");
    }
    options.addAll(own);
    return options;
  }

  /**
   * As in the launcher. Most of a node's code does not repay the optimizing compiler. The code for
   * rows cannot wait for it: until then it keeps counters, for which all of a copy's threads fight.
   */
  private static List<String> compilerOptions() {
    List<String> options =
        new ArrayList<>(
            List.of(
                "-XX:Tier4InvocationThreshold=60000",
                "-XX:Tier4MinInvocationThreshold=6000",
                "-XX:Tier4CompileThreshold=150000",
                "-XX:Tier4BackEdgeThreshold=400000",
                "-XX:MaxInlineLevel=9",
                "-XX:InlineSmallCode=1000",
                "-XX:CompileCommand=quiet"));
    for (String name : ROW_PACKAGES) {
      options.add("-XX:CompileCommand=CompileThresholdScaling," + name + ".*::*,0.03");
    }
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
