package dev.tidemark.simulator;

/** A simulated process, as its faults see it. */
final class Host {
  final String name;
  boolean dead;
  long pausedUntil;

  long cutFromSourceUntil;
  long cutFromKafkaUntil;

  Host(String name) {
    this.name = name;
  }
}
