package dev.tidemark.config;

/** The configuration or the command line is wrong. The message is one line, and names the fix. */
public final class ConfigException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ConfigException(String message) {
    super(message);
  }
}
