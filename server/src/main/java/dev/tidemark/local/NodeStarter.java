package dev.tidemark.local;

import dev.tidemark.cluster.ClusterView;
import dev.tidemark.config.Addresses;
import dev.tidemark.config.Config;
import dev.tidemark.kafka.ClusterWatch;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;

/** Starts nodes a few at a time, and waits until the cluster hears each of them. */
record NodeStarter(
    Path directory,
    Path configFile,
    Config config,
    NodeOptions options,
    List<String> extraJvmOptions,
    ClusterWatch watch) {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  void start(List<Integer> numbers) throws IOException {
    List<String> cacheOptions = List.of();
    if (options.crowded() && !numbers.isEmpty()) {
      ClassCache cache = new ClassCache(directory);
      if (cache.needsTraining()) {
        for (JavaProcess trainee : run(numbers.subList(0, 1), List.of(cache.beginTraining()))) {
          // Long enough to take a role, and so to load the classes that roles need.
          LockSupport.parkNanos(Duration.ofSeconds(3).toNanos());
          trainee.terminate();
          trainee.awaitExit(PATIENCE);
        }
      }
      cacheOptions = cache.options();
    }
    run(numbers, cacheOptions);
  }

  private List<JavaProcess> run(List<Integer> numbers, List<String> moreOptions)
      throws IOException {
    Deque<Integer> waiting = new ArrayDeque<>(numbers);
    Map<Integer, JavaProcess> starting = new TreeMap<>();
    List<JavaProcess> started = new ArrayList<>();
    long lastNewsNanos = System.nanoTime();
    while (!waiting.isEmpty() || !starting.isEmpty()) {
      while (!waiting.isEmpty() && starting.size() < options.startingAtOnce()) {
        int number = waiting.remove();
        started.add(launch(number, moreOptions));
        starting.put(number, started.getLast());
      }
      LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
      Set<Long> heard =
          watch.view().nodes().stream().map(ClusterView.Member::pid).collect(Collectors.toSet());
      if (starting.values().removeIf(node -> heard.contains(node.pid()))) {
        lastNewsNanos = System.nanoTime();
      }
      boolean overdue = System.nanoTime() - lastNewsNanos > PATIENCE.toNanos();
      starting.forEach((number, node) -> {
        if (overdue || !node.isAlive()) {
          throw new IllegalStateException(
              "node %d did not start: %s (see %s)"
                  .formatted(
                      number,
                      node.lastWords(),
                      directory.resolve(LocalCluster.nodeName(number) + ".log")));
        }
      });
    }
    return started;
  }

  private JavaProcess launch(int number, List<String> moreOptions) throws IOException {
    String name = LocalCluster.nodeName(number);
    List<String> all = options.jvmOptions(extraJvmOptions);
    all.addAll(moreOptions);
    Path log = directory.resolve(name + ".log");
    all.add(LogRotation.option(log));
    all.add("-Djava.io.tmpdir=" + LocalCluster.emptyFolder(directory.resolve("tmp").resolve(name)));
    List<String> arguments =
        new ArrayList<>(List.of("node", "--config", configFile.toAbsolutePath().toString()));
    InetSocketAddress listen = config.node().listen();
    if (listen.getPort() != 0) {
      arguments.add(
          "--listen=" + Addresses.format(listen.getHostString(), listen.getPort() + number));
    }
    JavaProcess node =
        JavaProcess.start(log, all, options.environment(), JavaProcess.TIDEMARK, arguments);
    node.save(directory.resolve(name + ".pid"));
    return node;
  }
}
