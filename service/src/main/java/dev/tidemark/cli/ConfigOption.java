package dev.tidemark.cli;

import dev.tidemark.config.Config;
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
}
