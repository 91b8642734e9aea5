package dev.tidemark.local;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tidemark.config.Config;
import dev.tidemark.config.ConfigException;
import dev.tidemark.control.Checks;
import dev.tidemark.kafka.ClusterWatch;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.local.access.LocalUserAccess;
import dev.tidemark.source.SourceAdmin;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The nodes, and perhaps the broker, that belong to one folder. All state is in the folder, so one
 * process can start them and another stop them.
 *
 * <pre>
 * node-N.pid, node-N.log   each node, from 0
 * tmp/node-N/              its spills, emptied when it starts
 * pipeline.name            whose nodes they are
 * broker.pid, broker/      the embedded broker, with its data and its log
 * </pre>
 */
public final class LocalCluster {
  private final Path directory;

  public LocalCluster(Path directory) {
    this.directory = directory.toAbsolutePath().normalize();
  }

  /** How many nodes had to be started, and what is wrong with the source short of stopping them. */
  public record Started(int nodes, List<SourceAdmin.Problem> problems) {}

  /**
   * Starts whichever of the broker and the first {@code nodes} nodes does not run, and returns once
   * the cluster hears them.
   *
   * @param heapMegabytes for each node; zero for a share of the machine's memory
   */
  public Started up(Path configFile, int nodes, int heapMegabytes, List<String> jvmOptions) {
    Config config = Config.load(configFile);
    if (Files.isRegularFile(directory)) {
      throw new ConfigException(directory + " is a file; --dir must name a folder");
    }
    try (var _ = lock()) {
      // Nodes that run will wait for the source, so an outage must not keep their peers down.
      List<SourceAdmin.Problem> problems =
          nodes().isEmpty()
              ? Checks.source(config).stream().filter(problem -> !problem.tolerated()).toList()
              : List.of();
      refuseIfFatal(problems);
      startBroker(config);
      List<Integer> missing =
          IntStream.range(0, nodes).filter(number -> node(number).isEmpty()).boxed().toList();
      try (Pipeline pipeline = Pipeline.open(config)) {
        refuseIfFatal(Checks.otherSource(config, pipeline).stream().toList());
        claimFor(config, pipeline);
        pipeline.create();
        try (ClusterWatch watch = ClusterWatch.open(pipeline)) {
          NodeOptions options = new NodeOptions(nodes, heapMegabytes);
          new NodeStarter(directory, configFile, config, options, jvmOptions, watch).start(missing);
        }
      }
      return new Started(missing.size(), problems);
    } catch (IOException e) {
      throw unusable(e);
    }
  }

  /** Kafka can have several addresses, so nodes that the pipeline hears are its own in any case. */
  private void claimFor(Config config, Pipeline pipeline) throws IOException {
    Path file = directory.resolve("pipeline.name");
    String wanted = config.name() + " at " + config.kafka().bootstrap();
    String present = Files.exists(file) ? Files.readString(file) : wanted;
    List<Long> running = nodes().stream().map(JavaProcess::pid).toList();
    if (!running.isEmpty() && !present.equals(wanted)) {
      try (ClusterWatch watch = ClusterWatch.open(pipeline)) {
        if (watch.view().nodes().stream().noneMatch(node -> running.contains(node.pid()))) {
          throw new IllegalStateException(
              "%s has running nodes of the pipeline %s; give each pipeline its own --dir"
                  .formatted(directory, present));
        }
      }
    }
    Files.writeString(file, wanted);
  }

  /** Starts the broker if the configuration asks for one and it does not run. */
  public void startBroker(Config config) {
    if (config.kafka().embedded() && broker().isEmpty()) {
      Config.Kafka kafka = config.kafka();
      LocalUserAccess.requireConsent(kafka.address(), kafka.embeddedUsers());
      Map<String, String> access = LocalUserAccess.settings(kafka.address(), kafka.embeddedUsers());
      Broker broker = Broker.single(directory.resolve("broker"), kafka.bootstrap(), access);
      broker.launch().save(directory.resolve("broker.pid"));
      broker.awaitReady();
    }
  }

  /** As {@link #startBroker}, but never with new data, which a mistyped folder would get. */
  public void startStoredBroker(Config config) {
    if (config.kafka().embedded() && !Files.isDirectory(directory.resolve("broker"))) {
      throw new ConfigException(directory + " holds no broker; --dir must name the folder of up");
    }
    startBroker(config);
  }

  /** Stops the nodes, then the broker, and returns how many processes ran. Keeps the data. */
  public int down(boolean keepBroker) {
    if (!Files.isDirectory(directory)) {
      return 0;
    }
    try (var _ = lock()) {
      List<JavaProcess> nodes = nodes();
      JavaProcess.stopAll(nodes);
      List<JavaProcess> brokers = keepBroker ? List.of() : broker().stream().toList();
      JavaProcess.stopAll(brokers);
      for (int number : numbers()) {
        Files.delete(directory.resolve(nodeName(number) + ".pid"));
      }
      return nodes.size() + brokers.size();
    } catch (IOException e) {
      throw unusable(e);
    }
  }

  /** The nodes that run, by number. */
  public List<JavaProcess> nodes() {
    return numbers().stream().flatMap(number -> node(number).stream()).toList();
  }

  public Optional<JavaProcess> broker() {
    return JavaProcess.find(
        directory.resolve("broker.pid"), directory.resolve("broker/broker.log"));
  }

  /** How many nodes have been started since the last {@link #down}, dead ones included. */
  public int size() {
    return numbers().stream().mapToInt(number -> number + 1).max().orElse(0);
  }

  static String nodeName(int number) {
    return "node-" + number;
  }

  /** Creates the folder, or deletes all that it holds. */
  static Path emptyFolder(Path folder) throws IOException {
    Files.createDirectories(folder);
    try (Stream<Path> tree = Files.walk(folder)) {
      for (Path path : tree.skip(1).toList().reversed()) {
        Files.delete(path);
      }
    }
    return folder;
  }

  private Optional<JavaProcess> node(int number) {
    String name = nodeName(number);
    return JavaProcess.find(directory.resolve(name + ".pid"), directory.resolve(name + ".log"));
  }

  private List<Integer> numbers() {
    return Stream.of(Objects.requireNonNullElse(directory.toFile().list(), new String[0]))
        .filter(name -> name.matches("node-(0|[1-9][0-9]{0,5})\\.pid"))
        .map(name -> Integer.valueOf(name.replaceAll("[^0-9]", "")))
        .sorted()
        .toList();
  }

  private static void refuseIfFatal(List<SourceAdmin.Problem> problems) {
    for (SourceAdmin.Problem problem : problems) {
      if (problem.fatal()) {
        throw new IllegalStateException(problem.cause() + "; " + problem.remedy());
      }
    }
  }

  /** Makes two commands on one folder take turns, so that no node is started twice. */
  private FileChannel lock() throws IOException {
    Files.createDirectories(directory);
    FileChannel channel = FileChannel.open(directory.resolve("lock"), CREATE, WRITE);
    try {
      var _ = channel.lock();
      return channel;
    } catch (IOException | RuntimeException e) {
      channel.close();
      throw e;
    }
  }

  private UncheckedIOException unusable(IOException cause) {
    return new UncheckedIOException("cannot use the folder " + directory + ": " + cause, cause);
  }
}
