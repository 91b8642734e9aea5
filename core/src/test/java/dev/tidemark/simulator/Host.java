package dev.tidemark.simulator;

import dev.tidemark.follow.journal.Shards;

/** A simulated process, as its faults see it. */
final class Host {
  final String name;

  /** As of its last look at the binding. */
  Shards shards;

  boolean dead;
  long pausedUntil;

  long cutFromSourceUntil;
  long cutFromKafkaUntil;
  long runsHungUntil;

  /** Whether its latest relay has read a journal whose head was lost, or found no slot. */
  boolean foundNoHead;

  boolean foundNoSlot;

  /** Whether its command under way says that every debezium sink has been emptied. */
  boolean hasEmptiedSinks;

  Host(String name) {
    this.name = name;
  }

  boolean isOperator() {
    return name.startsWith(Operator.NAME);
  }
}
