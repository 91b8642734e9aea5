package dev.tidemark.cli;

import dev.tidemark.config.Addresses;
import dev.tidemark.config.Config;
import dev.tidemark.config.Sources;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.local.LogRotation;
import dev.tidemark.node.Node;
import dev.tidemark.status.OnDemandStatus;
import dev.tidemark.status.StatusServer;
import java.net.InetSocketAddress;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "node", description = "Runs one node in the foreground.")
final class NodeCommand implements Runnable {
  private static final long STOP_TIMEOUT_SECONDS = 10;

  @Mixin private final ConfigOption configOption = new ConfigOption();

  @Option(names = "--listen", paramLabel = "HOST:PORT", description = "Replaces node.listen.")
  private @Nullable String listen;

  @Override
  public void run() {
    LogRotation.start();
    Config config = configOption.load();
    CountDownLatch stopped = new CountDownLatch(1);
    InetSocketAddress address =
        listen == null ? config.node().listen() : Addresses.parse("--listen", listen);
    try (StatusServer server = new StatusServer(address);
        Pipeline pipeline = Pipeline.open(config);
        Node node =
            new Node(
                config,
                pipeline,
                Sources.open(config, pipeline.catalog(), pipeline.blobs()::store),
                server.url())) {
      server.serve(config.name(), node::health, new OnDemandStatus(config));
      LoggerFactory.getLogger(NodeCommand.class).info("the status page is at {}", server.url());
      Thread.setDefaultUncaughtExceptionHandler((_, bug) -> node.fail(bug));
      Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(node, stopped), "stop"));
      node.run();
    } finally {
      stopped.countDown();
    }
  }

  private static void stop(Node node, CountDownLatch stopped) {
    if (stopped.getCount() > 0) {
      LoggerFactory.getLogger(NodeCommand.class).info("a signal asks the node to stop");
    }
    node.leave();
    try {
      if (!stopped.await(STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        LoggerFactory.getLogger(NodeCommand.class).warn("the node did not stop in time");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
