package dev.tidemark.testing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.audit.Checkers;
import dev.tidemark.checker.Checker;
import dev.tidemark.checker.Verdict;
import dev.tidemark.config.Config;
import dev.tidemark.load.Client;
import dev.tidemark.load.Database;
import dev.tidemark.load.Load;
import dev.tidemark.load.Outcome;
import dev.tidemark.load.Traffic;
import dev.tidemark.load.Write;
import dev.tidemark.local.Broker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * A whole pipeline of real processes, with a write load and the checker.
 *
 * <pre>{@code
 * try (Rig rig = Rig.on(Kind.STORE).tables(Tidewater.tables(20, 50_000)).build()) {
 *   rig.startLoad(2_000);
 *   rig.startNodes();
 *   rig.watch().nodeWith("relay").kill();
 *   rig.assertExact();
 * }
 * }</pre>
 *
 * Its logs are kept under {@code target/rig-logs}. All else is removed.
 */
public final class Rig implements AutoCloseable {
  public static final String NAME = "rig";

  private final Path directory;
  private final Map<String, String> settings;
  private final Deque<AutoCloseable> parts = new ConcurrentLinkedDeque<>();
  private final List<TestNode> nodes = new ArrayList<>();
  private final List<Broker> brokers;
  private final TestSource source;
  private final Load load;
  private final Checker checker;
  private final Watch watch;
  private final Thread onExit = new Thread(this::takeDown);
  private volatile Traffic traffic;

  public static RigBuilder on(TestSource.Kind kind) {
    return new RigBuilder(kind);
  }

