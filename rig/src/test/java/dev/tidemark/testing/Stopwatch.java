package dev.tidemark.testing;

import java.time.Duration;
import java.time.Instant;

/** Prints recovery times for docs/faults.md. No test asserts on them. */
public final class Stopwatch {
  private Stopwatch() {}

  public static void print(String fault, Object circumstances, Instant began) {
    long millis = Duration.between(began, Instant.now()).toMillis();
    System.out.printf("recovery: %s, %s: %d ms%n", fault, circumstances, millis);
  }
}
