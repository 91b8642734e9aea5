package dev.tidemark.upgrade;

import dev.tidemark.output.TopicReader;
import java.util.function.Consumer;

/** The Kafka keys in the topics of tables. */
public interface OutputKeys {
  /** Gives each committed record that has a key. */
  void read(String topic, int partition, Consumer<TopicReader.Stored> records);

  /** Whether the partition has had records before those. */
  default boolean hasExpired(String topic, int partition) {
    return false;
  }

  /** Whether any record has ever referred to a blob. */
  default boolean hasHadBlobs() {
    return false;
  }
}
