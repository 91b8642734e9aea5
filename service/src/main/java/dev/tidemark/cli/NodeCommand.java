package dev.tidemark.cli;

import dev.tidemark.config.Config;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.node.Node;
import dev.tidemark.node.Sources;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "node", description = "Runs one node in the foreground.")
final class NodeCommand implements Runnable {
  private static final long STOP_TIMEOUT_SECONDS = 10;

  @Mixin private final ConfigOption configOption = new ConfigOption();

  @Override
  public void run() {
    Config config = configOption.load();
    CountDownLatch stopped = new CountDownLatch(1);
    try (Pipeline pipeline =
            Pipeline.open(
                new dev.tidemark.kafka.KafkaOptions(
                    config.name(),
                    config.kafka().bootstrap(),
                    config.kafka().properties(),
                    config.shards(),
                    config.output().sharedTopics()));
        Node node = new Node(config, pipeline, Sources.open(config), null)) {
      Thread.setDefaultUncaughtExceptionHandler((_, bug) -> node.fail(bug));
      Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(node, stopped), "stop"));
      node.run();
    } finally {
      stopped.countDown();
    }
  }

  private static void stop(Node node, CountDownLatch stopped) {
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
