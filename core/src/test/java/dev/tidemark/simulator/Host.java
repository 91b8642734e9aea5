package dev.tidemark.simulator;

/** A simulated process, as its faults see it. */
final class Host {
  final String name;
  boolean dead;
  long pausedUntil;

  /** Strikes just before its next plain batch, where a pause is most dangerous. */
  Runnable ambush;

  long cutFromSourceUntil;
  long cutFromKafkaUntil;

  Host(String name) {
    this.name = name;
  }
}
