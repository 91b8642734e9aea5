package dev.tidemark.merge.delivery;

/** A partition of a table's topic, or of the topic of early changes. One shard writes to it. */
public record Destination(String topic, int partition) implements Comparable<Destination> {
  @Override
  public int compareTo(Destination other) {
    int byTopic = topic.compareTo(other.topic);
    return byTopic != 0 ? byTopic : Integer.compare(partition, other.partition);
  }
}
