package dev.tidemark.testbed;

import dev.tidemark.config.Config;
import dev.tidemark.local.Broker;
import dev.tidemark.local.JavaProcess;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.Ports;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** A new folder and the processes that work in it. */
public final class Testbed implements AutoCloseable {
  private final Path directory;
  private final LocalCluster cluster;
  private final List<Broker> replicated = new CopyOnWriteArrayList<>();
  private String bootstrap = Ports.freeAddress();
  private final Thread onExit = new Thread(this::abandon);
  private final Deque<Runnable> undoing = new ConcurrentLinkedDeque<>();
  private volatile boolean succeeded;

  /** Makes its folder inside {@code parent}. */
  public Testbed(Path parent, String purpose) {
    try {
      directory =
          Files.createTempDirectory(Files.createDirectories(parent), "tidemark-" + purpose + "-")
              .toAbsolutePath();
    } catch (IOException failure) {
      throw new UncheckedIOException("cannot make a folder in " + parent + ": " + failure, failure);
    }
    cluster = new LocalCluster(directory);
    Runtime.getRuntime().addShutdownHook(onExit);
  }

  public Path directory() {
    return directory;
  }

  public LocalCluster cluster() {
    return cluster;
  }

  /**
   * Runs a step when the testbed closes, once the nodes are dead. The last one added goes first.
   */
  public void undo(Runnable step) {
    undoing.push(step);
  }

  public SourceServer start(Function<Path, SourceServer> starter) {
    SourceServer source = starter.apply(directory);
    undo(source::close);
    return source;
  }

  /** Starts this many brokers, to be used in place of the embedded one. */
  public void replicate(int brokers, Map<String, String> overrides) {
    replicate(brokers, overrides, Network.LOOPBACK);
  }

  /** The same, with each broker behind a proxy if the network has any delay or limit. */
  public void replicate(int brokers, Map<String, String> overrides, Network network) {
    List<InetSocketAddress> addresses = Broker.freeAddresses(brokers);
    var links = network.newLinks();
    IntFunction<Map<String, String>> settings =
        index -> {
          Map<String, String> own = new HashMap<>(overrides);
          if (!network.equals(Network.LOOPBACK)) {
            int port = Ports.free();
            undo(
                new DelayProxy(port, addresses.get(index), first -> links.apply(index, first))
                    ::close);
            own.put("advertised.listeners", "CLIENT://127.0.0.1:" + port);
          }
          return own;
        };
    replicated.addAll(Brokers.startCluster(directory.resolve("kafka"), addresses, settings));
    bootstrap = replicated.getFirst().bootstrap();
  }

  public Stream<JavaProcess> brokers() {
    return Stream.concat(cluster.broker().stream(), replicated.stream().map(Broker::process));
  }

  /** Writes the configuration: the name, these sections, and where Kafka is. */
  public Config configure(String name, String sections) {
    try {
      Files.writeString(
          configFile(),
          "name = \"%s\"\n%s\n[kafka]\nbootstrap = \"%s\"\nembedded = %b\n"
              .formatted(name, sections, bootstrap, replicated.isEmpty()));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return Config.load(configFile());
  }

  /** Starts the broker while this thread does other work, and returns when both are done. */
  public void startBrokerDuring(Config config, Runnable work) {
    CompletableFuture<Void> broker =
        !replicated.isEmpty()
            ? CompletableFuture.completedFuture(null)
            : CompletableFuture.runAsync(
                () -> cluster.startBroker(config), Thread.ofPlatform()::start);
    try {
      work.run();
    } finally {
      broker.join();
    }
  }

  public Path configFile() {
    return directory.resolve("tidemark.toml");
  }

  /** Says that the logs are of no more use. */
  public void succeed() {
    succeeded = true;
  }

  @Override
  public void close() {
    try {
      Runtime.getRuntime().removeShutdownHook(onExit);
    } catch (IllegalStateException exiting) {
      awaitHalt();
    }
    remove();
  }

  /** The hook is at work, and what fails because of it is not worth a message. */
  private static void awaitHalt() {
    while (true) {
      LockSupport.park();
    }
  }

  /** The run goes on meanwhile, and may start a process that the folder does not know of yet. */
  private void abandon() {
    succeeded = true;
    killChildren();
    try {
      remove();
    } finally {
      killChildren();
      deleteFiles();
    }
  }

  private void killChildren() {
    ProcessHandle.current()
        .children()
        .filter(child -> child.info().commandLine().orElse("").contains("-Dtidemark.process="))
        .forEach(ProcessHandle::destroyForcibly);
  }

  private void remove() {
    cluster.nodes().forEach(JavaProcess::kill);
    brokers().forEach(JavaProcess::kill);
    try {
      undoAll();
    } finally {
      deleteFiles();
    }
  }

  private void undoAll() {
    Runnable step = undoing.poll();
    if (step != null) {
      try {
        step.run();
      } finally {
        undoAll();
      }
    }
  }

  private void deleteFiles() {
    try (Stream<Path> tree = Files.walk(directory)) {
      for (Path path : tree.toList().reversed()) {
        // A folder that still holds a log is not empty, and so it stays.
        if (succeeded || !isLog(path)) {
          var _ = path.toFile().delete();
        }
      }
    } catch (NoSuchFileException gone) {
      // It has been deleted already.
    } catch (IOException failure) {
      throw new UncheckedIOException("cannot delete " + directory + ": " + failure, failure);
    }
  }

  /** Kafka and the store call their data files logs too. */
  private static boolean isLog(Path path) {
    return String.valueOf(path.getFileName()).matches("(node(-\\d+)?|broker|store|postgres)\\.log");
  }
}
