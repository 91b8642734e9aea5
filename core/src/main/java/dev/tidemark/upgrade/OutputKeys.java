package dev.tidemark.upgrade;

import java.util.function.BiConsumer;

/** The Kafka keys in the topics of tables. */
public interface OutputKeys {
  /** Gives the table and the key of each committed record that has one. */
  void read(String topic, int partition, BiConsumer<String, String> tableAndKey);

  /** Whether the partition has had records before those. */
  default boolean hasExpired(String topic, int partition) {
    return false;
  }
}
