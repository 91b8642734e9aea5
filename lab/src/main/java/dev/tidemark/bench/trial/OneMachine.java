package dev.tidemark.bench.trial;

import dev.tidemark.config.Config;
import dev.tidemark.local.BrokerSettings;
import dev.tidemark.local.JavaProcess;
import dev.tidemark.testbed.Cores;
import dev.tidemark.testbed.PostgresProcess;
import dev.tidemark.testbed.SourceServer;
import dev.tidemark.testbed.Testbed;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A new PostgreSQL, three stock brokers and the nodes, all on this machine. */
public final class OneMachine implements Machines {
  private final Testbed testbed;
  private final Testbed sourceTestbed;
  private final Path launcher;
  private final int nodeCount;
  private final List<ProcessHandle> nodes = new ArrayList<>();
  private final SourceServer source;
  private final Config config;
  private final @Nullable Division division;

  private record Division(Cores source, Cores others) {}

  /**
   * @param sourceParent where PostgreSQL gets its folder. On the brokers' disk, its commits wait
   *     for their flushes.
   * @param launcher the {@code tidemark} script, of this release or another
   * @param sourceCores how many PostgreSQL and this process, with its writers, have to themselves
   */
  public OneMachine(
      Path parent,
      Path sourceParent,
      Path postgresPrograms,
      Path launcher,
      int nodeCount,
      int sourceCores) {
    if (sourceCores > 0) {
      Cores all = Cores.allowed();
      Cores own = all.first(sourceCores);
      division = new Division(own, all.without(own));
    } else {
      division = null;
    }
    this.launcher = launcher;
    this.nodeCount = nodeCount;
    testbed = new Testbed(parent, "trial");
    try {
      sourceTestbed = new Testbed(sourceParent, "source");
    } catch (RuntimeException failure) {
      testbed.close();
      throw failure;
    }
    try {
      source = sourceTestbed.start(folder -> new PostgresProcess(postgresPrograms, folder));
      testbed.replicate(3, BrokerSettings.STOCK);
      config = testbed.configure("trial", "[source]\nurl = \"" + source.url() + "\"");
    } catch (RuntimeException failure) {
      close();
      throw failure;
    }
  }

  @Override
  public Config config() {
    return config;
  }

  @Override
  public void separate() {
    if (division != null) {
      ProcessHandle server = source.process().orElseThrow();
      division.source().confine(server);
      server.children().forEach(division.source()::confine);
      division.source().confine(ProcessHandle.current());
      testbed
          .brokers()
          .flatMap(broker -> ProcessHandle.of(broker.pid()).stream())
          .forEach(division.others()::confine);
    }
  }

  @Override
  public void startNodes(Consumer<String> log) {
    List<String> command =
        List.of(
            launcher.toAbsolutePath().toString(),
            "node",
            "--config",
            testbed.configFile().toString(),
            "--listen",
            "127.0.0.1:0");
    try {
      while (nodes.size() < nodeCount) {
        Path file = testbed.directory().resolve("node-" + nodes.size() + ".log");
        Process node =
            new ProcessBuilder(division == null ? command : division.others().running(command))
                .redirectErrorStream(true)
                .redirectOutput(file.toFile())
                .start();
        testbed.undo(() -> node.destroyForcibly().onExit().join());
        nodes.add(node.toHandle());
      }
    } catch (IOException failure) {
      throw new UncheckedIOException("cannot start a node: " + failure.getMessage(), failure);
    }
  }

  @Override
  public Usage source() {
    return sum(Stream.of(source.process()));
  }

  @Override
  public Usage brokers() {
    return sum(testbed.brokers().map(JavaProcess::pid).map(ProcessHandle::of));
  }

  /** Loopback does not tell its users apart, so all its bytes are put down to the nodes. */
  @Override
  public Usage nodes() {
    return sum(nodes.stream().map(Optional::of)).plus(new Usage(0, 0, Usage.receivedBytes("lo")));
  }

  @Override
  public void succeed() {
    testbed.succeed();
    sourceTestbed.succeed();
  }

  @Override
  public void close() {
    try (sourceTestbed) {
      testbed.close();
    }
  }

  private Usage sum(Stream<Optional<ProcessHandle>> processes) {
    return processes
        .map(process ->
            process
                .filter(ProcessHandle::isAlive)
                .orElseThrow(() ->
                    new IllegalStateException(
                        "a process has died; see the logs in " + testbed.directory())))
        .map(process -> Usage.of(process, 0))
        .reduce(Usage.NONE, Usage::plus);
  }
}
