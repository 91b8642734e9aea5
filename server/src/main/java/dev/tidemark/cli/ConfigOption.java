package dev.tidemark.cli;

import dev.tidemark.config.Config;
import dev.tidemark.control.Checks;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --config} option, for use as a mixin. */
public final class ConfigOption {
  @Option(
      names = {"-c", "--config"},
      required = true,
      paramLabel = "FILE",
      description = "The pipeline's TOML file.")
  private Path file;

  public Path file() {
    return file;
  }

  public Config load() {
    return Config.load(file);
  }

  /** For a command that needs Kafka: spares it a long wait for a broker that was never started. */
  public Config loadRunning() {
    Config config = load();
    if (Checks.embeddedBrokerIsDown(config)) {
      throw new IllegalStateException(
          "Kafka at " + config.kafka().bootstrap() + " is not running; start it with tidemark up");
    }
    return config;
  }
}
