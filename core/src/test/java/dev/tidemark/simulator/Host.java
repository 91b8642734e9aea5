package dev.tidemark.simulator;

/** A simulated process, as its faults see it. */
final class Host {
  final String name;
  boolean dead;
  long pausedUntil;

  /** Strikes just before its next plain batch, where a pause is most dangerous. */
  Runnable ambush;

  /** Whether it strikes before the lease is checked (0), before connecting (1) or after (2). */
  int ambushStep;

  long cutFromSourceUntil;
  long cutFromKafkaUntil;

  Host(String name) {
    this.name = name;
  }
}
