package dev.tidemark.bench;

import dev.tidemark.config.ConfigException;
import dev.tidemark.local.JavaProcess;
import dev.tidemark.testbed.Cores;
import java.util.List;
import java.util.stream.Stream;

/**
 * Gives each node cores of its own, so that it stands for a machine. This process keeps to the
 * rest, and with it the source and the brokers that it starts.
 *
 * @param each zero if all share all cores
 */
record NodeCores(Cores all, int each) implements AutoCloseable {
  static NodeCores reserve(int nodes, int each) {
    if (each == 0) {
      return new NodeCores(new Cores(List.of()), 0);
    }
    Cores all = Cores.allowed();
    int count = all.numbers().size();
    if ((long) nodes * each >= count) {
      throw new ConfigException("nodes times node_cores must be below " + count);
    }
    new Cores(all.numbers().subList(nodes * each, count)).confine(ProcessHandle.current());
    return new NodeCores(all, each);
  }

  /** A node sizes its pools before it is confined. */
  List<String> jvmOptions(List<String> own) {
    Stream<String> sizes =
        Stream.of("-XX:ActiveProcessorCount=" + each, "-XX:ParallelGCThreads=" + each);
    return each == 0 ? own : Stream.concat(sizes, own.stream()).toList();
  }

  void confine(List<JavaProcess> nodes) {
    for (int node = 0; each > 0 && node < nodes.size(); node++) {
      Cores own = new Cores(all.numbers().subList(node * each, (node + 1) * each));
      ProcessHandle.of(nodes.get(node).pid()).ifPresent(own::confine);
    }
  }

  @Override
  public void close() {
    if (each > 0) {
      all.confine(ProcessHandle.current());
    }
  }
}
