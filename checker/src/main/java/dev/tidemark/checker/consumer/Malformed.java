package dev.tidemark.checker.consumer;

/** A record that breaks its format. The message holds no row value. */
final class Malformed extends RuntimeException {
  private static final long serialVersionUID = 1;

  Malformed(String message) {
    super(message);
  }

  static void unless(boolean condition, String message) {
    if (!condition) {
      throw new Malformed(message);
    }
  }
}