  Rig(RigBuilder plan) {
    settings = new LinkedHashMap<>(plan.settings);
    try {
      directory = Files.createTempDirectory("tidemark-rig-");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Runtime.getRuntime().addShutdownHook(onExit);
    boolean built = false;
    try {
      RigKafka kafka = own(new RigKafka(plan.brokers, plan.nodes));
      CompletableFuture<List<Broker>> starting =
          CompletableFuture.supplyAsync(
              () -> kafka.start(directory, plan.brokerSettings).stream().map(this::own).toList(),
              task -> Thread.ofPlatform().start(task));
      try {
        source =
            own(
                plan.kind == TestSource.Kind.STORE
                    ? new TestStore(directory, plan.sourceOptions)
                    : new TestPostgres(plan.sourceOptions));
        load = new Load(Database.at(source.url()), plan.tables, 1);
        load.fill();
      } finally {
        brokers = starting.join();
      }
      for (int index = 0; index < plan.nodes; index++) {
        nodes.add(
            own(
                new TestNode(
                    directory.resolve("node-" + index),
                    plan.heapMegabytes,
                    own(new TcpProxy(source.port())),
                    kafka.proxyOf(index),
                    this::configOf)));
      }
      checker = own(Checkers.start(config(), directory, Checker.Mode.EVERY_POSITION));
      checker.followOutput();
      watch = own(new Watch(this));
      built = true;
    } finally {
      if (!built) {
        close();
      }
    }
  }

  private <T extends AutoCloseable> T own(T part) {
    parts.push(part);
    return part;
  }

  public Path directory() {
    return directory;
  }

  public TestSource source() {
    return source;
  }

  public List<Broker> brokers() {
    return brokers;
  }

  public String bootstrap() {
    return brokers.getFirst().bootstrap();
  }

  public List<TestNode> nodes() {
    return nodes;
  }

  public Checker checker() {
    return checker;
  }

  public Watch watch() {
    return watch;
  }

  public Load load() {
    return load;
  }

  /** The configuration of an operator, who reaches the source and Kafka with no proxy. */
  public Config config() {
    return Config.parse(toml(source.url(), bootstrap(), directory));
  }

  /** Changes a key for the nodes and commands that start from now on. */
  public void set(String key, Object value) {
    settings.put(key, RigBuilder.toml(value));
  }

  private String configOf(TestNode node) {
    String kafka = node.toKafka() == null ? bootstrap() : "127.0.0.1:" + node.toKafka().port();
    return toml(source.url(node.toSource().port()), kafka, node.disk());
  }

  private String toml(String sourceUrl, String kafka, Path spillDirectory) {
    StringBuilder text =
        new StringBuilder(
            """
            name = "%s"
            source.url = "%s"
            kafka.bootstrap = "%s"
            node.spill_directory = "%s"
            """
                .formatted(NAME, sourceUrl, kafka, spillDirectory));
    settings.forEach((key, value) -> text.append(key).append(" = ").append(value).append('\n'));
    return text.toString();
  }

  /** Runs a {@code tidemark} command that takes {@code --config}, in this process. */
  public CommandResult run(String command, String... arguments) {
    List<String> line = new ArrayList<>(List.of(command, "--config", configFile().toString()));
    line.addAll(List.of(arguments));
    return CommandResult.of(line);
  }

  /** A new file with the present {@link #config}. */
  Path configFile() {
    try {
      Path file = Files.createTempFile(directory, "operator", ".toml");
      return Files.writeString(file, toml(source.url(), bootstrap(), directory));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Starts each node that is not running, and waits until all have joined. */
  public void startNodes() {
    nodes.stream().filter(node -> node.process() == null).forEach(TestNode::start);
    watch.awaitJoined();
  }

  /** Stops and starts one node after another, so that they take up the present configuration. */
  public void restartNodesInTurn() {
    for (TestNode node : nodes) {
      node.stop();
      startNodes();
    }
  }

  public void killNodes() {
    nodes.forEach(TestNode::kill);
  }

  /** The checker is told of each write that the source acknowledges. */
  public void startLoad(double writesPerSecond) {
    stopLoad();
    traffic = load.start(writesPerSecond, (_, outcome) -> tellChecker(outcome));
  }

  public void stopLoad() {
    if (traffic != null) {
      traffic.close();
      traffic = null;
    }
  }

  /** Waits until the load has changed this many more rows. */
  public void awaitWrites(long rows) {
    long target = traffic.writes() + rows;
    Programs.await("the load has changed " + rows + " rows", () -> traffic.writes() >= target);
  }

  /** Commits one transaction, which must succeed. */
  public Outcome.Acknowledged commit(Write... writes) {
    try (Client client = Database.at(source.url()).connect()) {
      Outcome outcome = client.commit(List.of(writes));
      assertThat(outcome).isInstanceOf(Outcome.Acknowledged.class);
      tellChecker(outcome);
      return (Outcome.Acknowledged) outcome;
    }
  }

  private void tellChecker(Outcome outcome) {
    if (outcome instanceof Outcome.Acknowledged(long txid, long rows) && rows > 0) {
      checker.acknowledged(txid);
    }
  }

  /** Waits until every table is live, and judges all output so far. Writes may go on. */
  public Verdict assertExact() {
    Verdict verdict = checker.check(Programs.PATIENCE);
    System.out.println(verdict.summary());
    assertNoNodeDied();
    assertThat(verdict.findings()).as("findings; see %s", logs()).isEmpty();
    return verdict;
  }

  void assertNoNodeDied() {
    for (TestNode node : nodes) {
      assertThat(node.died()).as(node::causeOfDeath).isFalse();
    }
  }

  private Path logs() {
    return Path.of("target", "rig-logs").resolve(directory.getFileName()).toAbsolutePath();
  }

  @Override
  public void close() {
    Runtime.getRuntime().removeShutdownHook(onExit);
    parts.push(this::stopLoad);
    takeDown();
  }

  private void takeDown() {
    for (AutoCloseable part : parts) {
      try {
        part.close();
      } catch (Exception e) {
        System.err.println("could not close a part of the rig: " + e);
      }
    }
    try (var files = Files.walk(directory, 2)) {
      Files.createDirectories(logs());
      for (Path log : files.filter(Rig::isLog).toList()) {
        Files.copy(log, logs().resolve(directory.relativize(log).toString().replace('/', '-')));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Programs.delete(directory);
  }

  private static boolean isLog(Path file) {
    return Set.of("node.log", "broker.log", "store.log").contains(file.getFileName().toString());
  }
}
